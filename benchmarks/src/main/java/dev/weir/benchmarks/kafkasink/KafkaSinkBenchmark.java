package dev.weir.benchmarks.kafkasink;

import com.sun.management.OperatingSystemMXBean;
import dev.weir.api.JobArguments;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.kafka.sink.KafkaSink;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Encodes and publishes billing-like rows, and prints the cost of each step. It then counts the
 * rows with a stock consumer.
 *
 * <p>Arguments: an unused {@code kafka://} output, the writer, the rows in a checkpoint, the
 * uncompressed chunk size in bytes, and the number of checkpoints.
 */
public final class KafkaSinkBenchmark {
  private record Row(
      long meterId, String period, long imported, long peak, long exported, long count) {}

  private static final int SHARD_COUNT = 8;
  private static final int SMALL_COMMIT_COUNT = 100;
  private static final int SESSION_COUNT = 20;
  private static final RowFormat<Row> FORMAT =
      new RowFormat<Row>()
          .withLong("meter_id", Row::meterId)
          .withString("period", Row::period)
          .withLong("import_milliwh", Row::imported)
          .withLong("peak_import_milliwh", Row::peak)
          .withLong("export_milliwh", Row::exported)
          .withLong("reading_count", Row::count);
  private static final OutputSchema<Row> STREAM =
      new OutputSchema<>(
          "billing", FORMAT, FORMAT.findColumns(List.of("meter_id", "period")), true);
  private static final List<Shard> SHARDS =
      IntStream.range(0, SHARD_COUNT).mapToObj(index -> new Shard(STREAM.name(), index)).toList();
  private static final OperatingSystemMXBean OPERATING_SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private record Context(String getJobId, long getEpoch, List<OutputSchema<?>> getStreams)
      implements SessionContext {
    @Override
    public void checkEpoch() {}
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final SessionContext context = new Context("benchmark", 1, List.of(STREAM));
  private final Sink sink;
  private final int chunkBytes;
  private long checkpoint;
  private long totalRowCount;
  private int shardRowCount;

  private KafkaSinkBenchmark(Sink sink, int chunkBytes) {
    this.sink = sink;
    this.chunkBytes = chunkBytes;
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 5) {
      throw new IllegalArgumentException(
          "Expected OUTPUT WRITER ROW_COUNT CHUNK_BYTES CHECKPOINT_COUNT");
    }
    KafkaLocation location = KafkaLocation.parseLocation(arguments[0]);
    Sink sink =
        new KafkaSink(
            location,
            KafkaClientConfig.EMPTY,
            new JobArguments(Map.of("kafka-writer", arguments[1])));
    KafkaSinkBenchmark benchmark = new KafkaSinkBenchmark(sink, Integer.parseInt(arguments[3]));
    benchmark.measureLatencies();
    benchmark.measureThroughput(Integer.parseInt(arguments[2]), Integer.parseInt(arguments[4]));
    benchmark.checkRowCount(location);
  }

  private void measureLatencies() throws Exception {
    printDurations("prepare topics", 1, () -> sink.prepareStreams(List.of(STREAM), SHARD_COUNT));
    try (SinkSession session = sink.openSession(context)) {
      printDurations(
          "small commit",
          SMALL_COMMIT_COUNT,
          () -> publishChunks(session, encodeRows(SHARD_COUNT * 10)));
    }
    printDurations(
        "open and close session",
        SESSION_COUNT,
        () -> {
          try (SinkSession session = sink.openSession(context)) {
            return session.getLastCommit().orElseThrow();
          }
        });
  }

  private void measureThroughput(int rowCount, int checkpointCount) throws Exception {
    try (SinkSession session = sink.openSession(context)) {
      for (int index = 0; index < checkpointCount; index++) {
        long startCpuNanos = OPERATING_SYSTEM.getProcessCpuTime();
        List<ArrayDeque<byte[]>> chunks = encodeRows(rowCount);
        long encodedCpuNanos = OPERATING_SYSTEM.getProcessCpuTime();
        double byteCount =
            chunks.stream().flatMap(Collection::stream).mapToLong(chunk -> chunk.length).sum();
        long startNanos = System.nanoTime();
        publishChunks(session, chunks);
        System.out.printf(
            "encode %d CPU ns/row, %.1f bytes/row; publish %d CPU ns/row, %d ms%n",
            (encodedCpuNanos - startCpuNanos) / rowCount,
            byteCount / rowCount,
            (OPERATING_SYSTEM.getProcessCpuTime() - encodedCpuNanos) / rowCount,
            (System.nanoTime() - startNanos) / 1_000_000);
      }
    }
  }

  private List<ArrayDeque<byte[]>> encodeRows(int rowCount) {
    checkpoint++;
    shardRowCount = rowCount / SHARD_COUNT;
    return SHARDS.stream().map(_ -> encodeShard(shardRowCount)).toList();
  }

  private ArrayDeque<byte[]> encodeShard(int rowCount) {
    ArrayDeque<byte[]> chunks = new ArrayDeque<>();
    ChunkEncoder<Row> encoder = sink.createEncoder(STREAM, checkpoint);
    for (int index = 0; index < rowCount; index++) {
      long bits = random.nextLong();
      long imported = bits >>> 38;
      long exported = (bits & 7) == 0 ? (bits >>> 3) & 0xfffff : 0;
      encoder.appendRow(
          new Row(
              1 + random.nextInt(3_000_000),
              "2027-01",
              imported,
              imported / 7,
              exported,
              40_000 + ((bits >>> 30) & 7)));
      if (encoder.getBufferedByteCount() >= chunkBytes || index == rowCount - 1)
        chunks.add(encoder.finishChunk());
    }
    totalRowCount += rowCount;
    return chunks;
  }

  private CommitRecord publishChunks(SinkSession session, List<ArrayDeque<byte[]>> chunks)
      throws Exception {
    CommitRecord commit =
        new CommitRecord(checkpoint, Map.of(), List.of(), context.getJobId(), context.getEpoch());
    SinkTransaction transaction =
        session.beginTransaction(
            commit,
            SHARDS.stream().collect(Collectors.toMap(shard -> shard, _ -> (long) shardRowCount)));
    try (ExecutorService executor = Executors.newFixedThreadPool(transaction.getMaxConcurrency())) {
      List<Future<?>> writes = new ArrayList<>();
      for (Shard shard : SHARDS) {
        writes.add(
            executor.submit(
                () -> {
                  transaction.writeShard(shard, chunks.get(shard.index())::poll);
                  return shard;
                }));
      }
      for (Future<?> write : writes) write.get();
    }
    transaction.commitTransaction();
    return commit;
  }

  private void checkRowCount(KafkaLocation location) throws IOException {
    List<TopicPartition> partitions =
        SHARDS.stream()
            .map(shard -> new TopicPartition(location.name() + "." + shard.stream(), shard.index()))
            .toList();
    long rowCount = 0;
    try (var consumer =
        KafkaClientConfig.EMPTY.createClient(
            location,
            properties ->
                new KafkaConsumer<>(
                    properties, new StringDeserializer(), new StringDeserializer()))) {
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
      while (endOffsets.entrySet().stream()
          .anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
        rowCount += consumer.poll(Duration.ofMillis(100)).count();
      }
    }
    if (rowCount != totalRowCount) {
      throw new IllegalStateException(
          "Read %d rows, expected %d".formatted(rowCount, totalRowCount));
    }
    System.out.printf("read back %d rows%n", rowCount);
  }

  private static void printDurations(String label, int runCount, Callable<?> action)
      throws Exception {
    double[] durationsMillis = new double[runCount];
    for (int index = 0; index < runCount; index++) {
      long startNanos = System.nanoTime();
      action.call();
      durationsMillis[index] = (System.nanoTime() - startNanos) / 1e6;
    }
    Arrays.sort(durationsMillis);
    System.out.printf(
        "%s: median %.1f ms, maximum %.1f ms%n",
        label, durationsMillis[runCount / 2], durationsMillis[runCount - 1]);
  }
}
