package dev.weir.examples;

import dev.weir.api.Aggregates;
import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import dev.weir.api.source.EventTime;
import dev.weir.api.window.Windows;
import java.time.Duration;

/**
 * Sums each meter's on-time usage by half hour. It follows the meter job's Kafka output, so a half
 * hour closes as soon as that job has closed its second quarter.
 */
public final class SettlementJob implements Job {
  public record Usage(long meterId, long windowStart, int revision, long importMilliwh) {}

  public record Settlement(long meterId, long periodStart, long importMilliwh) {}

  @Override
  public String getName() {
    return "settlement";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    var pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    var source = Connectors.createSource(arguments, "input", Usage.class);
    var settlements =
        pipeline
            .readSource("usage", source, EventTime.fromInputClock(Duration.ZERO))
            .filterRecords(usage -> usage.revision() == 0)
            .windowByKey(
                Usage::meterId,
                Long.class,
                Usage::windowStart,
                Windows.ofTumbling(Duration.ofMinutes(30)))
            .aggregateRecords(
                "sum",
                Aggregates.sumLongs(Usage::importMilliwh),
                (meterId, window, sum) -> new Settlement(meterId, window.start(), sum));
    settlements.writeAppends("settlements", Settlement.class);
    settlements.getLateRecords().writeAppends("late", Usage.class);
    return pipeline;
  }
}
