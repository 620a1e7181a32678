package dev.weir.benchmarks.kafkareader;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import dev.weir.api.JobArguments;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.connectors.kafka.KafkaConnectorFactory;
import dev.weir.connectors.kafka.KafkaLocation;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/**
 * Prints the whole process's CPU time for reading a topic, and checks every record. Commands:
 *
 * <pre>
 * load LOCATION binary|json PARTITION_COUNT RECORD_COUNT RECORDS_PER_SECOND
 * read LOCATION binary|json direct|consumer READER_COUNT LIVE_SECONDS
 * </pre>
 *
 * {@code read} makes several passes; the first includes class loading and compilation. With {@code
 * LIVE_SECONDS} 0 a pass drains the topic; otherwise it follows the topic for that long.
 */
public final class KafkaReaderBenchmark implements RecordConsumer<Integer> {
  private static final int PASS_COUNT = 4;
  private static final int RECORDS_PER_READ = 1_000;

  private final Semaphore notifications = new Semaphore(0);
  private final List<SourceReader<Integer>> readers = new ArrayList<>();
  private long recordCount;
  private long firstRecordNanos;

  private KafkaReaderBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 6 || !List.of("load", "read").contains(arguments[0])) {
      throw new IllegalArgumentException("Expected load or read, and five arguments");
    }
    if (arguments[0].equals("load")) {
      KafkaLocation location = KafkaLocation.parseLocation(arguments[1]);
      createTopic(location, Integer.parseInt(arguments[3]));
      SampleRecords.appendRecords(
          location,
          arguments[2].equals("json"),
          Long.parseLong(arguments[4]),
          Long.parseLong(arguments[5]));
      return;
    }
    int liveSeconds = Integer.parseInt(arguments[5]);
    Map<String, String> flags =
        Map.of(
            "input-format", arguments[2],
            "kafka-reader", arguments[3],
            "bounded", Boolean.toString(liveSeconds == 0));
    Source<Integer> source =
        new KafkaConnectorFactory()
            .createSource(arguments[1], new SampleRecords(), new JobArguments(flags));
    List<PartitionPosition> positions = source.discoverPartitions(List.of());
    for (int pass = 0; pass < PASS_COUNT; pass++) {
      List<PartitionPosition> endPositions =
          new KafkaReaderBenchmark()
              .runPass(source, positions, Integer.parseInt(arguments[4]), liveSeconds);
      positions = source.isBounded() ? positions : endPositions;
    }
  }

  @Override
  public boolean acceptRecord(long offset, Integer sequence) {
    if (sequence != (offset & (SampleRecords.SEQUENCE_MODULUS - 1))) {
      return acceptInvalidRecord(offset, "sequence=" + sequence);
    }
    recordCount++;
    return true;
  }

  @Override
  public boolean acceptInvalidRecord(long offset, String detail) {
    throw new IllegalStateException("Wrong record at offset=" + offset + ": " + detail);
  }

  private List<PartitionPosition> runPass(
      Source<Integer> source, List<PartitionPosition> positions, int readerCount, int liveSeconds)
      throws IOException, InterruptedException {
    OperatingSystemMXBean process =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getTotalThreadAllocatedBytes();
    long startCpuNanos = process.getProcessCpuTime();
    long startTaskNanos = threads.getCurrentThreadCpuTime();
    long startNanos = System.nanoTime();
    for (int index = 0; index < readerCount; index++) {
      int readerIndex = index;
      readers.add(
          source.openReader(
              positions.stream().filter(at -> at.partition() % readerCount == readerIndex).toList(),
              notifications::release));
    }
    long durationNanos = liveSeconds == 0 ? Long.MAX_VALUE : TimeUnit.SECONDS.toNanos(liveSeconds);
    while (System.nanoTime() - startNanos < durationNanos && readRound(positions.size())) {}
    long endNanos = System.nanoTime();
    double cpuNanos = (double) (process.getProcessCpuTime() - startCpuNanos);
    double taskNanos = (double) (threads.getCurrentThreadCpuTime() - startTaskNanos);
    double allocatedBytes = (double) (threads.getTotalThreadAllocatedBytes() - startBytes);
    List<PartitionPosition> endPositions =
        positions.stream()
            .map(at -> getReader(at.partition()).getPosition(at.partition()))
            .toList();
    long closeStartNanos = System.nanoTime();
    readers.forEach(SourceReader::close);
    long closeNanos = System.nanoTime() - closeStartNanos;
    if (sumOffsets(endPositions) - sumOffsets(positions) != recordCount) {
      throw new IllegalStateException("The positions disagree with recordCount=" + recordCount);
    }
    System.out.printf(
        "records=%d seconds=%.2f core_percent=%.2f cpu_ns=%.1f task_ns=%.1f allocated_bytes=%.1f"
            + " first_record_ms=%.1f close_ms=%.1f%n",
        recordCount,
        (endNanos - startNanos) / 1e9,
        100 * cpuNanos / (endNanos - startNanos),
        cpuNanos / recordCount,
        taskNanos / recordCount,
        allocatedBytes / recordCount,
        recordCount == 0 ? Double.NaN : (firstRecordNanos - startNanos) / 1e6,
        closeNanos / 1e6);
    return endPositions;
  }

  /** Reads each partition once, and waits if none has more. Returns false when all are finished. */
  private boolean readRound(int partitionCount) throws IOException, InterruptedException {
    boolean isAvailable = false;
    boolean isFinished = true;
    notifications.drainPermits();
    for (int partition = 0; partition < partitionCount; partition++) {
      ReadStatus status = getReader(partition).readRecords(partition, RECORDS_PER_READ, this);
      isAvailable |= status == ReadStatus.AVAILABLE;
      isFinished &= status == ReadStatus.FINISHED;
      if (firstRecordNanos == 0 && recordCount > 0) {
        firstRecordNanos = System.nanoTime();
      }
    }
    if (!isAvailable && !isFinished) {
      var _ = notifications.tryAcquire(1, TimeUnit.SECONDS);
    }
    return !isFinished;
  }

  private SourceReader<Integer> getReader(int partition) {
    return readers.get(partition % readers.size());
  }

  private static long sumOffsets(List<PartitionPosition> positions) {
    return positions.stream().mapToLong(PartitionPosition::offset).sum();
  }

  private static void createTopic(KafkaLocation location, int partitionCount) throws Exception {
    Map<String, Object> properties =
        Map.of("bootstrap.servers", location.getBootstrapServers(), "enable.metrics.push", false);
    try (Admin admin = Admin.create(properties)) {
      admin
          .createTopics(List.of(new NewTopic(location.name(), partitionCount, (short) 1)))
          .all()
          .get();
    }
  }
}
