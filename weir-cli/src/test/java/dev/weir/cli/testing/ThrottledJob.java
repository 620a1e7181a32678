package dev.weir.cli.testing;

import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import dev.weir.api.sink.RowFormat;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Copies the meter ids of its input, at most 1,000 per second and task. */
public final class ThrottledJob implements Job {
  /** The field that the job reads. */
  public record Reading(long meterId) {}

  @Override
  public String getName() {
    return "throttled";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    pipeline
        .readSource("readings", Connectors.createSource(arguments, "input", Reading.class))
        .writeAppends(
            "meters", new RowFormat<Reading>().withLong("meter_id", ThrottledJob::readMeterId));
    return pipeline;
  }

  private static long readMeterId(Reading reading) {
    LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
    return reading.meterId();
  }
}
