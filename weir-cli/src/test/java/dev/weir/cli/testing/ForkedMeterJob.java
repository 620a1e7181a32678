package dev.weir.cli.testing;

import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;

/** A job that has the name of the built-in job. */
public final class ForkedMeterJob implements Job {
  @Override
  public String getName() {
    return "meter";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    return new Pipeline(Connectors.createSink(arguments, "output"));
  }
}
