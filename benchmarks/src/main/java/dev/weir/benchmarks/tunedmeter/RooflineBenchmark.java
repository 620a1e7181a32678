package dev.weir.benchmarks.tunedmeter;

import dev.weir.api.JobArguments;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.connectors.kafka.KafkaConnectorFactory;
import dev.weir.meter.Intervals;
import dev.weir.state.KeyGroups;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;

/**
 * Drains a topic of readings with the least work that the meter job needs for each event: fetching,
 * decoding, one update of a 128-byte row and one feeder sum, in loops over primitive arrays. It has
 * no shuffle, timers, snapshots or output, so its CPU time is a lower bound for any engine.
 *
 * <p>Arguments: {@code kafka://HOST:PORT/TOPIC THREAD_COUNT MAX_METERS_PER_THREAD}.
 */
public final class RooflineBenchmark implements RecordConsumer<Reading> {
  private static final int RUN_LENGTH = 128;
  private static final int ROW_LONGS = 16;
  private static final int SUM_COUNT = 1 << 12;

  private final long[] meterIds = new long[RUN_LENGTH];
  private final long[] feederIds = new long[RUN_LENGTH];
  private final long[] timestamps = new long[RUN_LENGTH];
  private final long[] energies = new long[RUN_LENGTH];
  private final int[] hashes = new int[RUN_LENGTH];
  private final int[] runRows = new int[RUN_LENGTH];
  private final long[] feederSums = new long[SUM_COUNT];
  private final long[] slots;
  private final long[] rows;
  private int rowsEnd = ROW_LONGS;
  private int runLength;
  private long recordCount;
  private long checksum;

  private RooflineBenchmark(int maxMeterCount) {
    slots = new long[Integer.highestOneBit(maxMeterCount) * 4];
    rows = new long[(maxMeterCount + 1) * ROW_LONGS];
  }

  public static void main(String[] arguments) throws Exception {
    Source<Reading> source =
        new KafkaConnectorFactory()
            .createSource(
                arguments[0], new ReadingFormat(), new JobArguments(Map.of("bounded", "true")));
    List<PartitionPosition> positions = source.discoverPartitions(List.of());
    int threadCount = Integer.parseInt(arguments[1]);
    List<Callable<RooflineBenchmark>> drains = new ArrayList<>();
    for (int thread = 0; thread < threadCount; thread++) {
      int remainder = thread;
      List<PartitionPosition> share =
          positions.stream().filter(at -> at.partition() % threadCount == remainder).toList();
      drains.add(
          () ->
              new RooflineBenchmark(Integer.parseInt(arguments[2])).drainPartitions(source, share));
    }
    long recordCount = 0;
    long checksum = 0;
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (Future<RooflineBenchmark> drain : executor.invokeAll(drains)) {
        recordCount += drain.get().recordCount;
        checksum += drain.get().checksum + Arrays.stream(drain.get().feederSums).sum();
      }
    }
    double cpuSeconds =
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
    System.out.printf("records=%d cpu_s=%.1f checksum=%d%n", recordCount, cpuSeconds, checksum);
  }

  private RooflineBenchmark drainPartitions(
      Source<Reading> source, List<PartitionPosition> positions)
      throws IOException, InterruptedException {
    Semaphore notifications = new Semaphore(0);
    try (SourceReader<Reading> reader = source.openReader(positions, notifications::release)) {
      for (boolean isFinished = false; !isFinished; ) {
        notifications.drainPermits();
        isFinished = true;
        boolean isAvailable = false;
        for (PartitionPosition position : positions) {
          ReadStatus status = reader.readRecords(position.partition(), 2048, this);
          isFinished &= status == ReadStatus.FINISHED;
          isAvailable |= status == ReadStatus.AVAILABLE;
        }
        if (!isFinished && !isAvailable) notifications.acquire();
      }
    }
    applyRun();
    return this;
  }

  @Override
  public boolean acceptRecord(long offset, Reading reading) {
    meterIds[runLength] = reading.getMeterId();
    feederIds[runLength] = reading.getFeederId();
    timestamps[runLength] = reading.getTimestamp();
    energies[runLength] = reading.getEnergyMilliwh();
    if (++runLength == RUN_LENGTH) applyRun();
    return true;
  }

  @Override
  public boolean acceptInvalidRecord(long offset, String detail) {
    recordCount++;
    return true;
  }

  private void applyRun() {
    prefetchSlots();
    for (int index = 0; index < runLength; index++) runRows[index] = findRow(hashes[index]);
    prefetchRows();
    updateRows();
    recordCount += runLength;
    runLength = 0;
  }

  private void prefetchSlots() {
    for (int index = 0; index < runLength; index++)
      hashes[index] = (int) KeyGroups.hashLongKey(meterIds[index]);
    long sink = 0;
    for (int index = 0; index < runLength; index++)
      sink += slots[hashes[index] & (slots.length - 1)];
    checksum += sink & 1;
  }

  /** Takes 32 bits of the hash for the key, which is exact enough for a timing. */
  private int findRow(int hash) {
    for (int position = hash; ; position++) {
      int slot = position & (slots.length - 1);
      if (slots[slot] == 0) {
        slots[slot] = ((long) hash << Integer.SIZE) | rowsEnd;
        rowsEnd += ROW_LONGS;
      }
      if ((int) (slots[slot] >>> Integer.SIZE) == hash) return (int) slots[slot];
    }
  }

  private void prefetchRows() {
    long sink = 0;
    for (int index = 0; index < runLength; index++)
      sink += rows[runRows[index]] + rows[runRows[index] + 8];
    checksum += sink & 1;
  }

  /**
   * A row has a window's end, reading mask, import and export, and from 8 on the billing totals.
   */
  private void updateRows() {
    for (int index = 0; index < runLength; index++) {
      int row = runRows[index];
      long timestamp = timestamps[index];
      long windowEnd = Intervals.computeWindowEnd(Intervals.computeWindowIndex(timestamp));
      if (rows[row] != windowEnd) {
        rows[row] = windowEnd;
        Arrays.fill(rows, row + 1, row + 4, 0);
      }
      long readingBit = 1L << (timestamp % Intervals.WINDOW_MILLIS / Intervals.READING_MILLIS);
      if ((rows[row + 1] & readingBit) != 0) continue;
      long energy = energies[index];
      int direction = (int) (energy >>> (Long.SIZE - 1));
      rows[row + 1] |= readingBit;
      rows[row + 2 + direction] += Math.abs(energy);
      rows[row + 8]++;
      rows[row + 9 + direction] += Math.abs(energy);
      feederSums[
              (int) (feederIds[index] + Intervals.computeMinuteEnd(timestamp)) & (SUM_COUNT - 1)] +=
          energy;
    }
  }
}
