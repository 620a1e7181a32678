package dev.weir.runtime.protocol;

import dev.weir.runtime.control.JobStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part of an attempt since its previous heartbeat.
 *
 * @param outage why the worker waits for a store or an input, or null
 * @param blockedChannel the channel that was last out of credit in the most back-pressured task, or
 *     empty
 */
public record AttemptMetrics(
    AttemptId attempt,
    List<JobStatus.StageStatus> stages,
    @Nullable String outage,
    String blockedChannel,
    boolean awaitsCheckpoint) {}
