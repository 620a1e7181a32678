package dev.weir.benchmarks.alignment.job;

import dev.weir.api.ConnectorFactory;
import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.Source;
import dev.weir.meter.MeterJob;

/** The unchanged meter job, with the input {@code paced://}: {@code --history} at fixed rates. */
public final class PacedMeterJob implements Job, ConnectorFactory {
  public static final String NAME = "paced-meter";

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    return new MeterJob().buildPipeline(arguments);
  }

  @Override
  public String getScheme() {
    return "paced";
  }

  @Override
  public <T> Source<T> createSource(
      String location, InputFormat<T> format, JobArguments arguments) {
    return PacedSource.applyFlags(Connectors.createSource(arguments, "history", format), arguments);
  }
}
