package dev.weir.connectors.postgres;

import static dev.weir.connectors.SinkFixtures.EVENTS;
import static dev.weir.connectors.SinkFixtures.EVENTS_SHARD;
import static dev.weir.connectors.SinkFixtures.FORMAT;
import static dev.weir.connectors.SinkFixtures.STREAMS;
import static dev.weir.connectors.SinkFixtures.createCommit;
import static dev.weir.connectors.SinkFixtures.createContext;
import static dev.weir.connectors.SinkFixtures.createRows;
import static dev.weir.connectors.SinkFixtures.encodeRows;
import static dev.weir.connectors.SinkFixtures.stageRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.Erasure;
import dev.weir.api.sink.FencedException;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.FencingContract;
import dev.weir.connectors.SinkFixtures.Context;
import dev.weir.connectors.SinkFixtures.Row;
import dev.weir.servers.PostgresServer;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.copy.CopyIn;

@Timeout(value = 2, unit = TimeUnit.MINUTES)
class PostgresSinkTest extends FencingContract {
  private static PostgresServer server;
  private static int schemaCount;

  private PostgresLocation location;

  /** The server's defaults are unsafe, so the tests depend on the sink's own settings. */
  @BeforeAll
  static void startServer() throws IOException {
    server =
        PostgresServer.start(
            Map.of(
                "synchronous_commit",
                "off",
                "idle_session_timeout",
                "1h",
                "wal_writer_delay",
                "10s",
                "default_transaction_isolation",
                "serializable"));
  }

  @AfterAll
  static void stopServer() throws IOException {
    server.close();
  }

  @Override
  protected Sink createSink() {
    location =
        PostgresLocation.parseLocation(
            "postgresql://%s@127.0.0.1:%d/postgres?schema=Test%%22;%%3F'%d"
                .formatted(server.getUser(), server.getPort(), schemaCount++));
    return new PostgresSink(location, server.getPassword());
  }

  @Override
  protected void assertVisibleRows(long lastCheckpoint) throws SQLException {
    assertThat(readConsistentCheckpoint()).isEqualTo(lastCheckpoint);
  }

  @Test
  void showsReadersWholeCheckpointsOnly() throws Exception {
    try (SinkSession session = sink.openSession(createContext(1));
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      publishCheckpoint(session, 1);
      Future<?> publisher =
          executor.submit(
              () -> {
                for (int checkpoint = 2; checkpoint <= 200; checkpoint++) {
                  publishCheckpoint(session, checkpoint);
                }
                return null;
              });
      while (!publisher.isDone()) assertThat(readConsistentCheckpoint()).isBetween(1L, 200L);
      publisher.get();
    }
    assertPublished(200);
  }

  @Test
  void commitsErasureOfKeyThatJsonbCannotStore() throws Exception {
    List<Erasure> erasures = List.of(new Erasure("sum", "k\0"), new Erasure("sum", "k\ud800"));
    CommitRecord commit =
        new CommitRecord(
            1, Map.of(), Map.of(), List.of(), "job", "id-1", 1, true, null, List.of(), erasures);
    try (SinkSession session = sink.openSession(createContext(1))) {
      session.beginTransaction(commit, Map.of()).commitTransaction();
    }
    assertThat(sink.readLastCommit().orElseThrow().erasures())
        .extracting(Erasure::key)
        .containsExactly("k\\u0000", "k\\ud800");
  }

  @Test
  void fencesSessionThatPausedWithinCopy() throws Exception {
    try (SinkSession staleSession = sink.openSession(createContext(1))) {
      SinkTransaction staleTransaction =
          staleSession.beginTransaction(createCommit(1), Map.of(EVENTS_SHARD, 20_000L));
      ChunkIterator chunks = encodeRows(sink, EVENTS, 1, createRows(9, 20_000));
      ChunkIterator pausingChunks =
          () -> {
            byte[] chunk = chunks.readChunk();
            if (chunk == null) {
              try (SinkSession session = sink.openSession(createContext(2))) {
                publishCheckpoint(session, 1);
              }
            }
            return chunk;
          };
      assertThatThrownBy(() -> staleTransaction.writeShard(EVENTS_SHARD, pausingChunks))
          .isInstanceOf(IOException.class);
    }
    assertPublished(1);
  }

  @Test
  void fencesSessionWhoseBackendWasNotTerminated() throws Exception {
    try (SinkSession staleSession = sink.openSession(createContext(1))) {
      querySchema("UPDATE $.weir_progress SET session_id = 'another session' RETURNING 1");
      assertThatThrownBy(() -> publishCheckpoint(staleSession, 1))
          .isInstanceOf(FencedException.class);
    }
    assertThat(sink.readLastCommit()).isEmpty();
  }

