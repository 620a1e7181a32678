package dev.weir.connectors.postgres;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.SinkFixtures;
import dev.weir.connectors.chunk.CompressedChunkEncoder;
import dev.weir.servers.PostgresServer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * Upserts all of some bills in each round, in turn through one connection, through several, and
 * with a plain parallel load and merge that is not atomic. Arguments: the row count and the
 * writers.
 */
public final class PostgresBenchmark {
  private static final int ROUND_COUNT = 6;

  private record Bill(
      long meterId,
      String period,
      long importMilliwh,
      long peakImportMilliwh,
      long exportMilliwh,
      long readingCount) {}

  private static final RowFormat<Bill> FORMAT = RowFormat.forRecord(Bill.class);
  private static final OutputSchema<Bill> STREAM =
      new OutputSchema<>(
          "billing", FORMAT, FORMAT.findColumns(List.of("meter_id", "period")), true);

  private PostgresBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    int rowCount = Integer.parseInt(arguments[0]);
    int writerCount = Integer.parseInt(arguments[1]);
    var context = new SinkFixtures.Context("job", 1, true, List.of(STREAM));
    try (PostgresServer server =
        PostgresServer.start(
            Map.of("shared_buffers", "8GB", "max_wal_size", "8GB", "wal_buffers", "256MB"))) {
      PostgresSink sink = createSink(server, "plain", 1);
      try (SinkSession single = createSink(server, "single", 1).openSession(context);
          SinkSession parallel = createSink(server, "parallel", writerCount).openSession(context)) {
        for (int round = 1; round <= ROUND_COUNT; round++) {
          List<Bill> rows = generateRows(rowCount, round);
          long singleNanos = publishRows(single, encodeShards(sink, round, rows, 1), round);
          long parallelNanos =
              publishRows(parallel, encodeShards(sink, round, rows, writerCount), round);
          List<ChunkIterator> shards = encodeShards(sink, round, rows, writerCount);
          long startNanos = System.nanoTime();
          runTasks(
              shards.stream()
                  .<Callable<Boolean>>map(chunks -> () -> mergePlainly(server, chunks))
                  .toList());
          System.out.printf(
              "%s keys, rows/s: 1 writer %.0f, %d writers %.0f, plain %.0f%n",
              round == 1 ? "new" : "existing",
              rowCount * 1e9 / singleNanos,
              writerCount,
              rowCount * 1e9 / parallelNanos,
              rowCount * 1e9 / (System.nanoTime() - startNanos));
        }
      }
    }
  }

  private static PostgresSink createSink(PostgresServer server, String schema, int writerCount)
      throws Exception {
    String location =
        "postgresql://%s@127.0.0.1:%d/postgres?schema=%s&writers=%d"
            .formatted(server.getUser(), server.getPort(), schema, writerCount);
    PostgresSink sink =
        new PostgresSink(PostgresLocation.parseLocation(location), server.getPassword());
    sink.prepareStreams(List.of(STREAM), 1);
    return sink;
  }

  private static long publishRows(SinkSession session, List<ChunkIterator> shards, long checkpoint)
      throws Exception {
    long startNanos = System.nanoTime();
    Map<Shard, Long> rowCounts = new HashMap<>();
    for (int index = 0; index < shards.size(); index++)
      rowCounts.put(new Shard(STREAM.name(), index), 1L);
    SinkTransaction transaction =
        session.beginTransaction(SinkFixtures.createCommit(checkpoint), rowCounts);
    runTasks(
        rowCounts.keySet().stream()
            .<Callable<Boolean>>map(
                shard ->
                    () -> {
                      transaction.writeShard(shard, shards.get(shard.index()));
                      return true;
                    })
            .toList());
    transaction.commitTransaction();
    return System.nanoTime() - startNanos;
  }

  private static boolean mergePlainly(PostgresServer server, ChunkIterator chunks)
      throws Exception {
    try (Connection connection =
            DriverManager.getConnection(
                server.getJdbcUrl(), server.getUser(), server.getPassword());
        Statement statement = connection.createStatement()) {
      statement.execute(
          "SET work_mem = '256MB'; CREATE TEMPORARY TABLE batch (LIKE plain.billing)");
      CopyIn copy =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn("COPY batch FROM STDIN (FORMAT binary)");
      copy.writeToCopy(CopyRowEncoder.COPY_HEADER, 0, CopyRowEncoder.COPY_HEADER.length);
      for (byte[] chunk = chunks.readChunk(); chunk != null; chunk = chunks.readChunk()) {
        byte[] tuples =
            CompressedChunkEncoder.decompressChunk(
                CompressedChunkEncoder.Content.POSTGRES_COPY, chunk);
        copy.writeToCopy(tuples, 0, tuples.length);
      }
      copy.endCopy();
      return statement.execute(
          """
          INSERT INTO plain.billing SELECT * FROM batch ORDER BY meter_id, period ON CONFLICT (meter_id, period) DO UPDATE
          SET (import_milliwh, peak_import_milliwh, export_milliwh, reading_count, weir_checkpoint) = (EXCLUDED.import_milliwh,
            EXCLUDED.peak_import_milliwh, EXCLUDED.export_milliwh, EXCLUDED.reading_count, EXCLUDED.weir_checkpoint)
          """);
    }
  }

  private static void runTasks(List<Callable<Boolean>> tasks) throws Exception {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Boolean> result : executor.invokeAll(tasks)) result.get();
    }
  }

  private static List<ChunkIterator> encodeShards(
      PostgresSink sink, long checkpoint, List<Bill> rows, int shardCount) {
    return LongStream.range(0, shardCount)
        .mapToObj(
            shard ->
                SinkFixtures.encodeRows(
                    sink,
                    STREAM,
                    checkpoint,
                    rows.stream()
                        .filter(
                            bill ->
                                Long.remainderUnsigned(
                                        (bill.meterId() * 0x9E3779B97F4A7C15L) >>> 32, shardCount)
                                    == shard)
                        .toList()))
        .toList();
  }

  private static List<Bill> generateRows(int rowCount, int round) {
    Random random = new Random(round);
    List<Bill> rows = new ArrayList<>();
    for (long meterId = 1; meterId <= rowCount; meterId++) {
      long energy = random.nextLong(300_000_000);
      rows.add(new Bill(meterId, "2027-01", energy, energy / 7, 0, 80_000L + round));
    }
    Collections.shuffle(rows, random);
    return rows;
  }
}
