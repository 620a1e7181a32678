package dev.weir.benchmarks.iceberg;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.management.OperatingSystemMXBean;
import dev.weir.api.Connectors;
import dev.weir.api.JobArguments;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.parquet.ParquetColumn;
import dev.weir.connectors.parquet.ParquetRowWriter;
import dev.weir.meter.UsageRow;
import dev.weir.servers.MinioServer;
import dev.weir.servers.PostgresServer;
import dev.weir.tools.io.IcebergOutput;
import dev.weir.tools.io.OutputReader;
import dev.weir.tools.io.ParallelTasks;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Publishes usage rows through a JDBC catalog to MinIO, and alternately writes the same rows from
 * arrays to local Parquet files, which is the floor. It then reads the table back.
 */
@Command(name = "iceberg", mixinStandardHelpOptions = true)
public final class IcebergBenchmark implements Callable<Integer> {
  private static final int SHARD_COUNT = 4;
  private static final int THREAD_COUNT = 4;
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int WARM_UP_COUNT = 3;
  private static final long WINDOW_MILLIS = 900_000;
  private static final long START_MILLIS = 1_799_020_800_000L;

  private static final OutputSchema<ColumnValues> STREAM =
      ColumnValues.convertSchema(
          new OutputSchema<>("usage", UsageRow.FORMAT, List.of(), false),
          UsageRow.FORMAT.columns());

  @Option(names = "--rows", description = "The rows of each commit. Default: 1000000.")
  private int rowCount = 1_000_000;

  @Option(names = "--commits", description = "The measured commits. Default: 5.")
  private int commitCount = 5;

  private final Map<String, List<Double>> samples = new LinkedHashMap<>();

