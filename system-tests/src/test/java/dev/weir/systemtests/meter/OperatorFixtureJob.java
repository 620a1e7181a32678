package dev.weir.systemtests.meter;

import dev.weir.api.Connectors;
import dev.weir.api.DataStream;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedFunction;
import dev.weir.api.KeyedStream;
import dev.weir.api.Pipeline;
import dev.weir.api.source.EventTime;
import dev.weir.api.state.OrderedState;
import dev.weir.api.state.StateRegistry;
import java.time.Duration;

/**
 * The job of {@link StoredOperators}, with change streams, an interval join, a sort and ordered
 * state. Fixtures hold its state, so its types and names are fixed.
 */
public final class OperatorFixtureJob implements Job {
  static final String NAME = "operator-fixture";

  /** One request's entries fill several pages of the ordered state. */
  private static final int ENTRIES_PER_REQUEST = 1000;

  record Order(long customerId, long cents) {}

  record Customer(String region) {}

  record OrderView(String region, long cents) {}

  record RegionTotal(long orderCount, long cents, long maxCents) {}

  record Event(long id, long millis) {}

  /** {@code responseMillis} is -1 for a request without a response. */
  record Match(long id, long requestMillis, long responseMillis) {}

  record EntrySum(long id, long millis, long valueSum) {}

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    addEventOperators(pipeline, arguments);
    addChangeOperators(pipeline, arguments);
    return pipeline;
  }

  private static void addEventOperators(Pipeline pipeline, JobArguments arguments) {
    DataStream<Event> requests = readEvents(pipeline, arguments, "requests");
    DataStream<Event> responses = readEvents(pipeline, arguments, "responses");
    partitionById(requests)
        .matchInterval(
            partitionById(responses),
            Event::millis,
            Event::millis,
            Duration.ZERO,
            Duration.ofMillis(100))
        .joinLeftOuter(
            "match",
            (request, response) ->
                new Match(
                    request.id(), request.millis(), response == null ? -1 : response.millis()))
        .discardLateRecords()
        .writeAppends("matches", Match.class);
    partitionById(partitionById(requests).sortByTime("sort", Event::millis).discardLateRecords())
        .applyFunction("sum", OperatorFixtureJob::createSumFunction)
        .writeAppends("sums", EntrySum.class);
  }

  /** Adds entries with the request's time as their value, and emits the sum of all values. */
  private static KeyedFunction<Long, Event, EntrySum> createSumFunction(StateRegistry registry) {
    OrderedState<Long, Long> entries =
        registry.declareOrderedState("entries", Long.class, Long.class);
    return (request, context) -> {
      for (long index = 0; index < ENTRIES_PER_REQUEST; index++) {
        entries.putValue(index * 10_000 + request.millis(), request.millis());
      }
      long[] valueSum = {0};
      entries.scanRange(
          null,
          null,
          (_, value) -> {
            valueSum[0] += value;
            return true;
          });
      context.emitRecord(new EntrySum(request.id(), request.millis(), valueSum[0]));
    };
  }

  private static void addChangeOperators(Pipeline pipeline, JobArguments arguments) {
    var orders =
        pipeline.readChanges(
            "orders",
            Connectors.createTableSource(arguments, "orders", "id", Long.class, Order.class),
            Long.class,
            Order.class);
    var customers =
        pipeline.readChanges(
            "customers",
            Connectors.createTableSource(arguments, "customers", "id", Long.class, Customer.class),
            Long.class,
            Customer.class);
    var regions =
        orders
            .joinByForeignKey(
                "join",
                customers,
                Order::customerId,
                OrderView.class,
                (order, customer) -> new OrderView(customer.region(), order.cents()))
            .groupRows(OrderView::region, String.class);
    var cents = regions.declareSum("cents", OrderView::cents);
    var maxCents = regions.declareMaximum("max-cents", OrderView::cents, Long.class);
    regions
        .aggregateRows(
            "aggregate",
            RegionTotal.class,
            group ->
                new RegionTotal(
                    group.getRowCount(), group.getValue(cents), group.getValue(maxCents)))
        .writeChanges("regions", "region");
  }

  private static DataStream<Event> readEvents(
      Pipeline pipeline, JobArguments arguments, String name) {
    return pipeline.readSource(
        name,
        Connectors.createSource(arguments, name, Event.class),
        EventTime.fromClock(Event::millis, Duration.ofMillis(50)));
  }

  private static KeyedStream<Long, Event> partitionById(DataStream<Event> events) {
    return events.partitionByKey(Event::id, Long.class, Event.class);
  }
}
