import dev.weir.api.BroadcastTable;
import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import java.math.BigDecimal;
import java.util.List;

/** Looks up a broadcast table with 48 half-hourly prices in each row. */
public final class TariffJob implements Job {
  record Event(long id) {}

  record Tariff(long id, List<BigDecimal> prices) {}

  @Override
  public String getName() {
    return "tariff";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    var events = pipeline.readSource("events", Connectors.createSource(arguments, "input", Event.class));
    BroadcastTable<Long, Tariff> tariffs =
        pipeline.readBroadcastTable(
            "tariffs", Connectors.createTableSource(arguments, "tariffs", "id", Long.class, Tariff.class), Long.class, Tariff.class);
    events
        .partitionByKey(Event::id, Long.class, Event.class)
        .connectTable(tariffs)
        .<Tariff>applyFunction("rate", _ -> (event, context) -> context.emitRecord(tariffs.getRow(event.id(), context)))
        .writeAppends("rates", Tariff.class);
    return pipeline;
  }
}
