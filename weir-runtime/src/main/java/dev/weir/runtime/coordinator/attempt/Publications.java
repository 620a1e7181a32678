package dev.weir.runtime.coordinator.attempt;

import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.OutputShape;
import dev.weir.runtime.checkpoint.SinkPosition;
import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.restore.DroppedNames;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Runs the publications of all sinks of one attempt, and decides what waits for them. Runs in the
 * attempt's event loop. See journal/several-sinks.md.
 *
 * <p>Invariant: a checkpoint waits only while every sink is behind, or one's backlog is full.
 */
public final class Publications {
  /** A sink with a larger backlog does not keep up. */
  private static final int MAX_STEADY_BACKLOG = 2;

  /** How long a planned change waits for the sinks that keep up, if any may fall behind. */
  private static final Duration MAX_PLANNED_WAIT = Duration.ofSeconds(2);

  /** How long the other sinks wait after a cold start, while an outage prevents each save. */
  private static final Duration MAX_SAVE_WAIT = Duration.ofSeconds(30);

  private final JobContext job;
  private final BooleanSupplier hasOutage;
  private final OutputShape output;
  private final AttemptListener listener;
  private final CheckpointBacklog backlog;
  private final SequencedMap<String, PublicationController> controllersBySink =
      new LinkedHashMap<>();
  private long saveNanos;
  private boolean isDroppingSinks;

  Publications(
      JobContext job,
      OutputShape output,
      AttemptId attempt,
      Placement placement,
      List<WorkerSession> workers,
      EventLoop loop,
      Retrier retrier,
      AttemptListener listener,
      RecoveryTrace trace) {
    this.job = job;
    this.output = output;
    this.listener = listener;
    hasOutage =
        () ->
            retrier.findOutage().isPresent()
                || workers.stream().anyMatch(worker -> worker.hasOutage(attempt));
    backlog = new CheckpointBacklog(job, loop, retrier);
    saveNanos = job.leader().getNanos();
    for (OutputShape.SinkShape sink : output.sinks())
      controllersBySink.put(
          sink.name(),
          new PublicationController(
              job, output, sink, backlog, attempt, placement, workers, loop, retrier, listener,
              trace));
  }

  private CheckpointLog getLog() {
    return job.getRecord().checkpoints();
  }

  private Stream<PublicationController> streamControllers() {
    return controllersBySink.values().stream();
  }

  void beginEarly(CheckpointManifest acknowledged) {
    controllersBySink.values().forEach(controller -> controller.beginEarly(acknowledged));
  }

  void recordSave() {
    saveNanos = job.leader().getNanos();
    backlog.applyRecord();
    job.manifests().evictUnneeded(getLog());
  }

  /** Starts the transactions that are due. */
  void publishNext() {
    boolean hasEnded = !job.getRecord().goal().state().isActive();
    if (hasEnded) dropRemovedSinks();
    backlog.applyRecord();
    boolean awaitsFirstSink = awaitsFirstSink();
    controllersBySink.forEach(
        (sink, controller) -> {
          if (awaitsFirstSink && isDeferred(sink)) return;
          controller.publishNext(
              awaitsFirstSink
                  || hasEnded
                  || hasSaveStalled(controller.getSink())
                  || listener.isHaltPending()
                  || listener.awaitsPublication(sink)
                  || listener.listAwaitedSinks().contains(sink));
        });
  }

  /** A later save ends a commit interval, but an outage of the input can prevent that save. */
  private boolean hasSaveStalled(OutputShape.SinkShape sink) {
    return sink.commitIntervalMillis() > 0
        && job.leader().getMillisSince(saveNanos) >= sink.commitIntervalMillis();
  }

  /** An upgrade that changes a sink may be the one that drops the first, so it never waits. */
  private boolean isDeferred(String sink) {
    return !sink.equals(getFirstSink()) && !listener.listAwaitedSinks().contains(sink);
  }

  private String describeDeferral() {
    return "After a start of all processes, the other sinks wait for the sink %s. If no copy of the job's metadata runs, end that with --drop-saved %s in weir upgrade or weir run."
        .formatted(getFirstSink(), DroppedNames.OTHER_COPIES);
  }

  private String getFirstSink() {
    return output.sinks().getFirst().name();
  }

  /**
   * After a cold start, this job may be one of two copies. The first sink decides between them, so
   * the others wait until it has a new checkpoint, or all that the job can save without them.
   */
  private boolean awaitsFirstSink() {
    SinkPosition first = getLog().getPosition(getFirstSink());
    return output.sinks().size() > 1
        && first.getPublishedNumber() < job.getRecord().coldStarts().firstCheckpoint()
        && (first.isBehind()
            || (job.getRecord().goal().state().isActive()
                && !listener.isHaltPending()
                && findFullSink().isEmpty()
                && !isSaveBlocked()));
  }

