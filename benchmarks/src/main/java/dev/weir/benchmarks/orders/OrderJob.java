package dev.weir.benchmarks.orders;

import dev.weir.api.Aggregates;
import dev.weir.api.Connectors;
import dev.weir.api.DataStream;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.TwoInputFunction;
import dev.weir.api.source.EventTime;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import dev.weir.api.window.Windows;
import java.time.Duration;
import java.time.Instant;

/**
 * Joins orders with their payments, and keeps each customer's total and each product's revenue in a
 * minute. It is written as a first-time user would: JSON, string keys, records and three shuffles.
 */
public final class OrderJob implements Job {
  private static final Duration ALLOWED_DELAY = Duration.ofSeconds(10);

  record Order(String orderId, String customer, String product, Instant orderedAt) {}

  record Payment(String orderId, long cents, Instant paidAt) {}

  record Sale(String customer, String product, long cents, long millis) {}

  record Account(String customer, long totalCents, long saleCount) {}

  record Revenue(String product, Instant minute, long totalCents) {}

  @Override
  public String getName() {
    return "orders";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    var payments =
        pipeline
            .readSource(
                "payments",
                Connectors.createSource(arguments, "payments", Payment.class),
                EventTime.fromClock(payment -> payment.paidAt().toEpochMilli(), ALLOWED_DELAY))
            .partitionByKey(Payment::orderId, String.class, Payment.class);
    DataStream<Sale> sales =
        pipeline
            .readSource(
                "orders",
                Connectors.createSource(arguments, "orders", Order.class),
                EventTime.fromClock(order -> order.orderedAt().toEpochMilli(), ALLOWED_DELAY))
            .partitionByKey(Order::orderId, String.class, Order.class)
            .applyTwoInputFunction("join", payments, JoinFunction::new);
    sales
        .partitionByKey(Sale::customer, String.class, Sale.class)
        .applyFunction("account", AccountFunction::new)
        .writeUpserts("accounts", Account.class, "customer");
    var revenues =
        sales
            .windowByKey(
                Sale::product,
                String.class,
                Sale::millis,
                Windows.ofTumbling(Duration.ofMinutes(1)))
            .aggregateRecords(
                "revenue",
                Aggregates.sumLongs(Sale::cents),
                (product, window, cents) -> new Revenue(product, window.getStartInstant(), cents));
    revenues.writeUpserts("revenues", Revenue.class, "product", "minute");
    revenues.getLateRecords().writeAppends("late_sales", Sale.class);
    return pipeline;
  }

  /** Each order has one payment, and either may come first. */
  static final class JoinFunction implements TwoInputFunction<String, Order, Payment, Sale> {
    private final ValueState<Order> orderState;
    private final ValueState<Payment> paymentState;

    JoinFunction(StateRegistry registry) {
      orderState = registry.declareValueState("order", Order.class);
      paymentState = registry.declareValueState("payment", Payment.class);
    }

    @Override
    public void processFirst(Order order, KeyedContext<String, Sale> context) {
      Payment payment = paymentState.getValue();
      if (payment == null) {
        orderState.setValue(order);
      } else {
        paymentState.clearValue();
        context.emitRecord(createSale(order, payment));
      }
    }

    @Override
    public void processSecond(Payment payment, KeyedContext<String, Sale> context) {
      Order order = orderState.getValue();
      if (order == null) {
        paymentState.setValue(payment);
      } else {
        orderState.clearValue();
        context.emitRecord(createSale(order, payment));
      }
    }

    private static Sale createSale(Order order, Payment payment) {
      return new Sale(
          order.customer(), order.product(), payment.cents(), payment.paidAt().toEpochMilli());
    }
  }

  static final class AccountFunction implements KeyedFunction<String, Sale, Account> {
    private final ValueState<Account> accountState;

    AccountFunction(StateRegistry registry) {
      accountState = registry.declareValueState("account", Account.class);
    }

    @Override
    public void processRecord(Sale sale, KeyedContext<String, Account> context) {
      Account previous = accountState.getValueOrDefault(new Account(sale.customer(), 0, 0));
      Account account =
          new Account(
              sale.customer(), previous.totalCents() + sale.cents(), previous.saleCount() + 1);
      accountState.setValue(account);
      context.emitRecord(account);
    }
  }
}
