package dev.weir.connectors.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Reads as a task does: it waits only for the data listener, so a lost notification fails. */
final class ReaderDriver implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(90);

  final SourceReader<String> reader;

  private final Semaphore notifications = new Semaphore(0);
  private final Map<Integer, RecordCollector> collectorsByPartition = new HashMap<>();

  /** Opens all partitions at their first offsets. */
  ReaderDriver(Source<String> source) throws IOException {
    this(source, source.discoverPartitions(List.of()));
  }

  ReaderDriver(Source<String> source, List<PartitionPosition> positions) throws IOException {
    reader = source.openReader(positions, notifications::release);
  }

  /** Opens all partitions with other shared resources than those of the process. */
  ReaderDriver(KafkaSource<String> source, InputMemory memory) throws IOException {
    reader =
        source.openReader(
            source.discoverPartitions(List.of()),
            memory,
            GapPolicy.NO_GAPS,
            notifications::release);
  }

  RecordCollector getCollector(int partition) {
    return collectorsByPartition.computeIfAbsent(partition, _ -> new RecordCollector());
  }

  /** Reads until {@code recordCount} records were read in total, and returns them all. */
  List<String> readRecords(int partition, int recordCount) throws Exception {
    RecordCollector collector = getCollector(partition);
    collector.maxRecordCount = recordCount;
    readUntil(partition, _ -> collector.records.size() == recordCount);
    collector.maxRecordCount = Integer.MAX_VALUE;
    return collector.records;
  }

  /** Reads until the partition is caught up or finished at {@code offset}. */
  List<String> readToOffset(int partition, long offset) throws Exception {
    readUntil(
        partition,
        status ->
            (status == ReadStatus.CAUGHT_UP || status == ReadStatus.FINISHED)
                && reader.getPosition(partition).offset() >= offset);
    assertThat(reader.getPosition(partition).offset()).isEqualTo(offset);
    return getCollector(partition).records;
  }

  List<String> readToEnd(int partition) throws Exception {
    readUntil(partition, status -> status == ReadStatus.FINISHED);
    return getCollector(partition).records;
  }

  /** Reads once without waiting, and returns all records that were read so far. */
  List<String> pollRecords(int partition) {
    try {
      reader.readRecords(partition, 1_000, getCollector(partition));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return getCollector(partition).records;
  }

  /** Reads until the reader throws. */
  void readUntilFailure(int partition) throws Exception {
    readUntil(partition, _ -> false);
  }

  static void waitUntil(String description, BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime())
          .as("time left until " + description)
          .isPositive();
      Thread.sleep(20);
    }
  }

  @Override
  public void close() {
    reader.close();
  }

  private void readUntil(int partition, Predicate<ReadStatus> condition) throws Exception {
    while (true) {
      ReadStatus status = reader.readRecords(partition, 1_000, getCollector(partition));
      if (condition.test(status)) {
        return;
      }
      if (status != ReadStatus.AVAILABLE) {
        assertThat(notifications.tryAcquire(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
            .as("a notification after status=%s, outage=%s", status, reader.findOutage())
            .isTrue();
      }
    }
  }
}
