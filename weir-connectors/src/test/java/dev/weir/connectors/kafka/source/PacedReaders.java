package dev.weir.connectors.kafka.source;

import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Reads a bounded topic as tasks with event time do: no partition gets far ahead of the slowest, so
 * each is paused in the middle of a batch. It waits only for the data listener, and checks every
 * record.
 */
final class PacedReaders {
  private static final int RECORDS_PER_READ = 5;
  private static final int MAX_LEAD_RECORD_COUNT = 20;

  private static final class Partition implements RecordConsumer<String> {
    final int index;
    final SourceReader<String> reader;
    long nextOffset;
    boolean isFinished;

    Partition(int index, SourceReader<String> reader) {
      this.index = index;
      this.reader = reader;
    }

    @Override
    public boolean acceptRecord(long offset, String record) {
      if (offset != nextOffset++ || !record.startsWith(formatPrefix(index, offset))) {
        return acceptInvalidRecord(offset, "it is not the next record");
      }
      return true;
    }

    @Override
    public boolean acceptInvalidRecord(long offset, String detail) {
      throw new AssertionError("partition=%d offset=%d: %s".formatted(index, offset, detail));
    }
  }

  private PacedReaders() {}

  /**
   * Takes the location, the reader's name, the number of readers and the client properties' file.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Source<String> source =
        TestTopic.createSource(
            arguments[0], arguments[1], "bounded", "true", "kafka-config", arguments[3]);
    List<PartitionPosition> positions = source.discoverPartitions(List.of());
    int readerCount = Integer.parseInt(arguments[2]);
    Semaphore notifications = new Semaphore(0);
    List<Partition> partitions = new ArrayList<>();
    for (int index = 0; index < readerCount; index++) {
      int readerIndex = index;
      List<PartitionPosition> share =
          positions.stream().filter(at -> at.partition() % readerCount == readerIndex).toList();
      SourceReader<String> reader = source.openReader(share, notifications::release);
      share.forEach(at -> partitions.add(new Partition(at.partition(), reader)));
    }
    while (partitions.stream().anyMatch(partition -> !partition.isFinished)) {
      notifications.drainPermits();
      if (!readRound(partitions) && !notifications.tryAcquire(90, TimeUnit.SECONDS)) {
        throw new AssertionError("No reader has called its listener");
      }
    }
    System.out.println(
        "record_count=" + partitions.stream().mapToLong(partition -> partition.nextOffset).sum());
  }

  static String formatPrefix(int partition, long offset) {
    return partition + "/" + offset + "/";
  }

  /** Returns whether anything has changed. */
  private static boolean readRound(List<Partition> partitions) throws IOException {
    long slowestOffset =
        partitions.stream()
            .filter(partition -> !partition.isFinished)
            .mapToLong(partition -> partition.nextOffset)
            .min()
            .orElseThrow();
    boolean hasProgress = false;
    for (Partition partition : partitions) {
      long previousOffset = partition.nextOffset;
      if (partition.isFinished || previousOffset - slowestOffset >= MAX_LEAD_RECORD_COUNT) continue;
      ReadStatus status =
          partition.reader.readRecords(partition.index, RECORDS_PER_READ, partition);
      partition.isFinished = status == ReadStatus.FINISHED;
      hasProgress |= status != ReadStatus.FETCHING || partition.nextOffset > previousOffset;
    }
    return hasProgress;
  }
}
