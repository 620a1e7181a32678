package dev.weir.runtime.protocol;

import dev.weir.runtime.checkpoint.JobShape;
import java.util.Map;
import java.util.Set;

/** The version of a job whose code answers reads, and the schemas of its state by function. */
public record ReadPlan(
    String jobId,
    String definitionObject,
    Set<String> parameterNames,
    Map<String, JobShape.OperatorShape> shapes) {}
