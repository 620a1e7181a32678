package dev.weir.runtime.restore;

import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import java.util.List;

/** The state with which tasks start. {@code shape} has no shard counts, which the sink decides. */
public record RestorePlan(
    JobShape shape, List<SourceSnapshot> sources, List<OperatorSnapshot> operators) {}
