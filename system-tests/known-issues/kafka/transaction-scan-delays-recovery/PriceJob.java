import dev.weir.api.*;
import dev.weir.api.source.*;
import java.time.Duration;

/** Emits each order with its price from the table prices. */
public final class PriceJob implements Job {
  public record Order(long id, long time) {}

  public record Price(long cents) {}

  public record Charge(long time, long cents) {}

  @Override
  public String getName() {
    return "price";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    KeyedTable<Long, Price> prices =
        pipeline.readKeyedTable(
            "prices",
            Connectors.createTableSource(arguments, "prices", "id", Long.class, Price.class),
            Long.class,
            Price.class);
    pipeline
        .readSource(
            "orders",
            Connectors.createSource(arguments, "input", Order.class),
            EventTime.fromClock(Order::time, Duration.ZERO)
                .withClockLimits(Duration.ofDays(1), Duration.ofDays(1)))
        .partitionByKey(Order::id, Long.class, Order.class)
        .connectTable(prices)
        .<Charge>applyFunction(
            "charge",
            _ -> (order, context) -> context.emitRecord(new Charge(order.time(), prices.getRow(context).cents())))
        .writeAppends("charges", Charge.class);
    return pipeline;
  }
}
