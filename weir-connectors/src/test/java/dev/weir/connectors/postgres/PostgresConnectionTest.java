package dev.weir.connectors.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.servers.Polling;
import dev.weir.servers.PostgresServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.copy.CopyIn;

/** Slow, silent and refused connections, all with TLS. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PostgresConnectionTest {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private static PostgresServer server;

  @BeforeAll
  static void startServer() throws Exception {
    server = PostgresServer.start();
    try (Database database =
        Database.openConnection(
            createLocation(server.getPort(), "disable"), server.getPassword())) {
      database.executeStatement(
          """
          CREATE TABLE texts (value text);
          COPY texts TO PROGRAM 'openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test \
          -keyout server.key -out server.crt'
          """);
      server.changeSetting("ssl", "on");

      Polling.waitUntil(() -> database.queryValues("SHOW ssl"), List.of("on")::equals, TIMEOUT);
    }
  }

  @AfterAll
  static void stopServer() throws IOException {
    server.close();
  }

  @Test
  void waitsForStatementOnWhichServerWorks() throws Exception {
    try (Database database = openConnection()) {
      assertThat(database.queryValues("SELECT 'done' FROM pg_sleep(7)")).containsExactly("done");
    }
  }

  @Test
  void waitsForStatementWithoutActivityTracking() throws Exception {
    try (Database database = openConnection()) {
      database.executeStatement("SET track_activities = off");
      assertThat(database.queryValues("SELECT 'done' FROM pg_sleep(7)")).containsExactly("done");
    }
  }

  @ParameterizedTest
  @CsvSource({"true, on", "false, on", "false, off"})
  void endsCallOnSilentConnection(boolean isBlockedInWrite, String trackActivities)
      throws Exception {
    try (Database database = openConnection();
        Database observer = openConnection()) {
      database.executeStatement("SET track_activities = " + trackActivities);
      String pid = database.queryValues("SELECT pg_backend_pid()").getFirst();
      CopyIn copy = database.beginCopy("COPY texts FROM STDIN");
      Polling.waitUntil(
          () -> observer.queryValues("SELECT wait_event FROM pg_stat_activity WHERE pid = " + pid),
          List.of("ClientRead")::equals,
          TIMEOUT);
      byte[] rows = "row\n".repeat(1 << 18).getBytes(UTF_8);
      sendSignal("STOP", pid);
      try {
        assertThatThrownBy(
                () -> {
                  while (isBlockedInWrite && copy.isActive()) database.writeCopyData(copy, rows);
                  database.endCopy(copy);
                })
            .isInstanceOf(SQLException.class)
            .hasMessageContaining("the connection is silent");
      } finally {
        sendSignal("CONT", pid);
      }
    }
  }

  /** A pooler leaves the client's name on each backend that it has used. */
  @Test
  void ignoresIdleBackendsWithTheSameNameDuringAWait() throws Exception {
    try (Database first = openConnection();
        Database database = openConnection();
        Database last = openConnection()) {
      for (Database idle : List.of(first, last))
        idle.queryValues(
            "SELECT set_config('application_name', ?, false)", database.getApplicationName());
      first.queryValues("SELECT pg_advisory_lock(1)");

      assertThatThrownBy(() -> database.queryValues("SELECT pg_advisory_lock(1)"))
          .hasMessageContaining("waits for a lock");
    }
  }

  /** The stopped backend never gets the statement, as on a half-open connection. */
  @Test
  void endsCallThatBackendHasNotReceivedBeforeTwoIntervals() throws Exception {
    try (Database database =
        Database.openConnection(
            createLocation(server.getPort(), "require"),
            server.getPassword(),
            CHECK_INTERVAL.multipliedBy(5))) {
      String pid = database.queryValues("SELECT pg_backend_pid()").getFirst();
      sendSignal("STOP", pid);
      try {
        assertThatThrownBy(() -> database.queryValues("SELECT 1"))
            .hasMessageMatching("No response for 1?\\d s: .* its backend is idle");
      } finally {
        sendSignal("CONT", pid);
      }
    }
  }

  /** This is the response of a server that cannot fork a backend. */
  @Test
  void retriesErrorResponseToTlsRequest() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      FutureTask<Integer> responder =
          new FutureTask<>(
              () -> {
                try (Socket socket = listener.accept()) {
                  int requestLength = socket.getInputStream().readNBytes(8).length;
                  socket.getOutputStream().write("Ecould not fork new process\n\0".getBytes(UTF_8));
                  return requestLength;
                }
              });
      Thread.startVirtualThread(responder);
      PostgresSink sink = new PostgresSink(createLocation(listener.getLocalPort(), "require"), "x");
      assertThatThrownBy(sink::readLastCommit)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("cannot start another backend");
      assertThat(responder.get()).isEqualTo(8);
    }
  }

  @Test
  void haltsOnEmptyPassword() {
    PostgresSink sink = new PostgresSink(createLocation(server.getPort(), "require"), "");
    assertThatThrownBy(sink::readLastCommit)
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("PGPASSWORD");
  }

  private static Database openConnection() throws SQLException {
    return Database.openConnection(
        createLocation(server.getPort(), "require"), server.getPassword(), CHECK_INTERVAL);
  }

  private static PostgresLocation createLocation(int port, String sslMode) {
    return PostgresLocation.parseLocation(
        "postgresql://%s@127.0.0.1:%d/postgres?sslmode=%s"
            .formatted(server.getUser(), port, sslMode));
  }

  private static void sendSignal(String signal, String pid) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid).start().waitFor())
        .isZero();
  }
}
