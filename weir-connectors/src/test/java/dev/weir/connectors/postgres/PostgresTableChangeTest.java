package dev.weir.connectors.postgres;

import static dev.weir.connectors.SinkFixtures.FORMAT;
import static dev.weir.connectors.SinkFixtures.STREAMS;
import static dev.weir.connectors.SinkFixtures.createCommit;
import static dev.weir.connectors.SinkFixtures.createContext;
import static dev.weir.connectors.SinkFixtures.createRows;
import static dev.weir.connectors.SinkFixtures.encodeRows;
import static dev.weir.connectors.SinkFixtures.stageRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.SinkFixtures.Context;
import dev.weir.connectors.SinkFixtures.Row;
import dev.weir.servers.Polling;
import dev.weir.servers.PostgresServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables and settings that change while a session is open, or between two versions of a job. */
@Timeout(120)
class PostgresTableChangeTest {
  private static PostgresServer server;
  private static int schemaCount;

  private PostgresLocation location;
  private Sink sink;
  private Database database;

  @BeforeAll
  static void startServer() throws IOException {
    server = PostgresServer.start();
  }

  @AfterAll
  static void stopServer() throws IOException {
    server.close();
  }

  @BeforeEach
  void createTables() throws Exception {
    location =
        PostgresLocation.parseLocation(
            "postgresql://%s@127.0.0.1:%d/postgres?schema=s%d"
                .formatted(server.getUser(), server.getPort(), schemaCount++));
    sink = new PostgresSink(location, server.getPassword());
    sink.prepareStreams(STREAMS, 1);
    database = Database.openConnection(location, server.getPassword());
    database.executeStatement("SET search_path = " + location.schema());
  }

  @AfterEach
  void closeConnection() {
    database.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE events ALTER id TYPE double precision | lacks the column "id" bigint
          ALTER TABLE totals ALTER id TYPE numeric(12, 2) | lacks the column "id" bigint
          ALTER TABLE events SET UNLOGGED | its published rows are lost
          ALTER TABLE weir_commits SET UNLOGGED | is unlogged
          ALTER TABLE totals DROP CONSTRAINT totals_pkey, ADD PRIMARY KEY (id, text) | has the primary key [id, text]
          """)
  void haltsBeforeCommitIntoChangedTable(String statement, String expectedMessage)
      throws Exception {
    try (SinkSession session = sink.openSession(createContext(1))) {
      stageRows(sink, session, 1, createRows(1, 10)).commitTransaction();
      database.executeStatement(statement);
      assertThatThrownBy(() -> stageRows(sink, session, 2, createRows(2, 10)).commitTransaction())
          .isInstanceOf(JobHaltedException.class)
          .hasMessageContaining(expectedMessage);
    }
    assertThat(sink.readLastCommit()).contains(createCommit(1));
    assertThat(database.queryValues("SELECT count(*) FROM events")).containsExactly("10");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BEFORE INSERT ON totals | INSERT INTO $.child VALUES (NEW.*); RETURN NULL
          BEFORE INSERT ON totals | RETURN NULL
          BEFORE INSERT ON totals | NEW.id = NEW.id + 100; RETURN NEW
          BEFORE UPDATE ON totals | RETURN OLD
          BEFORE UPDATE ON totals | NEW.text = OLD.text; RETURN NEW
          AFTER UPDATE ON totals  | DELETE FROM $.totals WHERE id = 7; RETURN NULL
          """)
  void haltsAtUpsertThatTriggerAlters(String event, String body) throws Exception {
    assertUpsertHalts(
        (body.contains("child") ? "CREATE TABLE child () INHERITS (totals);" : "")
            + formatTrigger(event, body),
        "trigger alter_row");
  }

  @Test
  void haltsAtUpsertThatTriggerOfPartitionAlters() throws Exception {
    assertUpsertHalts(
        """
        ALTER TABLE totals RENAME TO part;
        CREATE TABLE totals (LIKE part, PRIMARY KEY (id)) PARTITION BY RANGE (id);
        ALTER TABLE totals ATTACH PARTITION part DEFAULT;
        """
            + formatTrigger("BEFORE UPDATE ON part", "RETURN NULL"),
        "trigger alter_row");
  }

  @Test
  void haltsAtUpsertWhoseKeyIsAlsoInChildTable() throws Exception {
    assertUpsertHalts(
        "CREATE TABLE child () INHERITS (totals); INSERT INTO child VALUES (3, '1', 1)",
        "inheriting table");
  }

  @ParameterizedTest
  @ValueSource(strings = {"NOTHING", "INSERT INTO events VALUES (NEW.*)"})
  void haltsAtUpsertThatRuleReplaces(String action) throws Exception {
    assertUpsertHalts("CREATE RULE divert AS ON INSERT TO totals DO INSTEAD " + action, "rule");
  }

