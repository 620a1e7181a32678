package dev.weir.connectors.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.servers.Polling;
import dev.weir.servers.PostgresServer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The sink's probe on a link that drops large packets. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PostgresProbeTest {
  record Order(long id) {}

  private static final List<OutputSchema<?>> STREAMS =
      List.of(new OutputSchema<>("orders", RowFormat.forRecord(Order.class), List.of(), false));

  private static PostgresServer server;

  private final List<StallingProxy> proxies = new ArrayList<>();

  @BeforeAll
  static void startServer() throws IOException {
    server = PostgresServer.start();
  }

  @AfterEach
  void closeProxies() throws IOException {
    for (StallingProxy proxy : proxies) proxy.close();
  }

  @AfterAll
  static void stopServer() throws IOException {
    server.close();
  }

  @ParameterizedTest
  @CsvSource({"requests, 9000, 16384", "responses, 16384, 4000"})
  void failsAndLeavesNoBackend(String schema, int maxRequestBytes, int maxResponseBytes)
      throws Exception {
    PostgresLocation location = createLocation(server.getPort(), schema);
    PostgresSink sink = new PostgresSink(location, server.getPassword());
    sink.prepareStreams(STREAMS, 1);
    runProbe(schema, 16 << 10, 4_000); // A narrow table needs no large response.
    try (Database database = Database.openConnection(location, server.getPassword())) {
      for (int index = 0; index < 60; index++) {
        database.executeStatement("ALTER TABLE %s.orders ADD c%060d text".formatted(schema, index));
      }
      runProbe(schema, 16 << 10, 16 << 10);

      assertThatThrownBy(() -> runProbe(schema, maxRequestBytes, maxResponseBytes))
          .isInstanceOf(IOException.class);
      Polling.waitUntil(
          () ->
              database.queryValues(
                  "SELECT application_name FROM pg_stat_activity WHERE application_name LIKE 'weir-%'"),
          List.of(database.getApplicationName())::equals,
          Duration.ofMinutes(1));
    }
    assertThat(sink.readLastCommit()).isEmpty();
  }

  private void runProbe(String schema, int maxRequestBytes, int maxResponseBytes)
      throws IOException {
    StallingProxy proxy = new StallingProxy(server.getPort(), maxRequestBytes, maxResponseBytes);
    proxies.add(proxy);
    new PostgresSink(createLocation(proxy.getPort(), schema), server.getPassword())
        .checkReachable(STREAMS);
  }

  private static PostgresLocation createLocation(int port, String schema) {
    return PostgresLocation.parseLocation(
        "postgresql://%s@127.0.0.1:%d/postgres?sslmode=disable&schema=%s"
            .formatted(server.getUser(), port, schema));
  }
}
