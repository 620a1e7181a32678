package dev.weir.benchmarks.kafkasink;

import com.sun.management.OperatingSystemMXBean;
import dev.weir.api.JobArguments;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.ShardWriter;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.benchmarks.alignment.RateLimit;
import dev.weir.benchmarks.meter.ProcessThrottle;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.kafka.sink.KafkaSink;
import dev.weir.connectors.kafka.sink.format.OutputOptions;
import dev.weir.servers.ServerProcess;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Encodes and publishes billing-like rows on {@link LocalBrokers}, and prints the cost of each
 * step. Each writer has the shard with one index of all {@code streams}, as in a large cluster. It
 * then counts the rows with a stock consumer.
 *
 * <p>The first argument is an unused directory. The others have the form {@code NAME=VALUE}; see
 * {@link #DEFAULT_OPTIONS}. The last broker has {@code slow-broker-percent} of the others' rate,
 * and is paused for {@code pause-millis} at a time.
 */
public final class KafkaSinkBenchmark {
  private record Row(
      long meterId, String period, long imported, long peak, long exported, long count) {}

  private static final Map<String, String> DEFAULT_OPTIONS =
      Map.ofEntries(
          Map.entry("writer", "direct"),
          Map.entry("compression", "auto"),
          Map.entry("brokers", "3"),
          Map.entry("delay-millis", "0"),
          Map.entry("megabytes-per-second", "0"),
          Map.entry("slow-broker-percent", "100"),
          Map.entry("pause-millis", "0"),
          Map.entry("shards", "32"),
          Map.entry("streams", "1"),
          Map.entry("rows", "200000"),
          Map.entry("chunk-bytes", "65000"),
          Map.entry("checkpoints", "100"),
          Map.entry("recoveries", "5"),
          Map.entry("silent-brokers", "0"));

  /** Meter ids have 13 digits, like those of {@code weir generate}. */
  private static final long FIRST_METER_ID = 1_000_000_000_000L;

  private static final long METER_ID_RANGE = 600_000_000_000L;
  private static final Duration REJOIN_TIME = Duration.ofSeconds(8);
  private static final RowFormat<Row> FORMAT =
      new RowFormat<Row>()
          .withLong("meter_id", Row::meterId)
          .withString("period", Row::period)
          .withLong("import_milliwh", Row::imported)
          .withLong("peak_import_milliwh", Row::peak)
          .withLong("export_milliwh", Row::exported)
          .withLong("reading_count", Row::count);
  private static final OperatingSystemMXBean OPERATING_SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private record Context(String getJobId, long getEpoch, List<OutputSchema<?>> getStreams)
      implements SessionContext {
    @Override
    public void checkEpoch() {}
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, OutputSchema<Row>> streamsByName = new LinkedHashMap<>();
  private final SessionContext context;
  private final Map<String, List<Double>> samplesByLabel = new LinkedHashMap<>();
  private final Map<Shard, ShardWriter> writers = new ConcurrentHashMap<>();
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
  private final Map<String, String> options;
  private final LocalBrokers brokers;
  private final KafkaLocation location;
  private final Sink sink;
  private final List<Shard> shards;
  private final int chunkBytes;
  private final int shardRowCount;
  private long checkpoint = 1;

  private KafkaSinkBenchmark(Map<String, String> options, LocalBrokers brokers) {
    this.options = options;
    this.brokers = brokers;
    for (int index = 0; index < getCount(options, "streams"); index++) {
      String name = "billing" + index;
      streamsByName.put(
          name,
          new OutputSchema<>(
              name, FORMAT, FORMAT.findColumns(List.of("meter_id", "period")), true));
    }
    context = new Context("benchmark", 1, List.copyOf(streamsByName.values()));
    location = KafkaLocation.parseLocation("kafka://" + brokers.getBootstrapServers() + "/output");
    sink =
        new KafkaSink(
            new OutputOptions(location.toString()),
            KafkaClientConfig.EMPTY,
            new JobArguments(
                Map.of(
                    "kafka-writer",
                    Objects.requireNonNull(options.get("writer")),
                    "kafka-compression",
                    Objects.requireNonNull(options.get("compression")),
                    "output-partitions",
                    "" + getCount(options, "shards"))));
    shards =
        IntStream.range(0, getCount(options, "shards"))
            .boxed()
            .flatMap(index -> streamsByName.keySet().stream().map(name -> new Shard(name, index)))
            .toList();
    chunkBytes = getCount(options, "chunk-bytes");
    shardRowCount = getCount(options, "rows") / shards.size();
  }

  public static void main(String[] arguments) throws Exception {
    Map<String, String> options = new HashMap<>(DEFAULT_OPTIONS);
    for (String argument : Arrays.stream(arguments).skip(1).toList()) {
      String[] pair = argument.split("=", 2);
      if (pair.length != 2 || options.put(pair[0], pair[1]) == null) {
        throw new IllegalArgumentException(argument + " is not one of " + DEFAULT_OPTIONS);
      }
    }
    try (LocalBrokers brokers =
        new LocalBrokers(
            Path.of(arguments[0]),
            getCount(options, "brokers"),
            Duration.ofMillis(getCount(options, "delay-millis")),
            createRateLimits(options))) {
      KafkaSinkBenchmark benchmark = new KafkaSinkBenchmark(options, brokers);
      benchmark.sink.prepareStreams(benchmark.context.getStreams(), 1);
      try (ProcessThrottle throttle = new ProcessThrottle()) {
        throttle.addProcess(
            brokers.listBrokers().getLast().getPid(),
            Duration.ofMillis(getCount(options, "pause-millis")));
        benchmark.measureCommits();
      }
      benchmark.measureRecoveries();
      benchmark.measureSilentBrokers();
      benchmark.checkRowCount();
      benchmark.printSamples();
    }
  }

  private static List<RateLimit> createRateLimits(Map<String, String> options) {
    double bytesPerSecond = getCount(options, "megabytes-per-second") * 1e6;
    if (bytesPerSecond == 0) return List.of();
    List<RateLimit> limits = new ArrayList<>();
    while (limits.size() < getCount(options, "brokers") - 1)
      limits.add(new RateLimit(bytesPerSecond));
    limits.add(new RateLimit(bytesPerSecond * getCount(options, "slow-broker-percent") / 100));
    return limits;
  }

  private static int getCount(Map<String, String> options, String name) {
    return Integer.parseInt(Objects.requireNonNull(options.get(name)));
  }

  /** The first half of the checkpoints only warms the JVMs up. */
  private void measureCommits() throws Exception {
    int checkpointCount = getCount(options, "checkpoints");
    BlockingQueue<Long> visibilityNanos = new LinkedBlockingQueue<>();
    Future<?> observer = executor.submit(() -> observeCommits(checkpointCount, visibilityNanos));
    try (SinkSession session = sink.openSession(context)) {
      for (int index = 0; index < checkpointCount; index++) {
        if (index == checkpointCount / 2) samplesByLabel.clear();
        Map<Shard, ArrayDeque<byte[]>> chunks = encodeRows();
        long startCpuNanos = OPERATING_SYSTEM.getProcessCpuTime();
        long startBrokerCpuNanos = brokers.measureCpuNanos();
        long startTransferNanos = brokers.measureTransferNanos();
        long startNanos = System.nanoTime();
        SinkTransaction transaction = beginTransaction(session);
        long begunNanos = System.nanoTime();
        writeChunks(transaction, chunks);
        long writtenNanos = System.nanoTime();
        transaction.commitTransaction();
        long endNanos = System.nanoTime();
        checkpoint++;
        addSample("begin", begunNanos - startNanos);
        addSample("write", writtenNanos - begunNanos);
        addSample(
            "slowest broker's transfers", brokers.measureTransferNanos() - startTransferNanos);
        addSample("written to visible", visibilityNanos.take() - writtenNanos);
        addSample("written to confirmed", endNanos - writtenNanos);
        addSample("whole transaction", endNanos - startNanos);
        addSample("client and proxy CPU", OPERATING_SYSTEM.getProcessCpuTime() - startCpuNanos);
        addSample("broker CPU", brokers.measureCpuNanos() - startBrokerCpuNanos);
      }
    }
    observer.get();
  }

  private Object observeCommits(int commitCount, BlockingQueue<Long> visibilityNanos)
      throws IOException {
    try (var consumer =
        createConsumer(List.of(new TopicPartition(location.name() + ".commits", 0)))) {
      for (int seenCount = 0; seenCount < commitCount; ) {
        for (var _ : consumer.poll(Duration.ofSeconds(1))) {
          visibilityNanos.add(System.nanoTime());
          seenCount++;
        }
      }
    }
    return commitCount;
  }

  private void measureRecoveries() throws Exception {
    for (int index = 0; index < getCount(options, "recoveries"); index++) {
      long startNanos = System.nanoTime();
      try (SinkSession session = sink.openSession(context)) {
        addSample("open after a commit", System.nanoTime() - startNanos);
        writeChunks(beginTransaction(session), encodeRows());
      }
      startNanos = System.nanoTime();
      try (SinkSession session = sink.openSession(context)) {
        addSample("open after written rows", System.nanoTime() - startNanos);
        publishCheckpoint(session);
      }
    }
  }

  /** Pauses one broker after the other, each at a random time in a series of commits. */
  private void measureSilentBrokers() throws Exception {
    for (int index = 0; index < getCount(options, "silent-brokers"); index++) {
      int brokerIndex = index % brokers.listBrokers().size();
      ServerProcess broker = brokers.listBrokers().get(brokerIndex);
      long pauseDelayMillis = 2_000 + random.nextLong(1000);
      Future<Long> failover =
          executor.submit(
              () -> {
                Thread.sleep(pauseDelayMillis);
                broker.pause();
                long pauseNanos = System.nanoTime();
                brokers.waitUntilFenced(brokerIndex);
                return System.nanoTime() - pauseNanos;
              });
      long gapNanos = publishUntilDone(failover);
      System.out.printf(
          "broker %d: fenced after %d ms, no commit for %d ms%n",
          brokerIndex, failover.get() / 1_000_000, gapNanos / 1_000_000);
      broker.resume();
      // Until it has rejoined, the broker reports old offsets, which would end a count too early.
      Thread.sleep(REJOIN_TIME);
    }
  }

  /** Publishes until a commit has begun after {@code event}, and returns the longest gap. */
  private long publishUntilDone(Future<?> event) throws Exception {
    long maxGapNanos = 0;
    long commitNanos = System.nanoTime();
    while (true) {
      try (SinkSession session = sink.openSession(context)) {
        checkpoint = session.getLastCommit().orElseThrow().checkpoint() + 1;
        for (boolean isLast = false; !isLast; commitNanos = System.nanoTime()) {
          isLast = event.isDone();
          publishCheckpoint(session);
          maxGapNanos = Math.max(maxGapNanos, System.nanoTime() - commitNanos);
        }
        return maxGapNanos;
      } catch (IOException | ExecutionException exception) {
        System.out.println("Opening a new session after: " + exception);
      }
    }
  }

  private Map<Shard, ArrayDeque<byte[]>> encodeRows() {
    return shards.stream()
        .collect(Collectors.toMap(shard -> shard, shard -> encodeShard(shard, shardRowCount)));
  }

  private ArrayDeque<byte[]> encodeShard(Shard shard, int rowCount) {
    ArrayDeque<byte[]> chunks = new ArrayDeque<>();
    ChunkEncoder<Row> encoder =
        sink.createEncoder(Objects.requireNonNull(streamsByName.get(shard.stream())), checkpoint);
    for (int index = 0; index < rowCount; index++) {
      long bits = random.nextLong();
      long imported = bits >>> 38;
      long exported = (bits & 7) == 0 ? (bits >>> 3) & 0xfffff : 0;
      encoder.appendRow(
          new Row(
              FIRST_METER_ID + random.nextLong(METER_ID_RANGE),
              "2027-01",
              imported,
              imported / 7,
              exported,
              40_000 + ((bits >>> 30) & 7)));
      if (encoder.getBufferedByteCount() >= chunkBytes || index == rowCount - 1)
        chunks.add(encoder.finishChunk());
    }
    return chunks;
  }

  private void publishCheckpoint(SinkSession session) throws Exception {
    SinkTransaction transaction = beginTransaction(session);
    writeChunks(transaction, encodeRows());
    transaction.commitTransaction();
    checkpoint++;
  }

  private SinkTransaction beginTransaction(SinkSession session) throws IOException {
    return session.beginTransaction(
        new CommitRecord(checkpoint, Map.of(), List.of(), context.getJobId(), context.getEpoch()),
        shards.stream().collect(Collectors.toMap(shard -> shard, _ -> (long) shardRowCount)));
  }

  private void writeChunks(SinkTransaction transaction, Map<Shard, ArrayDeque<byte[]>> chunks)
      throws Exception {
    List<Callable<Shard>> writes = new ArrayList<>();
    for (List<Shard> group :
        shards.stream().gather(Gatherers.windowFixed(getCount(options, "streams"))).toList()) {
      Map<Shard, ChunkIterator> groupChunks = new LinkedHashMap<>();
      for (Shard shard : group)
        groupChunks.put(shard, Objects.requireNonNull(chunks.get(shard))::poll);
      writes.add(
          () -> {
            getWriter(transaction, group.getFirst()).writeShards(groupChunks);
            return group.getFirst();
          });
    }
    for (Future<?> write : executor.invokeAll(writes)) write.get();
  }

  private ShardWriter getWriter(SinkTransaction transaction, Shard shard) throws IOException {
    byte[] handle = transaction.getSharedHandle().orElse(null);
    if (handle == null) return transaction;
    ShardWriter writer = writers.get(shard);
    if (writer != null && writer.joinTransaction(handle)) return writer;
    if (writer != null) writer.close();
    writer = sink.openWriter(handle);
    writers.put(shard, writer);
    return writer;
  }

  private void checkRowCount() throws IOException {
    List<TopicPartition> partitions =
        shards.stream()
            .map(shard -> new TopicPartition(location.name() + "." + shard.stream(), shard.index()))
            .toList();
    long rowCount = 0;
    try (var consumer = createConsumer(partitions)) {
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
      while (endOffsets.entrySet().stream()
          .anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
        rowCount += consumer.poll(Duration.ofMillis(100)).count();
      }
    }
    long expectedRowCount = (checkpoint - 1) * shardRowCount * shards.size();
    if (rowCount != expectedRowCount) {
      throw new IllegalStateException(
          "Read %d rows, expected %d".formatted(rowCount, expectedRowCount));
    }
    System.out.printf("read back %d rows%n", rowCount);
  }

  private KafkaConsumer<String, String> createConsumer(List<TopicPartition> partitions)
      throws IOException {
    var consumer =
        KafkaClientConfig.EMPTY.createClient(
            location,
            properties ->
                new KafkaConsumer<>(
                    properties, new StringDeserializer(), new StringDeserializer()));
    consumer.assign(partitions);
    consumer.seekToBeginning(partitions);
    return consumer;
  }

  private void addSample(String label, long nanos) {
    samplesByLabel.computeIfAbsent(label, _ -> new ArrayList<>()).add(nanos / 1e6);
  }

  private void printSamples() {
    samplesByLabel.forEach(
        (label, samples) -> {
          List<Double> sorted = samples.stream().sorted().toList();
          System.out.printf(
              "%s: median %.0f ms, maximum %.0f ms%n",
              label, sorted.get(sorted.size() / 2), sorted.getLast());
        });
  }
}
