package dev.weir.testkit;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.Aggregates;
import dev.weir.api.ChangeStream;
import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import dev.weir.api.Pipeline;
import dev.weir.api.TableChange;
import dev.weir.api.internal.table.RowImage;
import dev.weir.api.internal.table.TableFormats;
import dev.weir.api.internal.table.ZeroKeyDeletion;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.source.EventTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ChangeStreamTest {
  private static final int PARTITION_COUNT = 3;

  record Order(@Nullable Long customerId, long cents) {}

  record Customer(String region, @Nullable Long referrerId) {}

  record Payment(long cents) {}

  record View(long cents, @Nullable String region) {}

  record Pair(long first, @Nullable Long second) {}

  record Group(String region, boolean isEven) {}

  record Total(long rowCount, long sum, long minimum, long maximum, long squareSum) {}

  record Count(long count) {}

  /** The changes of one input. Each key has one partition. */
  private record Log<V>(String prefix, List<List<TableChange<Long, V>>> partitions) {
    static <V> Log<V> generateLog(
        String prefix, Random random, int keyCount, int changeCount, Supplier<V> rowSupplier) {
      List<List<TableChange<Long, V>>> partitions = new ArrayList<>();
      while (partitions.size() < PARTITION_COUNT) partitions.add(new ArrayList<>());
      for (int count = 0; count < changeCount; count++) {
        long key = random.nextInt(1 + random.nextInt(keyCount));
        partitions
            .get((int) key % PARTITION_COUNT)
            .add(
                random.nextInt(4) == 0
                    ? TableChange.createDeletion(key)
                    : new TableChange<>(key, rowSupplier.get()));
      }
      return new Log<>(prefix, partitions);
    }

    TestInput<TableChange<Long, V>> createInput() {
      TestInput<TableChange<Long, V>> input = new TestInput<>(PARTITION_COUNT);
      for (int index = 0; index < PARTITION_COUNT; index++)
        input.addRecords(index, partitions.get(index));
      return input;
    }

    Map<Long, V> computeRows(CommitRecord commit) {
      Map<Long, V> rows = new HashMap<>();
      for (int index = 0; index < PARTITION_COUNT; index++) {
        int endOffset = Math.toIntExact(commit.offsets().get(prefix + index));
        for (TableChange<Long, V> change : partitions.get(index).subList(0, endOffset))
          rows.compute(change.key(), (_, _) -> change.row());
      }
      return rows;
    }
  }

  static LongStream generateSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("weir.changeStreamSeeds", 8));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void writesNetChangeOfQueryAtEachCheckpointThroughFailures(long seed) {
    Random random = new Random(seed);
    int orderCount = random.nextInt(5, 200);
    int customerCount = random.nextInt(2, 30);
    Supplier<Long> foreignKeys =
        () -> random.nextInt(8) == 0 ? null : (long) random.nextInt(customerCount);
    Log<Order> orders =
        Log.generateLog(
            "",
            random,
            orderCount,
            1500,
            () -> new Order(foreignKeys.get(), random.nextInt(-5, 20)));
    Log<Customer> customers =
        Log.generateLog(
            "customers/",
            random,
            customerCount,
            150,
            () -> new Customer("region-" + random.nextInt(4), foreignKeys.get()));
    Log<Payment> payments =
        Log.generateLog("payments/", random, orderCount, 400, () -> new Payment(random.nextInt(3)));
    var orderInput = orders.createInput();
    var customerInput = customers.createInput();
    var paymentInput = payments.createInput();

    JobResult result =
        JobHarness.forPipeline(
                connectors -> {
                  Pipeline pipeline = new Pipeline(connectors.getSink());
                  addQueries(
                      pipeline.readChanges(
                          "orders", connectors.getSource(orderInput), Long.class, Order.class),
                      pipeline.readChanges(
                          "customers",
                          connectors.getSource(customerInput),
                          Long.class,
                          Customer.class),
                      pipeline.readChanges(
                          "payments",
                          connectors.getSource(paymentInput),
                          Long.class,
                          Payment.class));
                  return pipeline;
                })
            .withParallelism(random.nextInt(2, 6))
            .withFailures(seed)
            .runJob();

    assertThat(result.getRecoveryCount()).isPositive();
    assertThat(result.getCommits()).hasSizeGreaterThan(2);
    Map<String, Map<List<?>, List<?>>> visibleRows = new HashMap<>();
    for (CommitRecord commit : result.getCommits()) {
      computeQueries(
              orders.computeRows(commit),
              customers.computeRows(commit),
              payments.computeRows(commit))
          .forEach(
              (stream, expectedRows) -> {
                Map<List<?>, List<?>> rows =
                    visibleRows.computeIfAbsent(stream, _ -> new HashMap<>());
                applyChanges(result.getRows(stream, commit), stream.equals("totals") ? 2 : 1, rows);
                assertThat(rows).as("%s at %s", stream, commit).isEqualTo(expectedRows);
              });
    }
  }

  private static void addQueries(
      ChangeStream<Long, Order> orders,
      ChangeStream<Long, Customer> customers,
      ChangeStream<Long, Payment> payments) {
    orders
        .leftJoinByForeignKey(
            "left",
            customers,
            Order::customerId,
            View.class,
            (order, customer) ->
                new View(order.cents(), customer == null ? null : customer.region()))
        .writeChanges("left", "id");
    var views =
        orders.joinByForeignKey(
            "inner",
            customers,
            Order::customerId,
            View.class,
            (order, customer) -> new View(order.cents(), customer.region()));
    customers
        .joinByForeignKey(
            "self",
            customers,
            Customer::referrerId,
            View.class,
            (customer, referrer) -> new View(customer.referrerId(), referrer.region()))
        .writeChanges("self", "id");
    views
        .joinByKey(
            "paid",
            payments,
            Pair.class,
            (view, payment) -> new Pair(view.cents(), payment.cents()))
        .writeChanges("paid", "id");
    orders
        .mapRows(Long.class, (id, order) -> id + order.cents())
        .leftJoinByKey(
            "all",
            payments.filterRows(payment -> payment.cents() > 0),
            Pair.class,
            (sum, payment) -> new Pair(sum, payment == null ? null : payment.cents()))
        .writeChanges("all", "id");

    var groups =
        views.groupRows(view -> new Group(view.region(), view.cents() % 2 == 0), Group.class);
    var sum = groups.declareSum("sum", View::cents);
    var minimum = groups.declareMinimum("minimum", View::cents, Long.class);
    var maximum = groups.declareMaximum("maximum", View::cents, Long.class);
    var squareSum =
        groups.declareAggregate(
            "squares",
            view -> view.cents() * view.cents(),
            Long.class,
            Long::sum,
            Math::subtractExact);
    var totals =
        groups.aggregateRows(
            "totals",
            Total.class,
            group ->
                new Total(
                    group.getRowCount(),
                    group.getValue(sum),
                    group.getValue(minimum),
                    group.getValue(maximum),
                    group.getValue(squareSum)));
    totals.writeChanges("totals");
    totals
        .groupRows(Total::rowCount, Long.class)
        .aggregateRows("sizes", Count.class, group -> new Count(group.getRowCount()))
        .writeChanges("sizes", "row_count");
  }

  /** Returns the values of each stream's rows, by those of their keys. */
  private static Map<String, Map<List<?>, List<?>>> computeQueries(
      Map<Long, Order> orders, Map<Long, Customer> customers, Map<Long, Payment> payments) {
    Map<String, Map<List<?>, List<?>>> streams = new HashMap<>();
    for (String name : List.of("left", "self", "paid", "all", "totals", "sizes"))
      streams.put(name, new HashMap<>());
    Map<List<?>, List<Long>> centsByGroup = new HashMap<>();
    orders.forEach(
        (id, order) -> {
          Customer customer = customers.get(order.customerId());
          Payment payment = payments.get(id);
          long cents = order.cents();
          Long paidCents = payment == null || payment.cents() == 0 ? null : payment.cents();
          streams.get("all").put(List.of(id), Arrays.asList(id + cents, paidCents));
          String region = customer == null ? null : customer.region();
          streams.get("left").put(List.of(id), Arrays.asList(cents, region));
          if (customer == null) return;
          if (payment != null)
            streams.get("paid").put(List.of(id), List.of(cents, payment.cents()));
          centsByGroup
              .computeIfAbsent(List.of(region, cents % 2 == 0), _ -> new ArrayList<>())
              .add(cents);
        });
    customers.forEach(
        (id, customer) -> {
          Customer referrer = customers.get(customer.referrerId());
          if (referrer != null)
            streams.get("self").put(List.of(id), List.of(customer.referrerId(), referrer.region()));
        });
    centsByGroup.forEach(
        (group, cents) -> {
          LongSummaryStatistics all = cents.stream().mapToLong(each -> each).summaryStatistics();
          long squareSum = cents.stream().mapToLong(each -> each * each).sum();
          streams
              .get("totals")
              .put(
                  group,
                  List.of(all.getCount(), all.getSum(), all.getMin(), all.getMax(), squareSum));
        });
    centsByGroup.values().stream()
        .collect(groupingBy(List::size))
        .forEach(
            (size, groups) ->
                streams.get("sizes").put(List.of((long) size), List.of((long) groups.size())));
    return streams;
  }

  /** Fails unless each key occurs once, and changes its row. */
  private static void applyChanges(
      List<Map<String, Object>> changes, int keyColumnCount, Map<List<?>, List<?>> rows) {
    List<List<?>> keys = new ArrayList<>();
    for (Map<String, Object> change : changes) {
      List<?> values = new ArrayList<>(change.values());
      List<?> key = values.subList(0, keyColumnCount);
      List<?> row =
          change.containsKey(RowFormat.DELETE_FLAG_NAME)
              ? null
              : values.subList(keyColumnCount, values.size());
      assertThat(row).as("the row of %s", key).isNotEqualTo(rows.get(key));
      rows.compute(key, (_, _) -> row);
      keys.add(key);
    }
    assertThat(keys).doesNotHaveDuplicates();
  }

  @Test
  void joinsRunningAggregateOfTimedStreamWithChanges() {
    var records = TestInput.fromRecords(LongStream.range(0, 300).boxed().toList());
    var payments = TestInput.fromRecords(List.of(new TableChange<>(1L, new Payment(7))));

    JobResult result =
        JobHarness.forPipeline(
                connectors -> {
                  Pipeline pipeline = new Pipeline(connectors.getSink());
                  var keyed =
                      pipeline
                          .readSource(
                              "records",
                              connectors.getSource(records),
                              EventTime.<Long>fromClock(time -> time, Duration.ZERO))
                          .partitionByKey(record -> record % 3, Long.class, Long.class);
                  ChangeStream.aggregateRecords(
                          "counts", keyed, Long.class, Aggregates.countRecords(), Long.class)
                      .joinByKey(
                          "join",
                          pipeline.readChanges(
                              "payments",
                              connectors.getSource(payments),
                              Long.class,
                              Payment.class),
                          Pair.class,
                          (count, payment) -> new Pair(count, payment.cents()))
                      .writeChanges("pairs", "id");
                  return pipeline;
                })
            .withFailures(1)
            .runJob();

    assertThat(result.getRows("pairs"))
        .containsExactly(Map.of("id", 1L, "first", 100L, "second", 7L));
  }

  @Test
  void haltsAtKeyInTwoPartitions() {
    var input =
        new TestInput<TableChange<Long, Payment>>(2)
            .addRecord(0, new TableChange<>(1L, new Payment(1)))
            .addRecord(1, TableChange.createDeletion(1L));

    assertThatThrownBy(() -> runQuery(input, rows -> rows.writeChanges("rows", "id")))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContainingAll("the key 1", "order between partitions", "start a new job");
  }

  @Test
  void haltsOnlyIfTransactionDeletesOldRowAfterInsertingNewOne() {
    TableChange<Long, Payment> old = new TableChange<>(1L, new Payment(1));
    TableChange<Long, Payment> insert =
        new RowImage<>(new Payment(2), "7").attachTo(new TableChange<>(1L, new Payment(2)));
    Consumer<ChangeStream<Long, Payment>> query = rows -> rows.writeChanges("rows", "id");

    assertThatThrownBy(
            () ->
                runQuery(TestInput.fromRecords(List.of(old, insert, createDelete(1, "7"))), query))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("deferrable primary key");
    for (List<TableChange<Long, Payment>> changes :
        List.of(
            List.of(insert, insert, createDelete(2, "7")),
            List.of(insert, insert, createDelete(0, "7")),
            List.of(old, insert, createDelete(0, "7")),
            List.of(old, insert, createDelete(1, "8")),
            List.of(old, insert, old, createDelete(1, "7")),
            List.of(old, createDelete(1, "7"), insert, createDelete(1, "7"))))
      assertThat(runQuery(TestInput.fromRecords(changes), query).getRows("rows")).isEmpty();
  }

  private static TableChange<Long, Payment> createDelete(long cents, String transaction) {
    return new RowImage<>(new Payment(cents), transaction).attachTo(TableChange.createDeletion(1L));
  }

  @Test
  void haltsAtDeleteOfKeyZeroOnlyIfItNeverHadRow() {
    TableChange<Long, Payment> delete = new ZeroKeyDeletion<>(0L);
    Consumer<ChangeStream<Long, Payment>> query = rows -> rows.writeChanges("rows", "id");

    assertThatThrownBy(() -> runQuery(TestInput.fromRecords(List.of(delete)), query))
        .hasMessageContaining("REPLICA IDENTITY lacks the primary key");
    TableChange<Long, Payment> tombstone = TableChange.createDeletion(0L);
    assertThatThrownBy(() -> runQuery(TestInput.fromRecords(List.of(tombstone, delete)), query))
        .hasMessageContaining("REPLICA IDENTITY lacks the primary key");
    var input =
        TestInput.fromRecords(
            List.of(new TableChange<>(0L, new Payment(1)), delete, delete, tombstone, delete));
    assertThat(runQuery(input, query).getRows("rows")).isEmpty();
  }

  @Test
  void skipsTombstoneWithoutKey() {
    var input =
        new TestInput<TableChange<Long, Payment>>(1)
            .addInvalidRecord(0, TableFormats.EMPTY_TOMBSTONE)
            .addRecord(0, new TableChange<>(1L, new Payment(1)));

    assertThat(runQuery(input, rows -> rows.writeChanges("rows", "id")).getRows("rows")).hasSize(1);
  }

  @Test
  void haltsOnlyIfSumOfCheckpointOverflows() {
    List<TableChange<Long, Payment>> changes = new ArrayList<>();
    for (long key = 0; key < 6; key++)
      changes.add(new TableChange<>(key, new Payment(key < 3 ? Long.MAX_VALUE : Long.MIN_VALUE)));
    changes.add(new TableChange<>(6L, new Payment(Long.MIN_VALUE)));
    Consumer<ChangeStream<Long, Payment>> query =
        rows -> {
          var groups = rows.groupRows(_ -> "all", String.class);
          var sum = groups.declareSum("cents", Payment::cents);
          groups
              .aggregateRows("sum", Payment.class, group -> new Payment(group.getValue(sum)))
              .writeChanges("sum", "group");
        };

    assertThatThrownBy(() -> runQuery(TestInput.fromRecords(changes), query))
        .hasMessageContaining("The sum \"cents\" of the group all is outside the range of a long");
    changes.add(TableChange.createDeletion(6L));
    assertThat(runQuery(TestInput.fromRecords(changes), query).getRows("sum"))
        .containsExactly(Map.of("group", "all", "cents", -3L));
  }

  @Test
  void writesComponentWithNameOfKeyColumnOnlyIfItEqualsKey() {
    Consumer<ChangeStream<Long, Payment>> query = rows -> rows.writeChanges("rows", "cents");
    var equalInput = TestInput.fromRecords(List.of(new TableChange<>(1L, new Payment(1))));
    var otherInput = TestInput.fromRecords(List.of(new TableChange<>(1L, new Payment(2))));

    assertThat(runQuery(equalInput, query).getRows("rows")).containsExactly(Map.of("cents", 1L));
    assertThatThrownBy(() -> runQuery(otherInput, query))
        .hasMessageContaining("has cents=2, but its key has cents=1");
    assertThatThrownBy(() -> runQuery(equalInput, rows -> rows.writeChanges("rows")))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("Pass keyColumn");
  }

  /** All of {@code input} is in one checkpoint. */
  private static JobResult runQuery(
      TestInput<TableChange<Long, Payment>> input, Consumer<ChangeStream<Long, Payment>> query) {
    return JobHarness.forPipeline(
            connectors -> {
              Pipeline pipeline = new Pipeline(connectors.getSink());
              query.accept(
                  pipeline.readChanges(
                      "payments", connectors.getTableSource(input), Long.class, Payment.class));
              return pipeline;
            })
        .runJob();
  }
}
