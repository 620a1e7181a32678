package dev.weir.examples;

import dev.weir.api.ChangeStream;
import dev.weir.api.Connectors;
import dev.weir.api.DebeziumFormats;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import org.jspecify.annotations.Nullable;

/**
 * Maintains two tables from change streams: each order with its customer, and the totals of each
 * region. The orders are Debezium's events, and the customers are a compacted topic.
 */
public final class OrderViewJob implements Job {
  record Order(@Nullable Long customerId, long cents) {}

  record Customer(String name, String region) {}

  record OrderView(long cents, @Nullable String customer, @Nullable String region) {}

  record RegionTotal(long orderCount, long cents, long maxCents) {}

  @Override
  public String getName() {
    return "order-view";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    var pipeline = new Pipeline(Connectors.createSinks(arguments, "output"));
    var orderSource =
        Connectors.createTableSource(
            arguments, "orders", DebeziumFormats.createFormat("id", Long.class, Order.class));
    var customerSource =
        Connectors.createTableSource(arguments, "customers", "id", Long.class, Customer.class);
    var orders = pipeline.readChanges("orders", orderSource, Long.class, Order.class);
    var customers = pipeline.readChanges("customers", customerSource, Long.class, Customer.class);

    ChangeStream<Long, OrderView> views =
        orders.leftJoinByForeignKey(
            "join", customers, Order::customerId, OrderView.class, OrderViewJob::createView);
    views.writeChanges("order_views", "order_id");

    var regions =
        views.filterRows(view -> view.region() != null).groupRows(OrderView::region, String.class);
    var cents = regions.declareSum("cents", OrderView::cents);
    var maxCents = regions.declareMaximum("max-cents", OrderView::cents, Long.class);
    regions
        .aggregateRows(
            "totals",
            RegionTotal.class,
            group ->
                new RegionTotal(
                    group.getRowCount(), group.getValue(cents), group.getValue(maxCents)))
        .writeChanges("region_totals", "region");
    return pipeline;
  }

  private static OrderView createView(Order order, @Nullable Customer customer) {
    return customer == null
        ? new OrderView(order.cents(), null, null)
        : new OrderView(order.cents(), customer.name(), customer.region());
  }
}
