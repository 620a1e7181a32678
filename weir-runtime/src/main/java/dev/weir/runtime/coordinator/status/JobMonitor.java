package dev.weir.runtime.coordinator.status;

import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.DocumentFormat;
import dev.weir.runtime.control.JobStatus.LagStatus;
import dev.weir.runtime.coordinator.attempt.AttemptController;
import dev.weir.runtime.coordinator.context.HistoryStore;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.context.JobHistory;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.protocol.AttemptMetrics.InputSample;
import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Observes one job at each tick, for the parts of its status that need more than one moment, and
 * stores them for the next leader. It only reads the job and tells the attempt its backlog, and no
 * checkpoint or recovery waits for it. Runs in the leader's event loop.
 */
public final class JobMonitor {
  static final DocumentFormat<Document> FORMAT =
      new DocumentFormat<>("job-history", 4, Document.class);
  private static final String PARENT_KEY = "job-history";

  /** The period of stores while there is a backlog, and of reads of a missing manifest. */
  private static final int SHORT_PERIOD_TICKS = Timeouts.countTicks(Duration.ofSeconds(2));

  /** The period of stores without a backlog, which bounds the drift of the stored clocks. */
  private static final int LONG_PERIOD_TICKS = Timeouts.countTicks(Duration.ofMinutes(10));

  /** A smaller backlog is within the error of the samples. */
  private static final long MIN_BACKLOG_MILLIS = 1000;

  /** A trigger that is delayed for less adds too little lag to be reported. */
  private static final Duration MIN_TRIGGER_DELAY = Duration.ofMillis(500);

  /** {@code jobId} is null in version 1, before which no name could be used again. */
  record Document(long term, @Nullable String jobId, JobHistory.State history, LagTracker.State lag)
      implements HistoryStore.Document {}

  private final JobContext job;
  private final HistoryStore<Document> store;
  private final LagTracker lag;
  private final List<LagStatus> lags = new ArrayList<>();
  private SteadyMessage bottleneck = new SteadyMessage();
  private SteadyMessage checkpointLimit = new SteadyMessage();
  private InputMonitor input = new InputMonitor();
  private CapacityEstimate capacity = new CapacityEstimate();
  private long observedEpoch;
  private @Nullable CheckpointRef initialRef;
  private @Nullable CheckpointRef trackedRef;
  private @Nullable CheckpointLog previousLog;
  private boolean isReadingManifest;
  private boolean isBacklogStored;
  private List<Long> storedSinkCheckpoints = List.of();
  private long nextReadTick;
  private long tickCount;
  private int runningTickCount;
  private int pendingWriteTickCount;

  public JobMonitor(JobContext job) {
    this.job = job;
    lag =
        new LagTracker(
            job.leader().platform().scheduler()::getEpochMillis,
            job.getRecord().checkpoints().nextCheckpoint());
    store =
        new HistoryStore<>(
            job.leader(),
            PARENT_KEY + "/" + job.getRecord().name(),
            FORMAT,
            this::restoreDocument,
            this::buildDocument);
  }

  public void handleTick(@Nullable AttemptController attempt) {
    tickCount++;
    checkClock();
    CheckpointLog log = job.getRecord().checkpoints();
    pendingWriteTickCount =
        job.store().hasPendingChanges() && log.equals(previousLog) ? pendingWriteTickCount + 1 : 0;
    previousLog = log;
    loadManifest(log.published());
    if (attempt == null) loadManifest(log.saved());
    if (attempt == null || !attempt.isRunning() || attempt.getId().epoch() != observedEpoch) {
      input = new InputMonitor();
      capacity = new CapacityEstimate();
    }
    if (attempt != null && attempt.isRunning()) {
      runningTickCount++;
      observeAttempt(attempt);
      bottleneck.recordSample(JobStatusBuilder.findBottleneck(attempt));
      checkpointLimit.recordSample(attempt.findCheckpointLimit(MIN_TRIGGER_DELAY));
    } else {
      runningTickCount = 0;
      bottleneck = new SteadyMessage();
      checkpointLimit = new SteadyMessage();
    }
    if (store.isLoaded() && runningTickCount == 0) alignClock();
    if (store.isLoaded() && !trackPublication() && attempt != null) recordSamples();
    if (attempt != null) attempt.recordBacklog(Duration.ofMillis(computeReadableBacklogMillis()));
    boolean isLagDue =
        runningTickCount % LONG_PERIOD_TICKS == SHORT_PERIOD_TICKS
            || (attempt != null
                && tickCount % SHORT_PERIOD_TICKS == 0
                && (isBacklogStored || hasBacklog()));
    boolean isSinkLagDue =
        isBacklogStored && !storedSinkCheckpoints.containsAll(listSlowerSinkCheckpoints());
    if (job.history().takeChange() || isLagDue || isSinkLagDue) store.markChanged();
    store.handleTick();
  }

