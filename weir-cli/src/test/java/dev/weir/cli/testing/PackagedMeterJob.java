package dev.weir.cli.testing;

import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import dev.weir.meter.MeterJob;

/** The meter job, for a test that needs a job with bounded input in a jar. */
public final class PackagedMeterJob implements Job {
  @Override
  public String getName() {
    return "packaged";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    return new MeterJob().buildPipeline(arguments);
  }
}
