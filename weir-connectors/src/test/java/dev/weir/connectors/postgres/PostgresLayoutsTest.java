package dev.weir.connectors.postgres;

import static dev.weir.connectors.SinkFixtures.createCommit;
import static dev.weir.connectors.SinkFixtures.encodeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.SinkFixtures.Context;
import dev.weir.servers.Polling;
import dev.weir.servers.PostgresServer;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One writer and several give the same rows, or a refusal before any wrong row. */
@Timeout(120)
@ParameterizedClass(name = "writers={0}")
@ValueSource(ints = {1, 4})
class PostgresLayoutsTest {
  /** A negative {@code parent} is a delete. */
  record Node(long id, long parent) {}

  private static final RowFormat<Node> KEY_FORMAT =
      new RowFormat<Node>().withLong("id", Node::id).withDeletes(node -> node.parent() < 0);
  private static final RowFormat<Node> FORMAT = KEY_FORMAT.withLong("parent", Node::parent);
  private static final OutputSchema<Node> NODES =
      OutputSchema.forUpserts("nodes", FORMAT, List.of("id"));
  private static final List<Node> CHAIN =
      List.of(new Node(1, 1), new Node(2, 1), new Node(3, 2), new Node(4, 3));
  private static final List<Node> MOVE_AND_DELETE = List.of(new Node(3, 1), new Node(2, -1));

  private static PostgresServer server;
  private static int schemaCount;

  @Parameter int writerCount;