  @Test
  void upsertsThroughTriggerThatKeepsStreamColumns() throws Exception {
    database.executeStatement(
        "ALTER TABLE totals ADD note text; CREATE TABLE child () INHERITS (totals);"
            + formatTrigger(
                "BEFORE INSERT OR UPDATE ON totals", "NEW.note = NEW.text; RETURN NEW"));
    try (SinkSession session = sink.openSession(createContext(1))) {
      stageRows(sink, session, 1, createRows(1, 2)).commitTransaction();
      stageRows(sink, session, 2, List.of(new Row(1, "a"), new Row(1, "b"))).commitTransaction();
    }
    assertThat(database.queryValues("SELECT note FROM totals ORDER BY id"))
        .containsExactly("1", "b");
  }

  private String formatTrigger(String event, String body) {
    return """
        CREATE FUNCTION alter_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN %s; END';
        CREATE TRIGGER alter_row %s FOR EACH ROW EXECUTE FUNCTION alter_row()
        """
        .formatted(body.replace("$", location.schema()), event);
  }

  /** Runs {@code statement} between two checkpoints that have the same keys. */
  private void assertUpsertHalts(String statement, String expectedCause) throws Exception {
    try (SinkSession session = sink.openSession(createContext(1))) {
      stageRows(sink, session, 1, createRows(1, 10)).commitTransaction();
      database.executeStatement(statement);
      assertThatThrownBy(() -> stageRows(sink, session, 2, createRows(2, 10)).commitTransaction())
          .isInstanceOf(JobHaltedException.class)
          .message()
          .containsIgnoringCase(expectedCause);
    }
    assertThat(sink.readLastCommit()).contains(createCommit(1));
    assertThat(database.queryValues("SELECT DISTINCT text FROM totals")).containsExactly("1");
  }

  @Test
  void blocksChangeBetweenCheckAndWrite() throws Exception {
    try (SinkSession session = sink.openSession(createContext(1))) {
      session.beginTransaction(createCommit(1), Map.of(new Shard("events", 0), 1L));
      database.executeStatement("SET lock_timeout = '100ms'");
      assertThatThrownBy(
              () -> database.executeStatement("ALTER TABLE events ALTER id TYPE double precision"))
          .hasMessageContaining("lock timeout");
    }
  }

  /** Attaching a partition does not wait for the transaction's lock on the parent table. */
  @Test
  void haltsOnUnloggedPartitionAttachedDuringTransaction() throws Exception {
    database.executeStatement(
        """
        ALTER TABLE events RENAME TO part; ALTER TABLE part SET UNLOGGED;
        CREATE TABLE events (LIKE part) PARTITION BY RANGE (id)
        """);
    Shard shard = new Shard("events", 0);
    try (SinkSession session = sink.openSession(createContext(1))) {
      SinkTransaction transaction = session.beginTransaction(createCommit(1), Map.of(shard, 10L));
      database.executeStatement("ALTER TABLE events ATTACH PARTITION part DEFAULT");
      OutputSchema<Row> stream = new OutputSchema<>("events", FORMAT, List.of(), false);
      transaction.writeShard(shard, encodeRows(sink, stream, 1, createRows(1, 10)));
      assertThatThrownBy(transaction::commitTransaction).hasMessageContaining("is unlogged");
    }
    assertThat(sink.readLastCommit()).isEmpty();
  }

  @Test
  void publishesWhileUnusedPartitionIsLocked() throws Exception {
    database.executeStatement(
        """
        ALTER TABLE events RENAME TO part;
        CREATE TABLE events (LIKE part) PARTITION BY RANGE (id);
        ALTER TABLE events ATTACH PARTITION part FOR VALUES FROM (0) TO (MAXVALUE);
        CREATE TABLE unused PARTITION OF events FOR VALUES FROM (MINVALUE) TO (0)
        """);
    try (SinkSession session = sink.openSession(createContext(1))) {
      stageRows(sink, session, 1, createRows(1, 10)).commitTransaction();
    }
    database.beginTransaction();
    database.executeStatement("LOCK TABLE unused IN ACCESS EXCLUSIVE MODE");
    sink.prepareStreams(STREAMS, 1);
    try (SinkSession session = sink.openSession(createContext(2))) {
      stageRows(sink, session, 2, createRows(2, 10)).commitTransaction();
    }
    assertThat(database.queryValues("SELECT count(*) FROM events")).containsExactly("20");
  }

  @Test
  void continuesAfterPrimaryKeyIsRebuiltUnderAnotherName() throws Exception {
    try (SinkSession session = sink.openSession(createContext(1))) {
      stageRows(sink, session, 1, createRows(1, 10)).commitTransaction();
      database.executeStatement(
          "ALTER TABLE totals DROP CONSTRAINT totals_pkey, ADD CONSTRAINT rebuilt PRIMARY KEY (id)");
      stageRows(sink, session, 2, createRows(2, 10)).commitTransaction();
    }
    assertThat(database.queryValues("SELECT text || ' ' || count(*) FROM totals GROUP BY text"))
        .containsExactly("2 10");
  }

