package dev.weir.runtime.protocol;

import dev.weir.api.source.EndOffset;
import dev.weir.runtime.control.JobStatus;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part of an attempt since its previous heartbeat.
 *
 * @param outage why the worker waits for a store or an input, or null
 * @param warning a failure for which the worker does not wait, or null
 * @param blockedChannel the channel that was last out of credit in the most back-pressured task, or
 *     empty
 * @param checkpointProgress a number that changes while the worker advances toward its
 *     acknowledgement of the triggered checkpoint, or toward the end of its restore
 * @param deliveryNanosBySink how long each current write takes for 256 KiB, or 0 if unknown
 * @param input null until the worker has created its tasks
 */
public record AttemptMetrics(
    AttemptId attempt,
    List<JobStatus.StageStatus> stages,
    @Nullable String outage,
    @Nullable String warning,
    String blockedChannel,
    List<CreditWait> creditWaits,
    boolean awaitsCheckpoint,
    long checkpointProgress,
    Map<String, Long> deliveryNanosBySink,
    @Nullable InputSample input) {
  /** A task had no credit for {@code fraction} of the time, and last waited for that receiver. */
  public record CreditWait(int receiverStage, int receiverTask, double fraction) {}

  /**
   * The end offsets that a worker's readers know.
   *
   * @param clockMillis the monotonic clock of the worker process {@code instanceId}
   */
  public record InputSample(
      String instanceId, long clockMillis, Map<String, List<EndOffset>> endOffsetsBySource) {}
}
