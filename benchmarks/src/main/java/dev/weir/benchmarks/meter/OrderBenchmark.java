package dev.weir.benchmarks.meter;

import dev.weir.api.Job;
import dev.weir.benchmarks.jar.JobJar;
import dev.weir.benchmarks.orders.OrderJob;
import dev.weir.servers.PostgresServer;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times {@link OrderJob} from start to exit, and compares its tables with the generator's sums. */
@Command(
    name = "orders",
    description = "Run an untuned job, with a join and windows, from JSON files to PostgreSQL.")
final class OrderBenchmark implements Callable<Integer> {
  private static final int PARTITION_COUNT = 8;
  private static final int PRODUCT_COUNT = 1000;
  private static final int MAX_PAYMENT_DELAY_MILLIS = 5000;
  private static final Instant START = Instant.parse("2027-01-04T00:00:00Z");

  @Option(names = "--orders", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int orderCount = 10_000_000;

  @Option(names = "--customers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int customerCount = 1_000_000;

  @Option(names = "--cores", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int coreCount = 4;

  @Option(names = "--repeats", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int repeatCount = 1;

  @Option(
      names = "--checkout",
      paramLabel = "NAME=DIR",
      description = "Also run this built checkout of Weir, in turns. May be repeated.")
  Map<String, Path> checkoutsByName = new LinkedHashMap<>();

  private final Map<String, Long> centsByCustomer = new HashMap<>();
  private final Map<String, Long> centsByProductMinute = new HashMap<>();

  @Override
  public Integer call() throws Exception {
    Map<String, List<Long>> results = new LinkedHashMap<>();
    try (Testbed testbed = new Testbed(null, CoreLayout.divideCores(coreCount))) {
      Path directory = testbed.getRunDirectory();
      Path jar =
          JobJar.buildJar(
              directory,
              OrderJob.class.getPackageName(),
              Map.of(Job.class, List.of(OrderJob.class)));
      for (int partition = 0; partition < PARTITION_COUNT; partition++)
        writePartition(directory, partition);
      PostgresServer server = testbed.startPostgres();
      for (int repeat = 0; repeat < repeatCount; repeat++) {
        for (Map.Entry<String, Path> engine : Testbed.listLaunchers(checkoutsByName).entrySet()) {
          double startSeconds = Testbed.readChildCpuSeconds();
          testbed.runEngineCommand(
              engine.getValue(),
              List.of(
                  "run",
                  "orders",
                  "--jar=" + jar,
                  "--orders=" + directory.resolve("orders"),
                  "--payments=" + directory.resolve("payments"),
                  "--directory=" + directory.resolve("engine-" + engine.getKey() + repeat),
                  "--output=postgresql://%s@127.0.0.1:%d/postgres?schema=sales"
                      .formatted(server.getUser(), server.getPort())));
          double cpuSeconds = Testbed.readChildCpuSeconds() - startSeconds;
          verifyAndDropTables(server);
          results
              .computeIfAbsent(engine.getKey(), _ -> new ArrayList<>())
              .add(Math.round(2.0 * orderCount / cpuSeconds));
        }
      }
    }
    System.out.println(
        new Report()
            .addValue("scenario", "orders")
            .addValue("events", 2L * orderCount)
            .addValue("customers", customerCount)
            .addValue("events_per_cpu_second", results)
            .addValue("verified", true)
            .formatJson());
    return 0;
  }

  /** There is one order in each millisecond. Low customer and product numbers are far busier. */
  private void writePartition(Path directory, int partition) throws IOException {
    SplittableRandom random = new SplittableRandom(partition);
    try (Writer orders = openFile(directory.resolve("orders"), partition);
        Writer payments = openFile(directory.resolve("payments"), partition)) {
      for (int index = partition; index < orderCount; index += PARTITION_COUNT) {
        String id = "{\"order_id\":\"order-" + index;
        String customer = "customer-" + (int) (customerCount * Math.pow(random.nextDouble(), 3));
        String product = "product-" + (int) (PRODUCT_COUNT * Math.pow(random.nextDouble(), 3));
        Instant orderedAt = START.plusMillis(index);
        Instant paidAt = orderedAt.plusMillis(random.nextInt(MAX_PAYMENT_DELAY_MILLIS));
        long cents = random.nextInt(100, 50_000);
        orders.write(id + "\",\"customer\":\"" + customer + "\",\"product\":\"" + product);
        orders.write("\",\"ordered_at\":\"" + orderedAt + "\"}\n");
        payments.write(id + "\",\"cents\":" + cents + ",\"paid_at\":\"" + paidAt + "\"}\n");
        centsByCustomer.merge(customer, cents, Long::sum);
        centsByProductMinute.merge(product + " " + paidAt.getEpochSecond() / 60, cents, Long::sum);
      }
    }
  }

  private static Writer openFile(Path directory, int partition) throws IOException {
    return Files.newBufferedWriter(
        Files.createDirectories(directory).resolve(partition + ".jsonl"));
  }

  private void verifyAndDropTables(PostgresServer server) throws IOException, SQLException {
    try (Connection connection =
        DriverManager.getConnection(server.getJdbcUrl(), server.getUser(), server.getPassword())) {
      verifySums(connection, "SELECT customer, total_cents FROM sales.accounts", centsByCustomer);
      verifySums(
          connection,
          "SELECT product || ' ' || extract(epoch FROM minute::timestamptz)::bigint / 60, total_cents"
              + " FROM sales.revenues",
          centsByProductMinute);
      connection.createStatement().execute("DROP SCHEMA sales CASCADE");
    }
  }

  private static void verifySums(Connection connection, String query, Map<String, Long> expected)
      throws IOException, SQLException {
    Map<String, Long> actual = new HashMap<>();
    try (ResultSet rows = connection.createStatement().executeQuery(query)) {
      while (rows.next()) actual.put(rows.getString(1), rows.getLong(2));
    }
    if (!actual.equals(expected))
      throw new IOException(
          "The %d rows of \"%s\" differ from the %d expected ones"
              .formatted(actual.size(), query, expected.size()));
  }
}