  @FunctionalInterface
  private interface ShardAction {
    void processShard(int shard) throws IOException;
  }

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new IcebergBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    Path directory = Files.createTempDirectory("weir-iceberg-");
    try (MinioServer minio = MinioServer.start(directory);
        PostgresServer postgres = PostgresServer.start()) {
      String location = createLocation(directory, minio, postgres);
      Sink sink = Connectors.createSink(new JobArguments(Map.of("output", location)), "output");
      sink.prepareStreams(List.of(STREAM), SHARD_COUNT);
      long expectedSum = 0;
      try (SinkSession session = sink.openSession(new Context())) {
        for (int checkpoint = 1; checkpoint <= WARM_UP_COUNT + commitCount; checkpoint++) {
          if (checkpoint == WARM_UP_COUNT + 1) samples.clear();
          int[] energies = new SplittableRandom(checkpoint).ints(rowCount, 0, 2_000_000).toArray();
          expectedSum += IntStream.of(energies).asLongStream().sum();
          writePlainFiles(directory, checkpoint, energies);
          publishRows(sink, session, checkpoint, energies);
        }
      }
      checkOutput(location, expectedSum);
    } finally {
      PathUtils.deleteDirectory(directory);
    }
    Map<String, Object> result = new LinkedHashMap<>(Map.of("rows_per_commit", rowCount));
    samples.forEach((name, values) -> result.put(name, summarizeSamples(values)));
    System.out.println(new ObjectMapper().writeValueAsString(result));
    return 0;
  }

  private static String createLocation(Path directory, MinioServer minio, PostgresServer postgres)
      throws IOException {
    Map<String, String> environment = minio.getClientEnvironment();
    Path config =
        Files.write(
            directory.resolve("catalog.properties"),
            List.of(
                "jdbc.password=" + postgres.getPassword(),
                "s3.endpoint=" + minio.getEndpoint(),
                "s3.access-key-id=" + environment.get("AWS_ACCESS_KEY_ID"),
                "s3.secret-access-key=" + environment.get("AWS_SECRET_ACCESS_KEY")));
    return "iceberg://meters?catalog=postgresql://%s@127.0.0.1:%d/postgres&warehouse=s3://%s&partition=usage.window_start&config=%s"
        .formatted(postgres.getUser(), postgres.getPort(), MinioServer.BUCKET, config);
  }

  private void writePlainFiles(Path directory, int checkpoint, int[] energies) throws IOException {
    LongAdder byteCount = new LongAdder();
    measureShards(
        "floor",
        shard -> {
          try (OutputStream file = Files.newOutputStream(directory.resolve(shard + ".parquet"))) {
            ParquetRowWriter writer = new ParquetRowWriter(file, ParquetColumn.listColumns(STREAM));
            ColumnValues row = new ColumnValues(STREAM.format().columns().size());
            for (int meter = shard; meter < rowCount; meter += SHARD_COUNT)
              writer.writeRow(fillRow(row, checkpoint, meter, energies));
            writer.finishFile();
            byteCount.add(writer.getByteCount());
          }
        });
    addSample("floor_bytes_per_1000_rows", 1000.0 * byteCount.sum() / rowCount);
  }

  private void publishRows(Sink sink, SinkSession session, int checkpoint, int[] energies)
      throws IOException {
    List<Deque<byte[]>> chunks = new ArrayList<>();
    Map<Shard, Long> rowCounts = new HashMap<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      chunks.add(new ArrayDeque<>());
      rowCounts.put(new Shard("usage", shard), (long) Math.ceilDiv(rowCount - shard, SHARD_COUNT));
    }
    measureShards(
        "encode",
        shard -> {
          ChunkEncoder<ColumnValues> encoder = sink.createEncoder(STREAM, checkpoint);
          ColumnValues row = new ColumnValues(STREAM.format().columns().size());
          for (int meter = shard; meter < rowCount; meter += SHARD_COUNT) {
            encoder.appendRow(fillRow(row, checkpoint, meter, energies));
            if (encoder.getBufferedByteCount() >= CHUNK_BYTES || meter + SHARD_COUNT >= rowCount)
              chunks.get(shard).add(encoder.finishChunk());
          }
        });
    long beginNanos = System.nanoTime();
    SinkTransaction transaction =
        session.beginTransaction(
            new CommitRecord(checkpoint, Map.of(), List.of(), "job", 1), rowCounts);
    addSample("begin_ms", (System.nanoTime() - beginNanos) / 1e6);
    measureShards(
        "write",
        shard -> transaction.writeShard(new Shard("usage", shard), chunks.get(shard)::poll));
    long commitNanos = System.nanoTime();
    transaction.commitTransaction();
    addSample("commit_ms", (System.nanoTime() - commitNanos) / 1e6);
  }

  /** One row in a thousand revises a window of the previous 30 days. */
  private static ColumnValues fillRow(ColumnValues row, int checkpoint, int meter, int[] energies) {
    int energy = energies[meter];
    boolean isRevision = energy % 1000 == 0;
    row.numbers[0] = meter;
    row.numbers[1] =
        START_MILLIS + (isRevision ? -(energy / 1000 * 7 % 2880) : checkpoint) * WINDOW_MILLIS;
    row.numbers[2] = isRevision ? 1 : 0;
    row.numbers[3] = energy;
    row.numbers[4] = meter % 10 == 0 ? energy / 3 : 0;
    row.numbers[5] = energy % 50 == 1 ? 59 : 60;
    return row;
  }

  private void measureShards(String name, ShardAction action) throws IOException {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long cpuNanos = system.getProcessCpuTime();
    long startNanos = System.nanoTime();
    ParallelTasks.runTasks(
        IntStream.range(0, SHARD_COUNT)
            .<ParallelTasks.Task>mapToObj(shard -> () -> action.processShard(shard))
            .toList(),
        THREAD_COUNT);
    addSample(name + "_ms", (System.nanoTime() - startNanos) / 1e6);
    addSample(
        name + "_cpu_ns_per_row", (double) (system.getProcessCpuTime() - cpuNanos) / rowCount);
  }

  private void checkOutput(String location, long expectedSum) throws IOException {
    LongAdder count = new LongAdder();
    LongAdder sum = new LongAdder();
    try (IcebergOutput output = new IcebergOutput(location)) {
      List<OutputReader.Split> splits = output.listSplits(output.readCommits());
      for (OutputReader.Split split : splits) {
        split.scanRows(
            (row, _) -> {
              count.increment();
              sum.add(row.getValue(3));
            });
      }
      addSample("files_per_commit", (double) splits.size() / (WARM_UP_COUNT + commitCount));
    }
    if (count.sum() != (long) rowCount * (WARM_UP_COUNT + commitCount) || sum.sum() != expectedSum)
      throw new IllegalStateException(
          "The table has %s rows with the sum %s; expected the sum %d"
              .formatted(count, sum, expectedSum));
  }

  private void addSample(String name, double value) {
    samples.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
  }

  private static Map<String, Long> summarizeSamples(List<Double> values) {
    List<Long> sorted = values.stream().map(Math::round).sorted().toList();
    return new TreeMap<>(
        Map.of(
            "min",
            sorted.getFirst(),
            "median",
            sorted.get(sorted.size() / 2),
            "max",
            sorted.getLast()));
  }

  private static final class Context implements SessionContext {
    @Override
    public String getJobId() {
      return "job";
    }

    @Override
    public long getEpoch() {
      return 1;
    }

    @Override
    public List<OutputSchema<?>> getStreams() {
      return List.of(STREAM);
    }

    @Override
    public void checkEpoch() {}
  }
}
