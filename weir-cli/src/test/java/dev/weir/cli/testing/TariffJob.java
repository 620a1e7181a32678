package dev.weir.cli.testing;

import dev.weir.api.BroadcastTable;
import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;

/** Adds up the prices of each event's row in a broadcast table. */
public final class TariffJob implements Job {
  record Event(long id) {}

  record Tariff(long id, List<BigDecimal> prices) {}

  record Total(long id, long sum) {}

  @Override
  public String getName() {
    return "tariff";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    BroadcastTable<Long, Tariff> tariffs =
        pipeline.readBroadcastTable(
            "tariffs",
            Connectors.createTableSource(arguments, "tariffs", "id", Long.class, Tariff.class),
            Codecs.LONG,
            Codecs.forClass(Tariff.class),
            /* maxBytes= */ 1L << 30);
    pipeline
        .readSource("events", Connectors.createSource(arguments, "input", Event.class))
        .partitionByKey(Event::id, Long.class, Event.class)
        .connectTable(tariffs)
        .<Total>applyFunction(
            "rate",
            _ ->
                (event, context) -> {
                  Tariff tariff = Objects.requireNonNull(tariffs.getRow(event.id(), context));
                  long sum = tariff.prices().stream().mapToLong(BigDecimal::longValueExact).sum();
                  context.emitRecord(new Total(event.id(), sum));
                })
        .writeAppends("totals", Total.class);
    return pipeline;
  }
}