  private String role;
  private Sink sink;
  private Database database;
  private long checkpoint;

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
    role = "role" + schemaCount++;
    database = Database.openConnection(parseLocation(server.getUser()), server.getPassword());
    database.executeStatement(
        "CREATE ROLE %1$s LOGIN PASSWORD 'p'; CREATE SCHEMA %1$s AUTHORIZATION %1$s; SET search_path = %1$s"
            .formatted(role));
    sink = new PostgresSink(parseLocation(role), "p");
    sink.prepareStreams(List.of(NODES), 1);
  }

  @AfterEach
  void closeConnection() {
    database.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE $ ADD FOREIGN KEY (parent) REFERENCES $ ON DELETE CASCADE DEFERRABLE",
        "ALTER TABLE $ ADD FOREIGN KEY (parent) REFERENCES $ ON DELETE SET NULL DEFERRABLE",
        "ALTER TABLE $ ADD FOREIGN KEY (parent) REFERENCES $ ON DELETE RESTRICT DEFERRABLE",
        "ALTER TABLE $ ADD FOREIGN KEY (parent) REFERENCES $",
        """
        CREATE TABLE links (id bigint PRIMARY KEY REFERENCES $ ON DELETE CASCADE);
        INSERT INTO links SELECT id FROM $;
        ALTER TABLE $ ADD FOREIGN KEY (parent) REFERENCES links ON DELETE CASCADE
        """,
        "CREATE UNIQUE INDEX ON $ (parent) WHERE parent > 1",
        "CREATE UNIQUE INDEX ON $ ((id + parent))",
        "ALTER TABLE $ ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY a ON $ FOR SELECT USING (true);"
            + "CREATE POLICY b ON $ FOR INSERT WITH CHECK (true); CREATE POLICY c ON $ FOR UPDATE USING (true)",
        "ALTER TABLE $ ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY a ON $ USING (id <> 2)",
        "ALTER TABLE $ ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY a ON $ USING (true);"
            + "CREATE POLICY b ON $ AS RESTRICTIVE FOR DELETE USING (false)",
        """
        CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER skip_row BEFORE DELETE ON $ FOR EACH ROW EXECUTE FUNCTION skip_row()
        """
      })
  void refusesDefinitionThatActsOnWrites(String statements) throws Exception {
    try (SinkSession session = openSession(NODES)) {
      stageRows(session, NODES, CHAIN).commitTransaction();
      executeOnTable(statements);
      assertThatThrownBy(() -> stageRows(session, NODES, MOVE_AND_DELETE).commitTransaction())
          .isInstanceOf(JobHaltedException.class)
          .hasMessageNotContaining("SQLSTATE");
    }
    executeOnTable("ALTER TABLE $ DISABLE ROW LEVEL SECURITY");
    assertThat(readRows()).containsExactly("1>1", "2>1", "3>2", "4>3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX ON $ (parent); CREATE UNIQUE INDEX ON $ (parent, id)",
        "ALTER TABLE $ ADD number bigint GENERATED ALWAYS AS IDENTITY UNIQUE",
        "ALTER TABLE $ ENABLE ROW LEVEL SECURITY",
        "ALTER TABLE $ ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY a ON $ USING (true);"
            + "CREATE POLICY b ON $ AS RESTRICTIVE TO pg_monitor USING (false)"
      })
  void acceptsHarmlessDefinition(String statements) throws Exception {
    publishRows(NODES, CHAIN);
    executeOnTable(statements);
    publishRows(NODES, MOVE_AND_DELETE);
    assertThat(readRows()).containsExactly("1>1", "3>1", "4>3");
  }

  @Test
  void checksDeferrableConstraintsAtCommit() throws Exception {
    publishRows(NODES, List.of(new Node(1, 2), new Node(2, 3), new Node(3, 1)));
    executeOnTable(
        "ALTER TABLE $ ADD FOREIGN KEY (parent) REFERENCES $ DEFERRABLE, ADD CONSTRAINT one_parent UNIQUE (parent) DEFERRABLE;"
            + "CREATE TABLE other (id bigint CONSTRAINT one_parent CHECK (id > 0));"
            + "CREATE UNIQUE INDEX rebuilt ON $ ((-id));"
            + "UPDATE pg_index SET indisvalid = false WHERE indexrelid = 'rebuilt'::regclass");
    List<Node> changes = List.of(new Node(1, 3), new Node(2, -1));
    if (writerCount > 1) {
      assertThatThrownBy(() -> publishRows(NODES, changes)).hasMessageContaining("writers=1");
      return;
    }
    publishRows(NODES, changes);
    assertThat(readRows()).containsExactly("1>3", "3>1");
    assertThatThrownBy(() -> publishRows(NODES, List.of(new Node(5, 1))))
        .hasMessageContaining("23505");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void refusesRowsOfEarlierJob(int publicationCount) throws Exception {
    for (int index = 0; index < publicationCount; index++) publishRows(NODES, CHAIN);
    database.executeStatement("DROP TABLE weir_progress, weir_commits CASCADE");
    assertThatThrownBy(() -> sink.prepareStreams(List.of(NODES), 1))
        .hasMessageContaining("has rows");

    OutputSchema<Node> other = OutputSchema.forUpserts("other", FORMAT, List.of("id"));
    checkpoint = 0;
    publishRows(other, CHAIN);
    assertThatThrownBy(
            () -> sink.checkSavedStreams(List.of(other, NODES), Map.of("other", List.of("id"))))
        .hasMessageContaining("has rows");
  }

  @Test
  void acceptsOwnUnpublishedFirstCheckpoint() throws Exception {
    try (SinkSession session = openSession(NODES)) {
      stageRows(session, NODES, CHAIN);
    }
    checkpoint = 0;
    publishRows(NODES, List.of(new Node(7, 7)));
    assertThat(readRows()).containsExactly("7>7");
  }

  @Test
  void keepsLastValueOfRemovedColumn() throws Exception {
    publishRows(NODES, List.of(new Node(1, 5)));
    publishRows(NODES, List.of(new Node(1, 6)));
    executeOnTable("ALTER TABLE $ ALTER parent DROP NOT NULL");
    OutputSchema<Node> keys = OutputSchema.forUpserts("nodes", KEY_FORMAT, List.of("id"));
    sink.prepareStreams(List.of(keys), 1);
    try (SinkSession session = openSession(keys)) {
      SinkTransaction transaction = stageRows(session, keys, List.of(new Node(1, 0)));
      assertThat(readRows()).containsExactly("1>6");
      transaction.commitTransaction();
    }
    assertThat(readRows()).containsExactly("1>6");
  }

  @Test
  void hidesUnpublishedValueOfFormerKeyColumn() throws Exception {
    publishRows(NODES, List.of(new Node(1, 5)));
    executeOnTable(
        "ALTER TABLE $ DROP CONSTRAINT $_pkey, ADD PRIMARY KEY (parent), ALTER id DROP NOT NULL, ADD weir_old_id bigint");
    OutputSchema<Node> rekeyed = OutputSchema.forUpserts("nodes", FORMAT, List.of("parent"));
    if (writerCount > 1) {
      assertThatThrownBy(() -> sink.prepareStreams(List.of(rekeyed), 1))
          .hasMessageContaining("DROP VIEW");
      database.executeStatement("DROP VIEW nodes");
    }
    sink.prepareStreams(List.of(rekeyed), 1);
    try (SinkSession session = openSession(rekeyed)) {
      SinkTransaction transaction = stageRows(session, rekeyed, List.of(new Node(2, 5)));
      assertThat(readRows()).containsExactly("1>5");
      transaction.commitTransaction();
    }
    assertThat(readRows()).containsExactly("2>5");
  }

  @Test
  void refusesChangeToAppends() {
    RowFormat<Node> format = RowFormat.forRecord(Node.class);
    List<OutputSchema<?>> appends = List.of(new OutputSchema<>("nodes", format, List.of(), false));
    assertThatThrownBy(() -> sink.checkSavedStreams(appends, Map.of("nodes", List.of("id"))))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("Give the stream a new name");
  }

  @Test
  void changesNoRowBeforeFirstTransaction() throws Exception {
    publishRows(NODES, List.of(new Node(1, 5)));
    database.executeStatement("CREATE TABLE backup AS TABLE weir_progress");
    publishRows(NODES, List.of(new Node(1, 6)));
    database.executeStatement(
        "UPDATE weir_progress SET last_commit = backup.last_commit FROM backup");
    openSession(NODES).close();
    assertThat(database.queryValues("SELECT parent FROM " + getTable())).containsExactly("6");
  }

  @Test
  void commitsWhileAlterTableWaits() throws Exception {
    Shard shard = new Shard("nodes", 0);
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        SinkSession session = openSession(NODES);
        Database observer =
            Database.openConnection(parseLocation(server.getUser()), server.getPassword())) {
      SinkTransaction transaction = session.beginTransaction(createCommit(1), Map.of(shard, 4L));
      Future<?> change =
          executor.submit(
              () -> {
                executeOnTable("SET LOCAL lock_timeout = 0; ALTER TABLE $ ADD note text");
                return null;
              });
      Polling.waitUntil(
          () -> observer.queryValues("SELECT 1 FROM pg_locks WHERE NOT granted"),
          rows -> change.isDone() || !rows.isEmpty(),
          Duration.ofMinutes(1));
      transaction.writeShard(shard, encodeRows(sink, NODES, 1, CHAIN));
      transaction.commitTransaction();
      change.get();
    }
    assertThat(readRows()).hasSize(4);
  }

  @Test
  void holdsNoLockThatWritersNeedWhileItWaitsForThem() throws Exception {
    assumeThat(writerCount).isGreaterThan(1);
    try (SinkSession session = openSession(NODES)) {
      SinkTransaction transaction = stageRows(session, NODES, CHAIN);
      assertThat(
              database.queryValues(
                  "SELECT relation::regclass::text FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE usename = ? AND relation IS NOT NULL",
                  role))
          .isEmpty();
      transaction.commitTransaction();
    }
    assertThat(readRows()).hasSize(4);
  }

  @Test
  void checksUpsertsAfterDeferrableTrigger() throws Exception {
    assumeThat(writerCount).isEqualTo(1);
    database.executeStatement(
        """
        ALTER TABLE nodes ADD FOREIGN KEY (parent) REFERENCES nodes DEFERRABLE;
        CREATE FUNCTION remove_row() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT
          AS 'BEGIN DELETE FROM nodes WHERE id = 4; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER "Removal" AFTER INSERT ON nodes DEFERRABLE FOR EACH ROW EXECUTE FUNCTION remove_row()
        """);
    assertThatThrownBy(() -> publishRows(NODES, CHAIN))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("did not apply an upsert");
  }

  @Test
  void endsAllConnectionsOfPreviousSession() throws Exception {
    try (SinkSession paused = openSession(NODES)) {
      stageRows(paused, NODES, CHAIN).commitTransaction();
      try (SinkSession _ = openSession(NODES)) {
        waitUntilConnectionCount(1);
      }
    }
  }

  /** No shard ends before another thread has been refused a connection. */
  @Test
  void publishesWithFewerConnectionsThanWriters() throws Exception {
    assumeThat(writerCount).isGreaterThan(1);
    waitUntilConnectionCount(0);
    database.executeStatement("ALTER ROLE %s CONNECTION LIMIT 3".formatted(role));
    Map<Shard, Long> rowCounts = new HashMap<>();
    IntStream.range(0, 4).forEach(index -> rowCounts.put(new Shard("nodes", index), 1L));
    List<Thread> threads = new CopyOnWriteArrayList<>();
    CountDownLatch start = new CountDownLatch(1);
    try (ExecutorService executor = Executors.newCachedThreadPool();
        SinkSession session = openSession(NODES)) {
      SinkTransaction transaction = session.beginTransaction(createCommit(1), rowCounts);
      List<Future<?>> writes = new ArrayList<>();
      for (Shard shard : rowCounts.keySet()) {
        ChunkIterator chunks = encodeRows(sink, NODES, 1, List.of(CHAIN.get(shard.index())));
        writes.add(
            executor.submit(
                () -> {
                  threads.add(Thread.currentThread());
                  transaction.writeShard(
                      shard,
                      () -> {
                        try {
                          start.await();
                        } catch (InterruptedException exception) {
                          throw new IOException(exception);
                        }
                        return chunks.readChunk();
                      });
                  return null;
                }));
      }
      try {
        Polling.waitUntil(
            () ->
                threads.stream()
                    .filter(thread -> thread.getState() == Thread.State.WAITING)
                    .count(),
            count -> count == 4 || writes.stream().anyMatch(Future::isDone),
            Duration.ofMinutes(1));
      } finally {
        start.countDown();
      }
      for (Future<?> write : writes) write.get();
      transaction.commitTransaction();
      waitUntilConnectionCount(2);
    }
    assertThat(readRows()).hasSize(4);
  }

  private void waitUntilConnectionCount(int count) throws Exception {
    Polling.waitUntil(
        () -> database.queryValues("SELECT 1 FROM pg_stat_activity WHERE usename = ?", role),
        rows -> rows.size() == count,
        Duration.ofMinutes(1));
  }

  private PostgresLocation parseLocation(String user) {
    return PostgresLocation.parseLocation(
        "postgresql://%s@127.0.0.1:%d/postgres?schema=%s&writers=%d"
            .formatted(user, server.getPort(), role, writerCount));
  }

  private String getTable() {
    return writerCount == 1 ? "nodes" : "weir_rows_nodes";
  }

  /** Runs {@code statements}, in which {@code $} stands for the table that has the rows. */
  private void executeOnTable(String statements) throws SQLException {
    database.executeStatement(statements.replace("$", getTable()));
  }

  private List<String> readRows() throws SQLException {
    return database.queryValues("SELECT id || '>' || parent FROM nodes ORDER BY id");
  }

  private SinkSession openSession(OutputSchema<Node> stream) throws IOException {
    return sink.openSession(new Context("job", 1, true, List.of(stream)));
  }

  private void publishRows(OutputSchema<Node> stream, List<Node> rows) throws IOException {
    sink.prepareStreams(List.of(stream), 1);
    try (SinkSession session = openSession(stream)) {
      stageRows(session, stream, rows).commitTransaction();
    }
  }

  private SinkTransaction stageRows(SinkSession session, OutputSchema<Node> stream, List<Node> rows)
      throws IOException {
    Shard shard = new Shard(stream.name(), 0);
    SinkTransaction transaction =
        session.beginTransaction(createCommit(++checkpoint), Map.of(shard, (long) rows.size()));
    transaction.writeShard(shard, encodeRows(sink, stream, checkpoint, rows));
    return transaction;
  }
}
