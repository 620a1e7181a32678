package dev.weir.connectors.postgres;

import static dev.weir.connectors.SinkFixtures.STREAMS;
import static dev.weir.connectors.SinkFixtures.TOTALS;
import static dev.weir.connectors.SinkFixtures.createCommit;
import static dev.weir.connectors.SinkFixtures.createContext;
import static dev.weir.connectors.SinkFixtures.createRows;
import static dev.weir.connectors.SinkFixtures.encodeRows;
import static dev.weir.connectors.SinkFixtures.stageRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.FencingContract;
import dev.weir.connectors.SinkFixtures;
import dev.weir.connectors.SinkFixtures.Row;
import dev.weir.servers.PostgresServer;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** The sink with several connections for upserts. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PostgresWritersTest extends FencingContract {
  private static final int WRITER_COUNT = 4;

  protected PostgresServer server;
  private int schemaCount;
  private PostgresLocation location;

  @BeforeAll
  void startServer() throws IOException {
    server =
        PostgresServer.start(
            Map.of("synchronous_commit", "off", "default_transaction_isolation", "serializable"));
  }

  @AfterAll
  void stopServer() throws IOException {
    server.close();
  }

  int getPort() throws IOException {
    return server.getPort();
  }

  @Override
  protected Sink createSink() throws IOException {
    schemaCount++;
    return createSink(WRITER_COUNT);
  }

  private Sink createSink(int writerCount) throws IOException {
    location =
        PostgresLocation.parseLocation(
            "postgresql://%s@127.0.0.1:%d/postgres?schema=Test%%22;%%3F'%d&writers=%d"
                .formatted(server.getUser(), getPort(), schemaCount, writerCount));
    return new PostgresSink(location, server.getPassword());
  }

  @Override
  protected void assertVisibleRows(long lastCheckpoint) throws SQLException {
    assertThat(querySchema("SELECT text || ' ' || weir_checkpoint FROM $.totals"))
        .hasSize(lastCheckpoint == 0 ? 0 : ROW_COUNT)
        .allMatch((lastCheckpoint + " " + lastCheckpoint)::equals);
    assertThat(querySchema("SELECT 1 FROM $.events")).hasSize(ROW_COUNT * (int) lastCheckpoint);
  }

  @Test
  void staleWriterChangesNoRow() throws Exception {
    try (SinkSession stale = sink.openSession(createContext(1))) {
      Shard shard = new Shard("totals", 0);
      SinkTransaction transaction = stale.beginTransaction(createCommit(1), Map.of(shard, 50L));
      try (SinkSession session = sink.openSession(createContext(2))) {
        publishCheckpoint(session, 1);
        transaction.writeShard(shard, encodeRows(sink, TOTALS, 1, createRows(9, 50)));
      }
    }
    assertPublished(1);
  }

  /** Each abandoned transaction has other rows than the one that takes its number. */
  @Test
  void showsThePublishedRowsOfRandomUpsertsDeletesAndAbandonedTransactions() throws Exception {
    RowFormat<Row> format = SinkFixtures.FORMAT.withDeletes(row -> row.text().isEmpty());
    OutputSchema<Row> stream =
        new OutputSchema<>("items", format, format.findColumns(List.of("id")), true);
    List<OutputSchema<?>> streams = List.of(stream);
    assertThat(sink.prepareStreams(streams, 1)).containsEntry("items", WRITER_COUNT);
    Random random = new Random(1);
    Map<Long, String> expected = new TreeMap<>();
    long checkpoint = 1;
    for (int epoch = 1; epoch <= 10; epoch++) {
      try (SinkSession session =
          sink.openSession(new SinkFixtures.Context("job", epoch, true, streams))) {
        for (; ; checkpoint++) {
          List<Row> rows =
              random
                  .longs(12, 0, 20)
                  .mapToObj(id -> new Row(id, random.nextInt(4) == 0 ? "" : "" + random.nextInt()))
                  .toList();
          Map<Shard, List<Row>> rowsByShard =
              rows.stream()
                  .collect(
                      Collectors.groupingBy(
                          row -> new Shard("items", (int) row.id() % WRITER_COUNT)));
          SinkTransaction transaction =
              session.beginTransaction(
                  createCommit(checkpoint),
                  rowsByShard.keySet().stream()
                      .collect(
                          Collectors.toMap(
                              shard -> shard, shard -> (long) rowsByShard.get(shard).size())));
          for (Map.Entry<Shard, List<Row>> shard : rowsByShard.entrySet())
            transaction.writeShard(
                shard.getKey(), encodeRows(sink, stream, checkpoint, shard.getValue()));
          assertItems(expected);
          if (random.nextInt(3) == 0) break;
          transaction.commitTransaction();
          rows.forEach(
              row ->
                  expected.compute(row.id(), (_, _) -> row.text().isEmpty() ? null : row.text()));
          assertItems(expected);
          assertThat(querySchema("SELECT 1 FROM $.weir_rows_items")).hasSize(expected.size());
        }
      }
    }
  }

  @Test
  void refusesTheOtherLayout() throws Exception {
    assertThatThrownBy(() -> createSink(1).prepareStreams(STREAMS, 1))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("writers must be 2 or more");
    schemaCount++;
    sink = createSink(1);
    sink.prepareStreams(STREAMS, 1);
    try (SinkSession session = sink.openSession(createContext(1))) {
      for (long checkpoint = 1; checkpoint <= 20; checkpoint++)
        publishCheckpoint(session, checkpoint);
      stageRows(sink, session, 21, createRows(21, ROW_COUNT));
    }
    assertPublished(20);
    assertThatThrownBy(() -> createSink(2).prepareStreams(STREAMS, 1))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("writers must be 1");
  }

  private void assertItems(Map<Long, String> expected) throws SQLException {
    assertThat(querySchema("SELECT id || '=' || text FROM $.items ORDER BY id"))
        .isEqualTo(expected.entrySet().stream().map(Object::toString).toList());
  }

  private List<String> querySchema(String sql) throws SQLException {
    try (Database database = Database.openConnection(location, server.getPassword())) {
      return database.queryValues(sql.replace("$", Identifiers.quoteName(location.schema())));
    }
  }
}
