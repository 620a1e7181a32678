package dev.weir.systemtests.meter;

import dev.weir.api.BroadcastTable;
import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedTable;
import dev.weir.api.Pipeline;
import dev.weir.api.state.ValueState;
import java.math.BigDecimal;

/** The job of {@link StoredTables}. Fixtures hold its state, so its types and names are fixed. */
public final class TableFixtureJob implements Job {
  static final String NAME = "table-fixture";

  record Reading(long meterId, long energy) {}

  record Contract(String tariff) {}

  record Tariff(BigDecimal price) {}

  record Total(long meterId, long readingCount, BigDecimal charge) {}

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    KeyedTable<Long, Contract> contracts =
        pipeline.readKeyedTable(
            "contracts",
            Connectors.createTableSource(
                arguments, "contracts", "meter_id", Long.class, Contract.class),
            Long.class,
            Contract.class);
    BroadcastTable<String, Tariff> tariffs =
        pipeline.readBroadcastTable(
            "tariffs",
            Connectors.createTableSource(
                arguments, "tariffs", "tariff", String.class, Tariff.class),
            String.class,
            Tariff.class);
    pipeline
        .readSource("readings", Connectors.createSource(arguments, "readings", Reading.class))
        .partitionByKey(Reading::meterId, Long.class, Reading.class)
        .connectTable(contracts)
        .connectTable(tariffs)
        .<Total>applyFunction(
            "rate",
            registry -> {
              ValueState<Total> state = registry.declareValueState("total", Total.class);
              return (reading, context) -> {
                Contract contract = contracts.getRow(context);
                BigDecimal price =
                    contract == null
                        ? BigDecimal.ZERO
                        : tariffs.getRow(contract.tariff(), context).price();
                Total previous = state.getValueOrDefault(new Total(0, 0, BigDecimal.ZERO));
                Total total =
                    new Total(
                        reading.meterId(),
                        previous.readingCount() + 1,
                        previous
                            .charge()
                            .add(price.multiply(BigDecimal.valueOf(reading.energy()))));
                state.setValue(total);
                context.emitRecord(total);
              };
            })
        .writeAppends("totals", Total.class);
    return pipeline;
  }
}