  @Test
  void keepsSynchronousCommitThroughReload() throws Exception {
    try {
      reloadSynchronousCommit("remote_apply");
      try (Database connection = Database.openConnection(location, server.getPassword())) {
        reloadSynchronousCommit("local");
        assertThat(connection.queryValues("SHOW synchronous_commit"))
            .containsExactly("remote_apply");
      }
    } finally {
      reloadSynchronousCommit("on");
    }
  }

  @Test
  void refusesRequiredColumnThatStreamDoesNotWrite() throws Exception {
    database.executeStatement("ALTER TABLE events ADD note text NOT NULL");
    assertThatThrownBy(() -> sink.prepareStreams(STREAMS, 1))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageEndingWith(
            "ALTER TABLE \"%s\".\"events\" ALTER \"note\" DROP NOT NULL", location.schema());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE events ADD note text",
        "ALTER TABLE events ADD note text NOT NULL DEFAULT 'x'",
        "ALTER TABLE events ADD note bigint GENERATED ALWAYS AS IDENTITY",
        "ALTER TABLE events ADD note bigint NOT NULL GENERATED ALWAYS AS (id + 1) STORED",
        "CREATE DOMAIN label AS text DEFAULT 'x'; ALTER TABLE events ADD note label NOT NULL",
        """
        ALTER TABLE events ADD note text NOT NULL;
        CREATE FUNCTION set_note() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN NEW.note = NEW.text; RETURN NEW; END';
        CREATE TRIGGER set_note BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION set_note()
        """
      })
  void acceptsColumnThatServerFills(String statement) throws Exception {
    database.executeStatement(statement);
    sink.prepareStreams(STREAMS, 1);
    try (SinkSession session = sink.openSession(createContext(1))) {
      stageRows(sink, session, 1, createRows(1, 10)).commitTransaction();
    }
    assertThat(database.queryValues("SELECT count(*) FROM events")).containsExactly("10");
  }

  @Test
  void settlesOpenTransactionBeforeFinalCommit() throws Exception {
    try (SinkSession session = sink.openSession(createContext(1))) {
      stageRows(sink, session, 1, createRows(1, 10)).commitTransaction();
      assertThat(sink.readFinalCommit("another job", STREAMS)).contains(createCommit(1));
      SinkTransaction transaction = stageRows(sink, session, 2, createRows(2, 10));
      assertThat(sink.readFinalCommit("job", STREAMS)).contains(createCommit(1));
      assertThatThrownBy(transaction::commitTransaction).isInstanceOf(IOException.class);
    }
    assertThat(sink.readLastCommit()).contains(createCommit(1));
  }

  @Test
  void refusesAppendsOnlyIntoKeyOfFormerUpserts() throws Exception {
    List<OutputSchema<?>> appends = List.of(new OutputSchema<>("totals", FORMAT, List.of(), false));
    assertThatThrownBy(() -> sink.checkSavedStreams(appends, Map.of("totals", List.of("id"))))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("which the job now writes as appends");
    sink.checkSavedStreams(appends, Map.of("totals", List.of()));
    database.executeStatement("ALTER TABLE totals DROP CONSTRAINT totals_pkey");
    sink.checkSavedStreams(appends, Map.of("totals", List.of("id")));
  }

  @Test
  void upsertsIntoTableNamedExcluded() throws Exception {
    OutputSchema<Row> stream =
        new OutputSchema<>("excluded", FORMAT, FORMAT.columns().subList(0, 1), true);
    Shard shard = new Shard("excluded", 0);
    sink.prepareStreams(List.of(stream), 1);
    try (SinkSession session = sink.openSession(new Context("job", 1, true, List.of(stream)))) {
      for (int checkpoint = 1; checkpoint <= 2; checkpoint++) {
        SinkTransaction transaction =
            session.beginTransaction(createCommit(checkpoint), Map.of(shard, 1L));
        transaction.writeShard(
            shard, encodeRows(sink, stream, checkpoint, createRows(checkpoint, 1)));
        transaction.commitTransaction();
      }
    }
    assertThat(database.queryValues("SELECT text FROM excluded")).containsExactly("2");
  }

  /** The server signals every backend before it starts a new one with the new value. */
  private void reloadSynchronousCommit(String value) throws Exception {
    server.changeSetting("synchronous_commit", value);

    Polling.waitUntil(
        () -> {
          try (Database other = Database.openConnection(location, server.getPassword())) {
            return other.queryValues(
                "SELECT reset_val FROM pg_settings WHERE name = 'synchronous_commit'");
          }
        },
        List.of(value)::equals,
        Duration.ofMinutes(1));
  }
}
