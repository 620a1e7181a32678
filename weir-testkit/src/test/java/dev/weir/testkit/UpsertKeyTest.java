package dev.weir.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.DataStream;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.sink.CommitRecord;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A checkpoint has one row for each upsert key, whichever tasks emit the key's records. */
final class UpsertKeyTest {
  private static final int CUSTOMER_COUNT = 20;
  private static final int ORDER_COUNT = 2000;

  private record Order(long id, long customer, String region) {}

  private record Account(String region, long customer) {}

  private static JobHarness createHarness(int partitionCount, Consumer<DataStream<Order>> writer) {
    TestInput<Order> input = new TestInput<>(partitionCount);
    for (int id = 0; id < ORDER_COUNT; id++)
      input.addRecord(id % partitionCount, new Order(id, id % CUSTOMER_COUNT, "north"));
    return JobHarness.forPipeline(
            connectors -> {
              Pipeline pipeline = new Pipeline(connectors.getSink());
              writer.accept(pipeline.readSource("input", connectors.getSource(input)));
              return pipeline;
            })
        .withParallelism(4);
  }

  private static <K> DataStream<Order> copyByKey(
      DataStream<Order> orders, Function<Order, K> keySelector, Class<K> keyType) {
    return orders
        .partitionByKey(keySelector, keyType, Order.class)
        .<Order>applyFunction("copy", _ -> (order, context) -> context.emitRecord(order));
  }

  private static void assertUniqueKeys(JobResult result) {
    for (CommitRecord commit : result.getCommits()) {
      assertThat(result.getRows("latest", commit))
          .extracting(row -> row.get("customer"))
          .doesNotHaveDuplicates();
    }
    assertThat(result.getRows("latest")).hasSize(CUSTOMER_COUNT);
  }

  private static void assertLatestOrders(JobResult result) {
    assertUniqueKeys(result);
    assertThat(result.getRows("latest"))
        .allMatch(
            row -> row.get("id").equals(ORDER_COUNT - CUSTOMER_COUNT + (long) row.get("customer")));
  }

  @Test
  void haltsIfKeyColumnsLackFunctionKey() {
    JobHarness harness =
        createHarness(
            1,
            orders ->
                copyByKey(orders, Order::id, Long.class)
                    .writeUpserts("latest", Order.class, "customer"));

    assertThatThrownBy(harness::runJob)
        .hasMessageContainingAll("upsert stream latest", "writeShuffledUpserts");
  }

  @Test
  void haltsIfKeyColumnsLackPartOfRecordKey() {
    JobHarness harness =
        createHarness(
            1,
            orders ->
                copyByKey(orders, UpsertKeyTest::createAccount, Account.class)
                    .writeUpserts("latest", Order.class, "region"));

    assertThatThrownBy(harness::runJob).hasMessageContaining("upsert stream latest");
  }

  @Test
  void acceptsFunctionKeyInAnyColumnOrder() {
    assertLatestOrders(
        createHarness(
                1,
                orders ->
                    copyByKey(orders, UpsertKeyTest::createAccount, Account.class)
                        .writeUpserts("latest", Order.class, "customer", "region"))
            .runJob());
    assertLatestOrders(
        createHarness(
                1,
                orders ->
                    copyByKey(orders, Order::customer, Long.class)
                        .writeUpserts("latest", Order.class, "region", "customer"))
            .runJob());
  }

  @Test
  void acceptsFunctionKeyInLaterColumnOfItsType() {
    JobResult result =
        createHarness(
                1,
                orders ->
                    copyByKey(orders, Order::customer, Long.class)
                        .writeUpserts("latest", Order.class, "id", "customer"))
            .runJob();
    assertThat(result.getRows("latest")).hasSize(ORDER_COUNT);
  }

  /** Each task alone sees its key in one column, but the keys 1 and 2 write the same row. */
  @Test
  void haltsIfTasksHaveTheirKeysInDifferentColumns() {
    for (long otherKey = 2; otherKey < 6; otherKey++) {
      var input = TestInput.fromRecords(List.of(1L, otherKey));
      Order row = new Order(1, otherKey, "north");
      JobHarness harness =
          JobHarness.forPipeline(
                  connectors -> {
                    Pipeline pipeline = new Pipeline(connectors.getSink());
                    pipeline
                        .readSource("input", connectors.getSource(input))
                        .partitionByKey(key -> key, Long.class, Long.class)
                        .<Order>applyFunction(
                            "copy",
                            _ ->
                                new KeyedFunction<>() {
                                  @Override
                                  public void processRecord(
                                      Long key, KeyedContext<Long, Order> context) {
                                    context.registerTimer(Long.MAX_VALUE - 1);
                                  }

                                  @Override
                                  public void processTimer(
                                      long timestamp, KeyedContext<Long, Order> context) {
                                    context.emitRecord(row);
                                  }
                                })
                        .writeUpserts("latest", Order.class, "id", "customer");
                    return pipeline;
                  })
              .withParallelism(4);
      assertThatThrownBy(harness::runJob)
          .hasMessageContainingAll("upsert stream latest", "writeShuffledUpserts");
    }
  }

  @Test
  void shufflesRowsOfDerivedKey() {
    assertLatestOrders(
        createHarness(
                1,
                orders ->
                    copyByKey(orders, order -> order.customer() % 7, Long.class)
                        .writeShuffledUpserts("latest", Order.class, "customer"))
            .withFailures(1)
            .runJob());
  }

  @Test
  void doesNotTrustAFalseDeclarationOfADerivedKey() {
    assertLatestOrders(
        createHarness(
                1,
                orders ->
                    copyByKey(orders, Order::id, Long.class)
                        .writeUpsertsByDerivedKey("latest", Order.class, "customer"))
            .runJob());
  }

  @Test
  void shufflesRowsOfSource() {
    Consumer<DataStream<Order>> writer =
        orders -> orders.writeUpserts("latest", Order.class, "customer");

    assertUniqueKeys(createHarness(7, writer).withFailures(2).runJob());
    assertLatestOrders(createHarness(1, writer).withFailures(3).runJob());
  }

  private static Account createAccount(Order order) {
    return new Account(order.region(), order.customer());
  }
}
