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

/**
 * For each event, looks up one row of a broadcast table, and counts the rows that have their key.
 */
public final class TariffJob implements Job {
  record Event(long id) {}

  record Tariff(long id, List<BigDecimal> prices) {}

  record Result(long id, long priceCount, long rowCount) {}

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
            Codecs.forRecord(Tariff.class),
            arguments.getBoolean("unlimited") ? Long.MAX_VALUE : BroadcastTable.DEFAULT_MAX_BYTES);
    pipeline
        .readSource("events", Connectors.createSource(arguments, "input", Event.class))
        .partitionByKey(Event::id, Long.class, Event.class)
        .connectTable(tariffs)
        .<Result>applyFunction(
            "rate",
            _ ->
                (event, context) -> {
                  Tariff tariff = Objects.requireNonNull(tariffs.getRow(event.id(), context));
                  long[] rowCount = {0};
                  tariffs.forEachRow(context, (id, row) -> rowCount[0] += id == row.id() ? 1 : 0);
                  context.emitRecord(new Result(tariff.id(), tariff.prices().size(), rowCount[0]));
                })
        .writeAppends("results", Result.class);
    return pipeline;
  }
}
