package dev.weir.runtime.task.source;

import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.control.ClockJumpDecisions;
import java.util.List;

/**
 * The partitions that one source task reads, as the restored checkpoint has them.
 *
 * @param restoredWatermark the job watermark of that checkpoint, or {@link Long#MIN_VALUE}
 */
public record SourceAssignment(
    List<PartitionState> partitions, ClockJumpDecisions decisions, long restoredWatermark) {}
