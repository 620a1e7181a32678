import dev.weir.api.*;
import dev.weir.api.source.*;

/** Writes the price of each order, or -1 if its tariff has no row. */
public final class TariffJob implements Job {
  record Order(long id) {}

  record Tariff(long cents) {}

  @Override
  public String getName() {
    return "prices";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    InputFormat<Tariff> rowFormat =
        InputFormat.forRecord(Tariff.class).mapMessages(message -> message.getValue().cents() < 0 ? null : message.getValue());
    BroadcastTable<String, Tariff> tariffs = pipeline.readBroadcastTable("tariffs",
        Connectors.createTableSource(arguments, "tariffs",
            rowFormat.mapMessages(message -> new TableChange<>("basic", message.hasValue() ? message.getValue() : null))),
        String.class, Tariff.class);
    SourceStream<Order> orders = pipeline.readSource("input", Connectors.createSource(arguments, "input", Order.class));
    orders.getInvalidRecords().writeAppends("invalid", InvalidRecord.class);
    orders.partitionByKey(Order::id, Long.class, Order.class)
        .connectTable(tariffs)
        .<Tariff>applyFunction("price", _ -> (order, context) -> {
          Tariff tariff = tariffs.getRow("basic", context);
          context.emitRecord(tariff == null ? new Tariff(-1) : tariff);
        })
        .writeAppends("prices", Tariff.class);
    return pipeline;
  }
}
