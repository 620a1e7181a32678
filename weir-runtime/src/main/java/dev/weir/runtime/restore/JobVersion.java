package dev.weir.runtime.restore;

import dev.weir.runtime.task.ExecutionPlan;
import java.util.Map;

/**
 * What a job's code builds from its flags.
 *
 * @param parameterTexts as in {@link dev.weir.runtime.checkpoint.JobShape}
 * @param refusalsOfNewValues the message for each parameter that may only keep its saved value
 */
public record JobVersion(
    String jobType,
    ExecutionPlan plan,
    Map<String, String> parameters,
    Map<String, String> parameterTexts,
    Map<String, String> refusalsOfNewValues) {}
