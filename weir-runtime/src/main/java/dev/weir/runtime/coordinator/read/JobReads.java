package dev.weir.runtime.coordinator.read;

import dev.weir.client.internal.ReadRoutes;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.job.JobController;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.ReadCheckpoint;
import dev.weir.runtime.protocol.ReadPlan;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.Timeouts;
import dev.weir.state.KeyGroupRange;
import dev.weir.state.KeyGroups;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The workers that follow one job for its reads, and what each has received.
 *
 * <p>Invariant: an update names only a checkpoint that the durable record lists as published. Its
 * plan is that of the saved checkpoint, whose code reads all earlier state.
 */
final class JobReads {
  private static final Logger LOG = LoggerFactory.getLogger(JobReads.class);

  /** A subscriber renews at each tick. One that was only delayed gets a complete update. */
  private static final int EXPIRY_TICKS = Timeouts.CONNECTION_TICKS;

  private record Content(ReadPlan plan, ReadRoutes routes, CheckpointManifest published) {}

  private static final class Subscriber {
    Report.SubscribeReads renewal;
    int idleTickCount;
    @Nullable Content sentContent;

    Subscriber(Report.SubscribeReads renewal) {
      this.renewal = renewal;
    }
  }

  private final JobController controller;
  private final JobContext job;
  private final Map<WorkerSession, Subscriber> subscribers = new LinkedHashMap<>();
  private final Set<String> loadingManifests = new HashSet<>();
  private List<WorkerSession> owners = List.of();
  private @Nullable ReadRoutes routes;
  private @Nullable Content content;

  JobReads(JobController controller) {
    this.controller = controller;
    job = controller.getContext();
  }

  JobController getController() {
    return controller;
  }

  /** Returns nothing while no worker can answer. */
  Optional<ReadRoutes> findRoutes() {
    List<WorkerSession> newOwners = ReadOwners.assignOwners(controller, owners);
    if (!newOwners.equals(owners)) {
      owners = newOwners;
      routes = owners.isEmpty() ? null : ReadOwners.describeRoutes(owners);
    }
    return Optional.ofNullable(routes);
  }

  /** Answers a renewal, which confirms to {@code worker} that its checkpoint is the latest. */
  void renewSubscription(WorkerSession worker, Report.SubscribeReads renewal) {
    Subscriber subscriber = subscribers.get(worker);
    if (subscriber == null || subscriber.renewal.subscriptionId() != renewal.subscriptionId()) {
      subscriber = new Subscriber(renewal);
      subscribers.put(worker, subscriber);
      updateContent();
    }
    subscriber.renewal = renewal;
    subscriber.idleTickCount = 0;
    sendUpdate(worker, subscriber);
  }

  void handleTick() {
    subscribers.values().removeIf(subscriber -> ++subscriber.idleTickCount > EXPIRY_TICKS);
    sendChanges();
  }

  void sendChanges() {
    if (subscribers.isEmpty()) {
      content = null;
      return;
    }
    updateContent();
    subscribers.forEach(
        (worker, subscriber) -> {
          if (!isSame(subscriber.sentContent, content)) sendUpdate(worker, subscriber);
        });
  }

  /** Unchanged parts keep their identity, which spares a comparison for each subscriber. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isSame(@Nullable Object first, @Nullable Object second) {
    return first == second;
  }

  private void updateContent() {
    Content previous = content;
    JobRecord record = job.getRecord();
    CheckpointManifest published = findManifest(record.checkpoints().published());
    CheckpointManifest saved = findManifest(record.checkpoints().saved());
    content = null;
    if (published == null || saved == null || findRoutes().isEmpty()) return;
    if (!StateCompatibility.canReadState(saved.shape(), published.shape())) return;
    ReadPlan plan =
        new ReadPlan(
            record.id(),
            job.getConfiguration().definitionObject(),
            new TreeSet<>(saved.shape().parameters().keySet()),
            saved.shape().operators());
    if (previous != null && previous.plan().equals(plan)) plan = previous.plan();
    boolean isUnchanged =
        previous != null
            && isSame(previous.plan(), plan)
            && isSame(previous.routes(), routes)
            && isSame(previous.published(), published);
    content = isUnchanged ? previous : new Content(plan, Objects.requireNonNull(routes), published);
  }

  /** Starts to read a manifest that is not cached. After a failure, the next tick repeats that. */
  private @Nullable CheckpointManifest findManifest(@Nullable CheckpointRef ref) {
    Optional<CheckpointManifest> cached = job.manifests().findManifest(ref);
    if (ref == null || cached.isPresent() || !loadingManifests.add(ref.manifestObject()))
      return cached.orElse(null);
    job.leader()
        .loop()
        .runBlocking(
            () -> CheckpointManifest.FORMAT.readDocument(job.objects(), ref.manifestObject()),
            manifest -> {
              loadingManifests.remove(ref.manifestObject());
              job.manifests().addManifest(ref, manifest);
              sendChanges();
            },
            failure -> {
              loadingManifests.remove(ref.manifestObject());
              LOG.debug("Cannot read the manifest {}", ref.manifestObject(), failure);
            });
    return null;
  }

  private void sendUpdate(WorkerSession worker, Subscriber subscriber) {
    Content current = content;
    if (current == null) return;
    Content sent = subscriber.sentContent;
    subscriber.sentContent = current;
    worker.sendCommand(
        new Command.UpdateReads(
            subscriber.renewal.jobName(),
            subscriber.renewal.subscriptionId(),
            subscriber.renewal.renewalNanos(),
            sent != null && isSame(sent.plan(), current.plan()) ? null : current.plan(),
            sent != null && isSame(sent.routes(), current.routes()) ? null : current.routes(),
            isSame(sent, current) ? null : selectSnapshots(current, worker.getReadUrl())));
  }

  /** A worker that has restarted at the same URL gets the keys that the routes give that URL. */
  private static ReadCheckpoint selectSnapshots(Content content, String workerUrl) {
    List<Integer> taskOwners = content.routes().taskOwners();
    List<KeyGroupRange> ranges =
        IntStream.range(0, taskOwners.size())
            .filter(
                task -> content.routes().workerUrls().get(taskOwners.get(task)).equals(workerUrl))
            .mapToObj(task -> KeyGroups.getRange(task, taskOwners.size()))
            .toList();
    Map<String, ReadCheckpoint.FunctionState> functions = new TreeMap<>();
    for (OperatorSnapshot operator : content.published().operators()) {
      functions.put(
          operator.name(),
          new ReadCheckpoint.FunctionState(
              operator.watermark(),
              ranges.stream()
                  .flatMap(range -> operator.findHandles(range).stream())
                  .distinct()
                  .toList()));
    }
    return new ReadCheckpoint(content.published().checkpoint(), functions);
  }
}
