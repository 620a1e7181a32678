package dev.weir.tools.load;

import dev.weir.api.ConfigurationException;
import dev.weir.tools.io.ParallelTasks;
import dev.weir.tools.io.Reading;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes the rounds {@code [firstRound, firstRound + roundCount)} of a workload.
 *
 * @param rate readings per second over all shards, or 0 for as fast as possible. The pacing is
 *     open-loop: after a stall, the generator catches up with its schedule.
 */
public record LoadGenerator(Workload workload, long firstRound, long roundCount, double rate) {
  /** A paced generator writes each partition's next readings about this often. */
  private static final double SLICE_SECONDS = 0.01;

  private static final int UNPACED_SLICE_SIZE = 2048;

  public LoadGenerator {
    if (firstRound < 0 || roundCount < 1 || !(rate >= 0)) {
      throw new ConfigurationException(
          "Expected --first-round=%d >= 0, --rounds=%d >= 1 and --rate=%s >= 0"
              .formatted(firstRound, roundCount, rate));
    }
  }

  /**
   * Writes the partitions {@code p} with {@code p % shardCount == shardIndex}, and returns the
   * record count.
   */
  public long writeLoad(LoadTarget target, int shardIndex, int shardCount, int threadCount)
      throws IOException {
    int partitionCount = workload.fleet().partitionCount();
    target.createPartitions(partitionCount);
    Map<Integer, int[]> meters =
        workload
            .fleet()
            .listMeters(
                IntStream.range(0, partitionCount)
                    .filter(partition -> partition % shardCount == shardIndex)
                    .boxed()
                    .toList());
    if (firstRound == 0) target.checkFirstRound(meters.keySet());
    LongAdder recordCount = new LongAdder();
    List<ParallelTasks.Task> tasks = new ArrayList<>();
    for (Map<Integer, int[]> share : divideEvenly(meters, threadCount)) {
      tasks.add(
          () -> {
            try (LoadTarget.RecordWriter writer = target.openWriter(List.copyOf(share.keySet()))) {
              List<PartitionCursor> cursors = new ArrayList<>();
              share.forEach(
                  (partition, partitionMeters) ->
                      cursors.add(new PartitionCursor(partition, partitionMeters, writer)));
              writeRounds(cursors);
              cursors.forEach(cursor -> recordCount.add(cursor.recordCount));
            }
          });
    }
    ParallelTasks.runTasks(tasks, threadCount);
    return recordCount.sum();
  }

  /** Gives each partition, the largest first, to the thread that has the fewest meters. */
  private static List<Map<Integer, int[]>> divideEvenly(
      Map<Integer, int[]> meters, int threadCount) {
    List<Map<Integer, int[]>> shares =
        Stream.<Map<Integer, int[]>>generate(TreeMap::new)
            .limit(Math.min(threadCount, meters.size()))
            .toList();
    meters.entrySet().stream()
        .sorted(Comparator.comparingInt(entry -> -entry.getValue().length))
        .forEachOrdered(
            entry ->
                Collections.min(shares, Comparator.comparingLong(LoadGenerator::countMeters))
                    .put(entry.getKey(), entry.getValue()));
    return shares;
  }

  private static long countMeters(Map<Integer, int[]> share) {
    return share.values().stream().mapToLong(meters -> meters.length + 1L).sum();
  }

  /** Advances the partitions together, a slice of a round at a time. */
  private void writeRounds(List<PartitionCursor> cursors) throws InterruptedIOException {
    Fleet fleet = workload.fleet();
    double roundSeconds = rate == 0 ? 0 : fleet.meterCount() / rate;
    long sliceCount =
        1
            + (rate == 0
                ? fleet.meterCount() / fleet.partitionCount() / UNPACED_SLICE_SIZE
                : (long) (roundSeconds / SLICE_SECONDS));
    long startNanos = System.nanoTime();
    for (long round = 0; round < roundCount; round++) {
      for (PartitionCursor cursor : cursors) cursor.startRound(firstRound + round);
      for (long slice = 1; slice <= sliceCount; slice++) {
        for (PartitionCursor cursor : cursors) cursor.writeSlice(slice, sliceCount);
        long dueNanos =
            startNanos + (long) ((round + (double) slice / sliceCount) * roundSeconds * 1e9);
        LockSupport.parkNanos(dueNanos - System.nanoTime());
        if (Thread.currentThread().isInterrupted())
          throw new InterruptedIOException("The generator was interrupted");
      }
    }
  }

  /** Visits a partition's meters in another order in each round, so that no cache can follow it. */
  private final class PartitionCursor implements Consumer<Reading> {
    private final int partition;
    private final int[] meters;
    private final LoadTarget.RecordWriter writer;
    private long round;
    private long stride;
    private int visitCount;
    private long recordCount;

    PartitionCursor(int partition, int[] meters, LoadTarget.RecordWriter writer) {
      this.partition = partition;
      this.meters = meters;
      this.writer = writer;
    }

    void startRound(long newRound) {
      round = newRound;
      visitCount = 0;
      if (meters.length == 0) {
        accept(
            Reading.createHeartbeat(
                Schedule.computeReceivedAt(workload.schedule().computeTimestamp(round), 0, 1)));
        return;
      }
      stride =
          Math.floorMod(workload.fleet().computeHash(Fleet.Choice.ORDER, round), meters.length);
      while (!BigInteger.valueOf(stride)
          .gcd(BigInteger.valueOf(meters.length))
          .equals(BigInteger.ONE)) stride++;
    }

    void writeSlice(long slice, long sliceCount) {
      long timestamp = workload.schedule().computeTimestamp(round);
      for (long end = meters.length * slice / sliceCount; visitCount < end; visitCount++) {
        int meter = meters[(int) ((visitCount + 1) * stride % meters.length)];
        workload.generateRecords(
            meter, round, Schedule.computeReceivedAt(timestamp, visitCount, meters.length), this);
      }
    }

    @Override
    public void accept(Reading reading) {
      writer.writeRecord(partition, reading);
      recordCount++;
    }
  }
}
