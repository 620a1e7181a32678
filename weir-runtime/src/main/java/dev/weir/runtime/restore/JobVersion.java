package dev.weir.runtime.restore;

import dev.weir.api.JobArguments;
import dev.weir.runtime.task.ExecutionPlan;
import java.util.Map;

/**
 * What a job's code builds from its flags.
 *
 * @param jarObject empty for a built-in job
 * @param arguments those from which {@code plan} was built
 */
public record JobVersion(
    String jobType, String jarObject, ExecutionPlan plan, JobArguments arguments) {
  public Map<String, String> parameters() {
    return arguments.getParameters();
  }

  /** As in {@link dev.weir.runtime.checkpoint.JobShape}. */
  public Map<String, String> parameterTexts() {
    return arguments.getParameterTexts();
  }
}
