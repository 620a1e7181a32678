package dev.weir.runtime.coordinator.status;

import dev.weir.runtime.checkpoint.DocumentFormat;
import dev.weir.runtime.control.ClusterStatus.LostProcess;
import dev.weir.runtime.coordinator.context.HistoryStore;
import dev.weir.runtime.coordinator.context.LeaderContext;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The processes that the cluster has lost: those that were members at one tick and are not at the
 * next, in this term or across a change of leader, and have announced no shutdown. Runs in the
 * leader's event loop.
 */
public final class ProcessHistory {
  static final DocumentFormat<Document> FORMAT =
      new DocumentFormat<>("process-history", 1, Document.class);
  private static final String KEY = "process-history";
  private static final int MAX_ENTRY_COUNT = 200;

  /** The time in which the members of the previous term must connect to this leader. */
  private static final int REJOIN_TICKS = Timeouts.countTicks(Duration.ofSeconds(15));

  record Member(String role, String name, long pid) {}

  record Document(long term, List<Member> members, List<LostProcess> losses)
      implements HistoryStore.Document {}

  private final LeaderContext leader;
  private final HistoryStore<Document> store;
  private final long startEpochMillis;
  private final List<LostProcess> losses = new ArrayList<>();
  private final Set<Member> earlierMembers = new LinkedHashSet<>();
  private final CompletableFuture<Void> plannedShutdown = new CompletableFuture<>();
  private boolean isStopping;
  private Set<Member> members = new LinkedHashSet<>();
  private int tickCount;

  public ProcessHistory(LeaderContext leader) {
    this.leader = leader;
    store = new HistoryStore<>(leader, KEY, FORMAT, this::restoreDocument, this::buildDocument);
    startEpochMillis = leader.platform().scheduler().getEpochMillis();
  }

  public List<LostProcess> listLosses() {
    return List.copyOf(losses);
  }

  /** Completes if the leader of the previous term has shut down on request. */
  public CompletableFuture<Void> awaitPlannedShutdown() {
    return plannedShutdown;
  }

  /** Records that the previous leader has asked for this term. */
  public void recordHandover() {
    plannedShutdown.complete(null);
  }

  /** Records that the member {@code name} has announced its shutdown. */
  public void recordDeparture(String role, String name) {
    for (Set<Member> known : List.of(members, earlierMembers))
      if (known.removeIf(member -> member.role().equals(role) && member.name().equals(name)))
        store.markChanged();
  }

  /** Removes this leader from the stored members, and completes when that is durable. */
  public CompletableFuture<Void> recordShutdown() {
    isStopping = true;
    recordDeparture("leader", leader.settings().name());
    return store.flushChanges();
  }

  public void handleTick() {
    Set<Member> current = new LinkedHashSet<>();
    if (!isStopping)
      current.add(new Member("leader", leader.settings().name(), leader.settings().pid()));
    leader
        .workers()
        .getStandbys()
        .forEach(standby -> current.add(new Member("standby", standby.name(), standby.pid())));
    Set<Member> missing = new LinkedHashSet<>(members);
    for (WorkerSession session : leader.workers().listResponsive()) {
      Member worker = new Member("worker", session.getName(), session.describeStatus(0).pid());
      missing.remove(worker);
      earlierMembers.remove(worker);
      if (!session.isDraining()) current.add(worker); // A drained worker is expected to leave.
    }
    missing.removeAll(current);
    earlierMembers.removeAll(current);
    recordLosses(missing, leader.platform().scheduler().getEpochMillis());
    if (++tickCount >= REJOIN_TICKS) {
      recordLosses(earlierMembers, startEpochMillis);
      earlierMembers.clear();
    }
    if (!current.equals(members)) store.markChanged();
    members = current;
    store.handleTick();
  }

  private void recordLosses(Collection<Member> lostMembers, long epochMillis) {
    for (Member member : lostMembers) {
      losses.add(new LostProcess(epochMillis, member.role(), member.name(), member.pid()));
      store.markChanged();
    }
    losses.subList(0, Math.max(0, losses.size() - MAX_ENTRY_COUNT)).clear();
  }

  private void restoreDocument(Document stored) {
    losses.addAll(0, stored.losses());
    boolean isPreviousTerm = stored.term() == leader.term() - 1;
    if (isPreviousTerm
        && stored.members().stream().noneMatch(member -> member.role().equals("leader")))
      plannedShutdown.complete(null);
    for (Member member : stored.members()) {
      if (member.name().equals(leader.settings().name()) && member.pid() == leader.settings().pid())
        continue;
      if (member.role().equals("leader")) {
        if (!isPreviousTerm || !plannedShutdown.isDone())
          recordLosses(List.of(member), startEpochMillis);
      } else {
        earlierMembers.add(member);
      }
    }
  }

  private Document buildDocument() {
    Set<Member> allMembers = new LinkedHashSet<>(members);
    allMembers.addAll(earlierMembers);
    // Without a successor, no leader receives the announcements of the members that stop next.
    if (isStopping && leader.workers().getStandbys().isEmpty()) allMembers.clear();
    return new Document(leader.term(), List.copyOf(allMembers), listLosses());
  }
}
