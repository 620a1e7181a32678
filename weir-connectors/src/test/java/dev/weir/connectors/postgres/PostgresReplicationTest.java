package dev.weir.connectors.postgres;

import static dev.weir.connectors.SinkFixtures.STREAMS;
import static dev.weir.connectors.SinkFixtures.createCommit;
import static dev.weir.connectors.SinkFixtures.createContext;
import static dev.weir.connectors.SinkFixtures.createRows;
import static dev.weir.connectors.SinkFixtures.stageRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.servers.Polling;
import dev.weir.servers.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A primary whose synchronous standby is absent, and whose default hides warnings from clients. */
@Timeout(120)
class PostgresReplicationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @AutoClose
  private final PostgresServer server =
      PostgresServer.start(Map.of("client_min_messages", "error"));

  private final PostgresLocation location =
      PostgresLocation.parseLocation(
          "postgresql://%s@127.0.0.1:%d/postgres".formatted(server.getUser(), server.getPort()));
  private final Sink sink = new PostgresSink(location, server.getPassword());

  PostgresReplicationTest() throws IOException {}

  @Test
  void confirmsNoCommitUntilAWaitForReplicationCompletes() throws Exception {
    sink.prepareStreams(STREAMS, 1);
    try (Database database = Database.openConnection(location, server.getPassword());
        SinkSession session = sink.openSession(createContext(1))) {
      database.executeStatement("CREATE TABLE probe (value integer)");
      requireStandby(database);
      SinkTransaction transaction = stageRows(sink, session, 1, createRows(1, 10));

      assertUnconfirmed(
          cancelReplicationWait(
              database,
              () -> {
                transaction.commitTransaction();
                return true;
              }));
      // The primary shows the commit, but the next session must not report it as published.
      assertThat(sink.readLastCommit()).contains(createCommit(1));
      assertUnconfirmed(cancelReplicationWait(database, () -> sink.openSession(createContext(1))));

      setStandbyNames("");
      try (SinkSession nextSession = sink.openSession(createContext(1))) {
        assertThat(nextSession.getLastCommit()).contains(createCommit(1));
      }
    }
  }

  @Test
  void confirmsNoTransactionOfLibraryWhoseWaitIsCancelled() throws Exception {
    try (Database database = Database.openConnection(location, server.getPassword());
        Connection connection =
            DriverManager.getConnection(
                server.getJdbcUrl(), server.getUser(), server.getPassword());
        Statement statement = connection.createStatement()) {
      database.executeStatement("CREATE TABLE probe (value integer)");
      statement.execute("SET synchronous_commit = off");
      requireStandby(database);

      FutureTask<?> result =
          cancelReplicationWait(
              database,
              () ->
                  DurableTransaction.runTransaction(
                      connection, () -> statement.execute("INSERT INTO probe VALUES (2)")));
      assertThatThrownBy(result::get).hasMessageContaining("no synchronous standby has confirmed");
    }
  }

  @Test
  void acceptsOtherWarningsAtCommit() throws Exception {
    sink.prepareStreams(STREAMS, 1);
    try (Database database = Database.openConnection(location, server.getPassword());
        SinkSession session = sink.openSession(createContext(1))) {
      database.executeStatement(
          """
          CREATE FUNCTION raise_warning() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN RAISE WARNING ''might not have been replicated''; RETURN NULL; END';
          CREATE CONSTRAINT TRIGGER warning AFTER INSERT ON weir_commits INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION raise_warning()
          """);
      stageRows(sink, session, 1, createRows(1, 10)).commitTransaction();
    }
    assertThat(sink.readLastCommit()).contains(createCommit(1));
  }

  /** The server applies the setting in the background, so this writes until a commit waits. */
  private void requireStandby(Database database) throws Exception {
    setStandbyNames("absent");
    FutureTask<Boolean> writer =
        startCall(
            () -> {
              try (Database other = Database.openConnection(location, server.getPassword())) {
                while (true) other.executeStatement("INSERT INTO probe VALUES (1)");
              }
            });
    signalWaitingBackend(database, "pg_terminate_backend");
    assertThatThrownBy(writer::get).hasCauseInstanceOf(SQLException.class);
  }

  private void setStandbyNames(String names) throws SQLException {
    server.changeSetting("synchronous_standby_names", names);
  }

  private static FutureTask<?> cancelReplicationWait(Database database, Callable<?> call)
      throws Exception {
    FutureTask<?> result = startCall(call);
    signalWaitingBackend(database, "pg_cancel_backend");
    return result;
  }

  private static void signalWaitingBackend(Database database, String function) throws Exception {
    String query =
        "SELECT %s(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'".formatted(function);
    Polling.waitUntil(() -> database.queryValues(query), rows -> !rows.isEmpty(), TIMEOUT);
  }

  private static <T> FutureTask<T> startCall(Callable<T> call) {
    FutureTask<T> result = new FutureTask<>(call);
    Thread.ofPlatform().daemon().start(result);
    return result;
  }

  private static void assertUnconfirmed(FutureTask<?> result) {
    assertThatThrownBy(result::get)
        .hasCauseExactlyInstanceOf(IOException.class)
        .hasMessageContaining("no synchronous standby has confirmed");
  }
}