  @Test
  void refusesCommitAfterRestoreUnderOpenSession() throws Exception {
    try (SinkSession session = sink.openSession(createContext(1))) {
      publishCheckpoint(session, 1);
      List<String> tables = List.of("events", "totals", "weir_commits", "weir_progress");
      for (String table : tables)
        executeInSchema("CREATE TABLE $.%s_backup AS TABLE $.%s".formatted(table, table));
      publishCheckpoint(session, 2);
      for (String table : tables) {
        executeInSchema(
            "TRUNCATE $.%s; INSERT INTO $.%s TABLE $.%s_backup".formatted(table, table, table));
      }
      assertThatThrownBy(() -> publishCheckpoint(session, 3))
          .isExactlyInstanceOf(IOException.class)
          .hasMessageContaining("no longer has the previous commit");
    }
    try (SinkSession session = sink.openSession(createContext(1))) {
      assertThat(session.getLastCommit()).contains(createCommit(1));
      publishCheckpoint(session, 2);
    }
    assertPublished(2);
  }

  @Test
  void publishesIfServerQuotesAllIdentifiers() throws Exception {
    executeInSchema("ALTER DATABASE postgres SET quote_all_identifiers = on");
    try (SinkSession session = sink.openSession(createContext(1))) {
      publishCheckpoint(session, 1);
    } finally {
      executeInSchema("ALTER DATABASE postgres RESET quote_all_identifiers");
    }
    assertPublished(1);
  }

  /** Reads the privileges from the manual, so that its list stays sufficient. */
  @Test
  void publishesWithDocumentedTablePrivileges() throws Exception {
    String sentence =
        Files.readString(Path.of("../docs/postgresql.md"))
            .replaceFirst("(?s).*table that another role owns([^.]*).*", "$1");
    List<String> privileges =
        Stream.of("SELECT", "INSERT", "UPDATE").filter(sentence::contains).toList();
    executeInSchema(
        """
        DROP TABLE $.weir_progress, $.weir_commits;
        CREATE ROLE writer LOGIN PASSWORD 'writer';
        GRANT USAGE, CREATE ON SCHEMA $ TO writer;
        GRANT %s ON $.events, $.totals TO writer
        """
            .formatted(String.join(", ", privileges)));
    Sink writerSink =
        new PostgresSink(
            PostgresLocation.parseLocation(
                "postgresql://writer@127.0.0.1:%d/postgres?schema=%s"
                    .formatted(server.getPort(), URLEncoder.encode(location.schema(), UTF_8))),
            "writer");
    writerSink.prepareStreams(STREAMS, 1);
    try (SinkSession session = writerSink.openSession(createContext(1))) {
      publishCheckpoint(session, 1);
      publishCheckpoint(session, 2);
    }
    assertPublished(2);
  }