  private void observeAttempt(AttemptController attempt) {
    observedEpoch = attempt.getId().epoch();
    job.manifests()
        .findManifest(job.getRecord().checkpoints().saved())
        .ifPresent(
            saved ->
                input.recordSample(
                    saved,
                    JobStatusBuilder.mergeStages(attempt),
                    attempt.getInputEnds().isCaughtUp(),
                    job.leader().platform().scheduler().getEpochMillis()));
    capacity.recordSamples(
        attempt.getWorkers().stream()
            .map(worker -> CapacityEstimate.Sample.fromWorker(worker, attempt.getId()))
            .toList());
  }

  InputMonitor getInput() {
    return input;
  }

  CapacityEstimate getCapacity() {
    return capacity;
  }

  public long computeLagMillis() {
    checkClock();
    if (store.isLoaded()) trackPublication();
    return findLagOrigin().map(lag::computeLagMillis).orElse(0L);
  }

  /** Returns the lag of a sink that is behind the fastest one, if this leader knows it. */
  Optional<Long> findSinkLagMillis(String sink) {
    CheckpointLog log = job.getRecord().checkpoints();
    CheckpointRef published = log.getPosition(sink).published();
    return published == null || published.checkpoint() >= log.getPublishedNumber()
        ? Optional.empty()
        : lag.findEarlierLagMillis(published.checkpoint());
  }

  List<LagStatus> listLags() {
    return List.copyOf(lags);
  }

  boolean hasBacklog() {
    return findLagOrigin().map(lag::computeBacklogMillis).orElse(0L) >= MIN_BACKLOG_MILLIS;
  }

  boolean hasReadableBacklog() {
    return computeReadableBacklogMillis() >= MIN_BACKLOG_MILLIS;
  }

  private long computeReadableBacklogMillis() {
    return findLagOrigin()
        .map(origin -> lag.computeBacklogMillis(origin, /* includesUnobserved= */ false))
        .orElse(0L);
  }

  /** Returns the task, sink or channel that has limited the rate for some seconds. */
  public Optional<String> findBottleneck() {
    return bottleneck.findMessage();
  }

  /** Returns what limits the rate, or else what has delayed the checkpoints for some seconds. */
  Optional<String> findLimit() {
    return bottleneck.findMessage().or(checkpointLimit::findMessage);
  }

  /** Returns for how long a write of the job's record has been in progress. */
  Duration getPendingWriteDuration() {
    return Timeouts.TICK.multipliedBy(pendingWriteTickCount);
  }

  /** Until the first publication, the lag counts from the oldest saved checkpoint. */
  private Optional<CheckpointRef> findLagOrigin() {
    CheckpointLog log = job.getRecord().checkpoints();
    if (log.published() != null) return Optional.of(log.published());
    if (initialRef == null)
      initialRef = log.unpublished().isEmpty() ? log.saved() : log.unpublished().getFirst();
    return Optional.ofNullable(initialRef);
  }

