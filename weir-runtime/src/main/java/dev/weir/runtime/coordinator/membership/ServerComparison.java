package dev.weir.runtime.coordinator.membership;

import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.ServerId;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a worker that is cut off from one server from an outage of that server. The suspects and a
 * few other workers probe it in rounds. Runs in the leader's event loop. See
 * journal/partial-cuts.md.
 *
 * <p>Invariant: a worker is cut off only if it has failed three consecutive rounds that one other
 * worker has all passed. An outage for all cannot cause that: it would cover the middle round.
 */
public final class ServerComparison {
  /** {@code workers} do not reach {@code server}, and {@code control} does. */
  public record Cut(ServerId server, List<WorkerSession> workers, WorkerSession control) {}

  private final ServerId server;
  private final WorkerRegistry workers;
  private final ProbeTimeout timeout = new ProbeTimeout();

  /** The workers that have failed each round. */
  private final Set<WorkerSession> suspects = new LinkedHashSet<>();

  /** The workers that have passed each round. */
  private final Set<WorkerSession> controls = new LinkedHashSet<>();

  private @Nullable ProbeRound round;
  private long startedRoundCount;
  private int completedRoundCount;

  public ServerComparison(ServerId server, WorkerRegistry workers) {
    this.server = server;
    this.workers = workers;
  }

  /** Returns the time in which a probe of the server must pass. */
  public Duration getTimeout() {
    return timeout.getTimeout();
  }

  public void recordResult(WorkerSession worker, Report.ServerProbed report) {
    if (round == null) return;
    boolean isTimely = round.recordResult(worker, report);
    // The controls rotate, so a late pass may come from a worker that is no longer one.
    if (!report.server().equals(server) || !report.hasPassed() || suspects.contains(worker)) return;
    if (isTimely) timeout.recordTimelyPass(round.getAge());
    else timeout.recordLatePass();
  }

  /**
   * {@code candidates} are the workers that now wait for the server, and {@code servers} all that
   * the job needs.
   */
  public Optional<Cut> handleTick(
      List<WorkerSession> candidates, List<ServerId> servers, ProbeRound.Starter starter) {
    if (round != null) {
      if (!round.hasLasted(getTimeout())) return Optional.empty();
      Optional<Cut> cut = completeRound(round);
      round = null;
      // An outage may have ended meanwhile.
      if (cut.isPresent() && !candidates.isEmpty()) return cut;
    }
    if (completedRoundCount == 0) {
      if (candidates.isEmpty()) return Optional.empty();
      suspects.clear();
      suspects.addAll(candidates);
      controls.clear();
      controls.addAll(workers.selectControls(suspects, startedRoundCount));
      if (controls.isEmpty()) return Optional.empty();
    }
    startedRoundCount++;
    round =
        starter.startRound(
            Stream.concat(suspects.stream(), controls.stream()).toList(),
            completedRoundCount == 0
                ? List.of(server)
                : servers.stream()
                    .filter(other -> other.kind().compareTo(server.kind()) <= 0)
                    .toList());
    return Optional.empty();
  }

  private Optional<Cut> completeRound(ProbeRound completed) {
    timeout.completeRound();
    suspects.removeIf(worker -> completed.hasPassed(worker, server));
    controls.removeIf(worker -> !completed.hasPassed(worker, server));
    boolean isConsistent = !controls.isEmpty() && !suspects.isEmpty();
    if (isConsistent && ++completedRoundCount < PeerComparison.ROUND_COUNT) return Optional.empty();
    completedRoundCount = 0;
    if (!isConsistent) return Optional.empty();
    return controls.stream()
        .filter(control -> canReplaceSuspects(control, completed))
        .findFirst()
        .map(control -> new Cut(server, List.copyOf(suspects), control));
  }

  /** A move to a worker that lacks another server of the same or a higher rank gains nothing. */
  private boolean canReplaceSuspects(WorkerSession control, ProbeRound completed) {
    return completed.getServers().stream()
        .allMatch(
            other ->
                completed.hasPassed(control, other)
                    || suspects.stream().noneMatch(worker -> completed.hasPassed(worker, other)));
  }
}