  /** A deferred trigger delays the commit on the server, and the client disconnects meanwhile. */
  @Test
  void reportsCommitWhoseReplyWasLost() throws Exception {
    executeInSchema(
        """
        CREATE FUNCTION $.delay_commit() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER delay_commit AFTER INSERT ON $.weir_commits
          INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION $.delay_commit()
        """);
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        Database lockHolder = Database.openConnection(location, server.getPassword())) {
      lockHolder.queryValues("SELECT pg_advisory_lock(1)");
      SinkSession session = sink.openSession(createContext(1));
      Future<?> publisher =
          executor.submit(
              () ->
                  assertThatThrownBy(() -> publishCheckpoint(session, 1))
                      .isInstanceOf(IOException.class));
      waitUntilRowExists("SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted");
      session.close();
      publisher.get();
    }
    waitUntilRowExists("SELECT 1 FROM $.weir_commits");
    try (SinkSession session = sink.openSession(createContext(1))) {
      assertThat(session.getLastCommit()).contains(createCommit(1));
      publishCheckpoint(session, 2);
    }
    assertPublished(2);
  }

  @Test
  void keepsExactlyCommittedCheckpointsThroughServerKill() throws Exception {
    try (SinkSession session = sink.openSession(createContext(1))) {
      publishCheckpoint(session, 1);
      SinkTransaction transaction = stageRows(sink, session, 2, createRows(9, 10));
      server.getProcess().kill();
      assertThatThrownBy(transaction::commitTransaction).isInstanceOf(IOException.class);
      assertThatThrownBy(sink::readLastCommit).isInstanceOf(IOException.class);
    } finally {
      server.getProcess().restart();
    }
    try (SinkSession session = sink.openSession(createContext(1))) {
      assertThat(session.getLastCommit()).contains(createCommit(1));
      publishCheckpoint(session, 2);
    }
    assertPublished(2);
  }

  @Test
  void keepsLastUpsertOfEachKeyAcrossBatches() throws Exception {
    List<Row> rows = new ArrayList<>(createRows(1, 150_000));
    rows.addAll(List.of(new Row(0, "second"), new Row(149_999, "second"), new Row(0, "third")));
    try (SinkSession session = sink.openSession(createContext(1))) {
      stageRows(sink, session, 1, rows).commitTransaction();
    }
    assertThat(querySchema("SELECT count(*) FROM $.events")).containsExactly("150003");
    assertThat(querySchema("SELECT count(*) FROM $.totals")).containsExactly("150000");
    assertThat(querySchema("SELECT id || text FROM $.totals WHERE text <> '1' ORDER BY id"))
        .containsExactly("0third", "149999second");
  }

  @Test
  void createsTablesWhileAnotherProcessDoes() throws Exception {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (int round = 0; round < 10; round++) {
        Sink newSink = createSink();
        Callable<Map<String, Integer>> preparation =
            () -> newSink.prepareStreams(List.of(createWideStream(1)), 1);
        for (var result : executor.invokeAll(Collections.nCopies(4, preparation)))
          assertThat(result.get()).containsOnlyKeys("wide");
      }
    }
  }

  @Test
  void upsertsRowWithMostColumns() throws Exception {
    RowFormat<String> format = new RowFormat<>();
    for (int index = 0; index < 1015; index++)
      format = format.withLong("n" + index, String::length);
    publishTexts(
        new OutputSchema<>("wide", format, format.columns().subList(0, 1), true), List.of("ab"));
    assertThat(querySchema("SELECT n1014 FROM $.wide")).containsExactly("2");
  }

  @Test
  void acceptsOnlyStreamsWhoseRowsAlwaysFit() throws Exception {
    assertThatThrownBy(() -> sink.prepareStreams(List.of(createWideStream(339)), 1))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("339 columns of the stream wide");
    publishTexts(createWideStream(338), IntStream.range(0, 300).mapToObj("x"::repeat).toList());
    assertThat(querySchema("SELECT count(DISTINCT text337) FROM $.wide")).containsExactly("300");
  }

  @Test
  void storesTextExactlyAndKeepsKeysDistinct() throws Exception {
    RowFormat<String> format =
        new RowFormat<String>()
            .withString("key\"); --", text -> text)
            .withString("value", text -> text)
            .withDouble("ratio", text -> text.isEmpty() ? Double.NaN : -1.5)
            .withBoolean("is_empty", String::isEmpty);
    OutputSchema<String> stream =
        new OutputSchema<>("Any ? text", format, List.of(format.columns().getFirst()), true);
    int[] codePoints = new Random(1).ints(543, 0x20000, 0x2a000).toArray();
    String longText = new String(codePoints, 0, codePoints.length);
    List<String> rows =
        List.of("", "a", "a ", "a\ufffd", "\\.\n'\t😀", longText + "1", longText + "2");
    publishTexts(stream, rows);
    assertThat(querySchema("SELECT value FROM $.\"Any ? text\""))
        .containsExactlyInAnyOrderElementsOf(rows);
    assertThat(querySchema("SELECT DISTINCT ratio || ' ' || is_empty FROM $.\"Any ? text\""))
        .containsExactlyInAnyOrder("NaN true", "-1.5 false");
  }

  @Test
  void refusesTablesThatDoNotFitStreams() throws Exception {
    executeInSchema("INSERT INTO $.events VALUES (1, 'foreign', 1)");
    assertPreparationHalts("has rows, but its schema has no commit record");
    executeInSchema("TRUNCATE $.events; ALTER TABLE $.totals DROP CONSTRAINT totals_pkey");
    assertPreparationHalts("has the primary key []; expected [id]");
    executeInSchema("ALTER TABLE $.totals ADD PRIMARY KEY (id) DEFERRABLE");
    assertPreparationHalts("has the primary key [id DEFERRABLE]; expected [id]");
    executeInSchema("ALTER TABLE $.events ALTER id TYPE double precision");
    assertPreparationHalts("lacks the column \"id\" bigint");
    for (String name : List.of("weir_commits", "x".repeat(64))) {
      OutputSchema<Row> stream = new OutputSchema<>(name, FORMAT, List.of(), false);
      assertThatThrownBy(() -> sink.prepareStreams(List.of(stream), 1))
          .isInstanceOf(ConfigurationException.class);
    }
  }

  @Test
  void haltsOnWrongPasswordAndReadsPasswordFile(@TempDir Path directory) throws IOException {
    assertThatThrownBy(new PostgresSink(location, "wrong-secret")::readLastCommit)
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("password authentication failed")
        .hasMessageNotContaining("wrong-secret");
    Path passwordFile =
        Files.writeString(directory.resolve("pgpass"), "*:*:*:*:" + server.getPassword());
    System.setProperty("org.postgresql.pgpassfile", passwordFile.toString());
    try {
      assertThat(new PostgresSink(location, null).readLastCommit()).isEmpty();
    } finally {
      System.clearProperty("org.postgresql.pgpassfile");
    }
  }

  @Test
  void refusesUnloggedTable() throws Exception {
    executeInSchema("ALTER TABLE $.events SET UNLOGGED");
    assertPreparationHalts("is unlogged");
    assertThatThrownBy(() -> sink.openSession(createContext(1)))
        .hasMessageContaining("is unlogged");
  }

  @Test
  void disablesServerTimeoutBetweenCheckpoints() throws Exception {
    assertThat(querySchema("SHOW idle_session_timeout")).containsExactly("0");
  }

  /** A trigger blocks the backend, so it stops reading and the socket buffers fill. */
  @Test
  void abortsCopyThatServerDoesNotRead() throws Exception {
    executeInSchema(
        """
        CREATE TABLE $.blocked (value text);
        CREATE FUNCTION $.block_row() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN PERFORM pg_advisory_xact_lock(2); RETURN NULL; END';
        CREATE TRIGGER block_row BEFORE INSERT ON $.blocked FOR EACH ROW EXECUTE FUNCTION $.block_row()
        """);
    try (Database lockHolder = Database.openConnection(location, server.getPassword());
        Database database =
            Database.openConnection(location, server.getPassword(), Duration.ofSeconds(1))) {
      lockHolder.queryValues("SELECT pg_advisory_lock(2)");
      database.executeStatement("SET lock_timeout = 0");
      CopyIn copy =
          database.beginCopy(
              "COPY %s FROM STDIN".formatted(Identifiers.quoteTable(location.schema(), "blocked")));
      byte[] rows = "row\n".repeat(1 << 18).getBytes(UTF_8);
      assertThatThrownBy(
              () -> {
                while (copy.isActive()) database.writeCopyData(copy, rows);
              })
          .isInstanceOfSatisfying(
              SQLException.class, failure -> assertThat(failure.getSQLState()).startsWith("08"));
    }
  }

  private static OutputSchema<String> createWideStream(int textColumnCount) {
    RowFormat<String> format = new RowFormat<>();
    for (int index = 0; index < textColumnCount; index++)
      format = format.withString("text" + index, text -> text);
    return new OutputSchema<>("wide", format, List.of(), false);
  }

  private void publishTexts(OutputSchema<String> stream, List<String> rows) throws IOException {
    sink.prepareStreams(List.of(stream), 1);
    try (SinkSession session = sink.openSession(new Context("job", 1, true, List.of(stream)))) {
      Shard shard = new Shard(stream.name(), 0);
      SinkTransaction transaction =
          session.beginTransaction(createCommit(1), Map.of(shard, (long) rows.size()));
      transaction.writeShard(shard, encodeRows(sink, stream, 1, rows));
      transaction.commitTransaction();
    }
  }

  private void assertPreparationHalts(String expectedMessage) {
    assertThatThrownBy(() -> sink.prepareStreams(STREAMS, 1))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining(expectedMessage);
  }

  /** Returns the last checkpoint, after checking in one snapshot that all tables agree with it. */
  private long readConsistentCheckpoint() throws SQLException {
    List<String> values =
        querySchema(
            """
            SELECT unnest(ARRAY[
              (SELECT max(checkpoint) FROM $.weir_commits), (SELECT count(*) FROM $.weir_commits),
              (SELECT count(*) FROM $.events), (SELECT sum(text::bigint) FROM $.events),
              (SELECT sum(text::bigint) FROM $.totals), (SELECT sum(weir_checkpoint) FROM $.totals)])
            """);
    long checkpoint = Long.parseLong(values.getFirst());
    long rowCount = ROW_COUNT * checkpoint;
    assertThat(values.stream().map(Long::valueOf))
        .containsExactly(
            checkpoint, checkpoint, rowCount, rowCount * (checkpoint + 1) / 2, rowCount, rowCount);
    return checkpoint;
  }

  private void waitUntilRowExists(String sql) throws SQLException, InterruptedException {
    while (querySchema(sql).isEmpty()) Thread.sleep(10);
  }

  /** Runs {@code sql}, in which {@code $} stands for the test's schema. */
  private List<String> querySchema(String sql) throws SQLException {
    try (Database database = Database.openConnection(location, server.getPassword())) {
      return database.queryValues(sql.replace("$", Identifiers.quoteName(location.schema())));
    }
  }

  private void executeInSchema(String sql) throws SQLException {
    try (Database database = Database.openConnection(location, server.getPassword())) {
      database.executeStatement(sql.replace("$", Identifiers.quoteName(location.schema())));
    }
  }
}
