package dev.weir.runtime.coordinator.attempt;

import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.control.JobStatus.CheckpointStatus;
import dev.weir.runtime.control.JobStatus.RecoveryStatus;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.platform.Timeline;
import dev.weir.runtime.protocol.RestoreTimings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs one line with the phases of a recovery, once its output has caught up or its attempt has
 * ended. Times are in milliseconds since the decision to recover.
 */
final class RecoveryTrace {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryTrace.class);

  /** The number of checkpoints whose steps are listed. */
  private static final int MAX_CHECKPOINT_COUNT = 4;

  private final JobContext job;
  private final long epoch;
  private final long firstCheckpoint;
  private final long decisionNanos;
  private final List<String> events = new ArrayList<>();
  private final Map<String, RestoreTimings> timingsByWorker = new LinkedHashMap<>();
  private boolean isOpen;

  /** The first checkpoint that was triggered after replay had caught up. */
  private long caughtUpCheckpoint = Long.MAX_VALUE;

  /** Starts when the epoch is durable. Logs nothing if the attempt is not part of a recovery. */
  RecoveryTrace(JobContext job) {
    this.job = job;
    epoch = job.getRecord().epoch();
    firstCheckpoint = job.getRecord().checkpoints().nextCheckpoint();
    isOpen = job.history().findOpenRecovery().isPresent();
    long nowMillis = job.leader().platform().scheduler().getEpochMillis();
    long decisionMillis =
        job.history().findOpenRecovery().map(RecoveryStatus::epochMillis).orElse(nowMillis);
    decisionNanos =
        job.leader().getNanos() - TimeUnit.MILLISECONDS.toNanos(nowMillis - decisionMillis);
    CheckpointRef saved = Objects.requireNonNull(job.getRecord().checkpoints().saved());
    events.add(
        "saved checkpoint %d triggered %d"
            .formatted(saved.checkpoint(), saved.triggerEpochMillis() - decisionMillis));
    job.history()
        .takeEarlierEvents()
        .forEach(
            (name, nanos) ->
                events.add(name + " " + TimeUnit.NANOSECONDS.toMillis(nanos - decisionNanos)));
    Timeline.logEvent("epoch_written", "epoch", epoch, "decision_ms", nowMillis - decisionMillis);
    recordEvent("epoch written", "");
  }

  void recordDeployment() {
    recordEvent("deployed", "");
  }

  void recordSinkOpened(String workerName) {
    Timeline.logEvent("sink_fenced", "epoch", epoch);
    recordEvent("sink fenced", " on " + workerName);
  }

  void recordRestored(String workerName, RestoreTimings timings, boolean isLast) {
    timingsByWorker.put(workerName, timings);
    if (!isLast) return;
    String reader = findSlowestWorker(RestoreTimings::readMillis);
    RestoreTimings reads = Objects.requireNonNull(timingsByWorker.get(reader));
    recordEvent(
        "restored",
        " last on %s (since the deployment: job loaded %s, sources open %s, state loaded %s; %d store reads of %d kB took %d on %s)"
            .formatted(
                workerName,
                describePhase(RestoreTimings::jobLoadMillis),
                describePhase(RestoreTimings::sourceMillis),
                describePhase(RestoreTimings::stateMillis),
                reads.readCount(),
                reads.readByteCount() / 1000,
                reads.readMillis(),
                reader));
  }

  private String describePhase(ToLongFunction<RestoreTimings> phase) {
    long[] millis = timingsByWorker.values().stream().mapToLong(phase).sorted().toArray();
    return "%d on %s and median %d"
        .formatted(
            millis[millis.length - 1], findSlowestWorker(phase), millis[(millis.length - 1) / 2]);
  }

  private String findSlowestWorker(ToLongFunction<RestoreTimings> phase) {
    return timingsByWorker.entrySet().stream()
        .max(Map.Entry.comparingByValue(Comparator.comparingLong(phase)))
        .orElseThrow()
        .getKey();
  }

  /** Replay has caught up before the trigger of {@code nextCheckpoint}. */
  void recordCaughtUp(String workerName, long nextCheckpoint) {
    if (caughtUpCheckpoint != Long.MAX_VALUE) return;
    caughtUpCheckpoint = nextCheckpoint;
    recordEvent("input caught up", " last on " + workerName);
  }

  void recordTrigger(long checkpoint) {
    recordStep(checkpoint, "triggered", "");
  }

  void recordAcknowledged(long checkpoint, String workerName) {
    recordStep(checkpoint, "acknowledged", " last by " + workerName);
  }

  void recordSave(CheckpointStatus status) {
    recordStep(
        status.checkpoint(),
        "saved",
        " (%d rows; barrier delay %d, alignment %d, pause %d, upload %d)"
            .formatted(
                status.rowCount(),
                status.startDelayMillis(),
                status.alignmentMillis(),
                status.pauseMillis(),
                status.uploadMillis()));
  }

  void recordTransactionBegun(long checkpoint) {
    recordStep(checkpoint, "transaction begun", "");
  }

  void recordRowsWritten(long checkpoint, String workerName) {
    recordStep(checkpoint, "written", " last by " + workerName);
  }

  void recordPublication(long checkpoint) {
    recordStep(checkpoint, "published", "");
    if (checkpoint >= caughtUpCheckpoint) closeTrace("output caught up");
  }

  void closeTrace(String lastEvent) {
    if (!isOpen) return;
    recordEvent(lastEvent, "");
    isOpen = false;
    LOG.info(
        "Job {}: recovery into epoch {}, in ms since the decision: {}",
        job.getRecord().name(),
        epoch,
        String.join(" | ", events));
  }

  private void recordStep(long checkpoint, String step, String detail) {
    Timeline.logEvent(step.replace(' ', '_'), "epoch", epoch, "checkpoint", checkpoint);
    if (checkpoint < firstCheckpoint + MAX_CHECKPOINT_COUNT)
      recordEvent("#" + checkpoint + " " + step, detail);
  }

  private void recordEvent(String name, String detail) {
    if (isOpen) events.add(name + " " + job.leader().getMillisSince(decisionNanos) + detail);
  }
}