  /** The backlogs of the other sinks may have filled the snapshot store. */
  private boolean isSaveBlocked() {
    return job.leader().getMillisSince(saveNanos) >= MAX_SAVE_WAIT.toMillis()
        && hasOutage.getAsBoolean();
  }

  /** A running job does this with its next save. */
  private void dropRemovedSinks() {
    if (isDroppingSinks || controllersBySink.keySet().containsAll(getLog().sinks().keySet()))
      return;
    isDroppingSinks = true;
    job.store()
        .updateRecord(
            record ->
                record.withPublished(record.checkpoints().withOnlySinks(output.listSinkNames())),
            listener::handlePublished);
  }

  void handleReport(int workerIndex, Report.PublicationReport report) {
    PublicationController controller = controllersBySink.get(report.sink());
    if (controller != null) controller.handleReport(workerIndex, report);
  }

  /**
   * Returns whether the next trigger must wait. A planned change, {@code isLast}, may exceed a full
   * backlog.
   */
  boolean blocksTrigger(boolean isLast) {
    if (isLast && output.combinesCheckpoints()) return false;

    return findFullSink().isPresent()
        || output.sinks().stream()
            .allMatch(
                sink -> sink.commitIntervalMillis() == 0 && hasSeveralUnpublished(sink.name()));
  }

  private boolean hasSeveralUnpublished(String sink) {
    return getLog().countBacklog(sink) > 1;
  }

  private Optional<String> findFullSink() {
    return output.listSinkNames().stream()
        .filter(
            sink ->
                output.combinesCheckpoints() && getLog().countBacklog(sink) >= output.maxBacklog())
        .findFirst();
  }

  /** Predicts how soon any sink could take another checkpoint. */
  long estimateRemainingNanos() {
    return streamControllers()
        .mapToLong(
            controller ->
                controller.getSink().commitIntervalMillis() > 0
                    ? 0
                    : controller.estimateRemainingNanos())
        .min()
        .orElseThrow();
  }

  /** Returns the shortest known timeout of the sinks' transactions, or zero until one has begun. */
  Duration getSinkTimeout() {
    return streamControllers()
        .map(PublicationController::getSinkTimeout)
        .filter(Duration::isPositive)
        .min(Comparator.naturalOrder())
        .orElse(Duration.ZERO);
  }

  /**
   * Returns the latest checkpoint for whose publication a planned change need not wait any more.
   */
  public long findReleasedCheckpoint() {
    CheckpointLog log = getLog();
    boolean isReleased =
        output.combinesCheckpoints()
            && !log.unpublished().isEmpty()
            && streamControllers().noneMatch(this::isAwaited);
    return isReleased ? log.unpublished().getLast().checkpoint() : log.getCompletedNumber();
  }

  private boolean isAwaited(PublicationController controller) {
    OutputShape.SinkShape sink = controller.getSink();
    long backlogCount = getLog().countBacklog(sink.name());
    if (backlogCount == 0) return false;
    return listener.listAwaitedSinks().contains(sink.name())
        || (sink.commitIntervalMillis() == 0
            && backlogCount <= MAX_STEADY_BACKLOG
            && controller.findOutage().isEmpty()
            && job.leader().getMillisSince(saveNanos) < MAX_PLANNED_WAIT.toMillis());
  }

  /** Returns why the latest try of {@code sink} has failed, unless it has published since. */
  public Optional<String> findOutage(String sink) {
    return Optional.ofNullable(controllersBySink.get(sink))
        .flatMap(PublicationController::findOutage);
  }

  Optional<String> findOutage() {
    Optional<String> outage =
        streamControllers()
            .flatMap(controller -> controller.findOutage().stream())
            .findFirst()
            .map(cause -> awaitsFirstSink() ? cause + " " + describeDeferral() : cause);
    return findFullSink()
        .map(
            sink ->
                "The intake waits, because the sink %s is %d checkpoints behind, and --max-sink-backlog=%d."
                        .formatted(sink, getLog().countBacklog(sink), output.maxBacklog())
                    + findOutage(sink).map(" "::concat).orElse(""))
        .or(() -> outage);
  }

  /** Returns a sentence on the step that the current publication of {@code sink} waits for. */
  public Optional<String> findCurrentStep(String sink) {
    if (awaitsFirstSink() && isDeferred(sink)) return Optional.of(describeDeferral());
    return Optional.ofNullable(controllersBySink.get(sink))
        .flatMap(PublicationController::findCurrentStep);
  }

  /**
   * Returns a sentence on the longest step of the latest publication of the sink that is furthest
   * behind.
   */
  Optional<String> findLongestStep() {
    return streamControllers()
        .max(
            Comparator.comparingLong(
                controller -> getLog().countBacklog(controller.getSink().name())))
        .flatMap(PublicationController::findLongestStep);
  }
}
