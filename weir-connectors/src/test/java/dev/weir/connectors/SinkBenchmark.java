package dev.weir.connectors;

import dev.weir.api.Connectors;
import dev.weir.api.JobArguments;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.servers.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Publishes billing rows in random key order through one shard, and prints the rates. The argument
 * is an empty output directory, or {@code postgresql} for a server that it starts.
 */
public final class SinkBenchmark {
  private static final int ROW_COUNT = 1_000_000;
  private static final int CHECKPOINT_COUNT = 5;

  private record Bill(long meterId, long importMilliwh, long exportMilliwh, long readingCount) {}

  private static final RowFormat<Bill> FORMAT =
      new RowFormat<Bill>()
          .withLong("meter_id", Bill::meterId)
          .withString("period", _ -> "2027-01")
          .withLong("import_milliwh", Bill::importMilliwh)
          .withLong("peak_import_milliwh", bill -> bill.importMilliwh() / 7)
          .withLong("export_milliwh", Bill::exportMilliwh)
          .withLong("reading_count", Bill::readingCount);

  private SinkBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    if (!arguments[0].equals("postgresql")) {
      measureSink(arguments[0]);
      return;
    }
    Path passwordFile = Files.createTempFile("pgpass", "");
    try (PostgresServer server =
        PostgresServer.start(Map.of("shared_buffers", "2GB", "max_wal_size", "4GB"))) {
      Files.writeString(passwordFile, "*:*:*:*:" + server.getPassword());
      System.setProperty("org.postgresql.pgpassfile", passwordFile.toString());
      measureSink(
          "postgresql://%s@127.0.0.1:%d/postgres".formatted(server.getUser(), server.getPort()));
    } finally {
      Files.delete(passwordFile);
    }
  }

  private static void measureSink(String location) throws IOException {
    Sink sink = Connectors.createSink(new JobArguments(Map.of("output", location)), "output");
    OutputSchema<Bill> appends = new OutputSchema<>("appends", FORMAT, List.of(), false);
    OutputSchema<Bill> upserts =
        new OutputSchema<>(
            "upserts", FORMAT, FORMAT.findColumns(List.of("meter_id", "period")), true);
    List<OutputSchema<?>> streams = List.of(appends, upserts);
    sink.prepareStreams(streams, 1);
    long checkpoint = 0;
    try (SinkSession session =
        sink.openSession(new SinkFixtures.Context("job", 1, true, streams))) {
      for (OutputSchema<Bill> stream : List.of(appends, upserts)) {
        for (int index = 0; index < CHECKPOINT_COUNT; index++) {
          measureCheckpoint(sink, session, stream, ++checkpoint);
        }
      }
    }
  }

  private static void measureCheckpoint(
      Sink sink, SinkSession session, OutputSchema<Bill> stream, long checkpoint)
      throws IOException {
    List<Bill> rows = generateRows(new Random(checkpoint));
    long startNanos = System.nanoTime();
    ChunkIterator chunks = SinkFixtures.encodeRows(sink, stream, checkpoint, rows);
    long encodedNanos = System.nanoTime();
    long[] stagedByteCount = {0};
    Shard shard = new Shard(stream.name(), 0);
    SinkTransaction transaction =
        session.beginTransaction(
            SinkFixtures.createCommit(checkpoint), Map.of(shard, (long) rows.size()));
    transaction.writeShard(
        shard,
        () -> {
          byte[] chunk = chunks.readChunk();
          if (chunk != null) stagedByteCount[0] += chunk.length;
          return chunk;
        });
    transaction.commitTransaction();
    System.out.printf(
        "%s: encode %d ns/row, staged %d bytes/row, publish %.0f rows/s%n",
        stream.name(),
        (encodedNanos - startNanos) / ROW_COUNT,
        stagedByteCount[0] / ROW_COUNT,
        ROW_COUNT * 1e9 / (System.nanoTime() - encodedNanos));
  }

  private static List<Bill> generateRows(Random random) {
    List<Long> meterIds = new ArrayList<>();
    for (long meterId = 1; meterId <= ROW_COUNT; meterId++) meterIds.add(meterId);
    Collections.shuffle(meterIds, random);
    return meterIds.stream()
        .map(
            meterId ->
                new Bill(
                    meterId,
                    random.nextLong(300_000_000),
                    random.nextInt(5) == 0 ? random.nextLong(50_000_000) : 0,
                    80_000 + random.nextInt(100)))
        .toList();
  }
}