  /** Returns whether there is a new publication. Its lag needs the samples that preceded it. */
  private boolean trackPublication() {
    CheckpointRef origin = findLagOrigin().orElse(null);
    if (origin == null || origin.equals(trackedRef)) return false;
    CheckpointManifest manifest = job.manifests().findManifest(origin).orElse(null);
    if (manifest == null) return false;
    trackedRef = origin;
    lag.recordPublished(origin, manifest.sources());
    lag.dropLagsBefore(
        job.findOutput().stream()
            .flatMap(output -> output.sinks().stream())
            .mapToLong(
                sink -> job.getRecord().checkpoints().getPosition(sink.name()).getPublishedNumber())
            .min()
            .orElse(origin.checkpoint()));
    recordSamples();
    JobHistory.appendEntry(
        lags,
        new LagStatus(
            job.leader().platform().scheduler().getEpochMillis(), lag.computeLagMillis(origin)));
    return true;
  }

  private void checkClock() {
    lag.checkClock(
        TimeUnit.NANOSECONDS.toMillis(job.leader().platform().scheduler().getNanos()),
        job.getRecord().checkpoints().nextCheckpoint());
  }

  /** Without a running attempt, only the heartbeats have the workers' clocks. */
  private void alignClock() {
    List<InputSample> samples = new ArrayList<>();
    for (WorkerSession worker : job.leader().workers().listResponsive()) {
      Long clockMillis = worker.getHeartbeat().clockMillis();
      if (clockMillis != null)
        samples.add(new InputSample(worker.getAddress().instanceId(), clockMillis, Map.of()));
    }
    lag.alignClock(samples);
    if (tickCount % SHORT_PERIOD_TICKS == 0
        && findLagOrigin().isPresent()
        && lag.recordFirstClocks(samples)) store.markChanged();
  }

  private void recordSamples() {
    lag.recordSamples(
        job.leader().workers().listResponsive().stream()
            .flatMap(worker -> worker.getHeartbeat().attempts().stream())
            .filter(
                metrics ->
                    metrics.attempt().jobId().equals(job.getRecord().id())
                        && metrics.attempt().epoch() == job.getRecord().epoch())
            .flatMap(metrics -> Stream.ofNullable(metrics.input()))
            .toList());
  }

  /** Reads a manifest that an earlier leader saved. No attempt reads that of an ended job. */
  private void loadManifest(@Nullable CheckpointRef ref) {
    if (ref == null
        || isReadingManifest
        || tickCount < nextReadTick
        || job.manifests().findManifest(ref).isPresent()) return;
    isReadingManifest = true;
    job.leader()
        .loop()
        .runBlocking(
            () -> CheckpointManifest.FORMAT.readDocument(job.objects(), ref.manifestObject()),
            manifest -> {
              isReadingManifest = false;
              job.manifests().addManifest(ref, manifest);
            },
            _ -> {
              isReadingManifest = false;
              nextReadTick = tickCount + SHORT_PERIOD_TICKS;
            });
  }

  private void restoreDocument(Document stored) {
    if (stored.jobId() != null && !stored.jobId().equals(job.getRecord().id())) return;
    job.history().restoreState(stored.history(), job.getRecord().checkpoints().saved());
    lag.restoreState(stored.lag());
    isBacklogStored = !stored.lag().timelines().isEmpty();
  }

  private Document buildDocument() {
    storedSinkCheckpoints = listSlowerSinkCheckpoints();
    if (trackedRef != null) isBacklogStored = hasBacklog();
    return new Document(
        job.leader().term(),
        job.getRecord().id(),
        job.history().captureState(),
        lag.captureState(isBacklogStored, storedSinkCheckpoints));
  }

  /** Returns the last checkpoints of the sinks that are behind the fastest, and lack several. */
  private List<Long> listSlowerSinkCheckpoints() {
    CheckpointLog log = job.getRecord().checkpoints();
    return log.sinks().keySet().stream()
        .filter(sink -> log.countBacklog(sink) > 1)
        .map(sink -> log.getPosition(sink).getPublishedNumber())
        .filter(checkpoint -> checkpoint < log.getPublishedNumber())
        .toList();
  }
}
