package dev.weir.benchmarks.alignment.job;

import dev.weir.api.JobArguments;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Releases the records of {@code source} at fixed rates. The pacing is open-loop: records that the
 * job does not read form a backlog, as in a topic.
 *
 * @param rates the records per second of each partition
 * @param fetchDelay if not zero, the records already exist and their fetch is slow: partition 0
 *     delivers nothing for this long, and a partition that waits reports a backlog
 */
record PacedSource<T>(Source<T> source, List<Double> rates, Duration fetchDelay)
    implements Source<T> {
  private static final long POLL_MILLIS = 20;
  private static final ScheduledExecutorService TIMER =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());

  /** Returns {@code source}, paced if the job has the flag {@code --rates}. */
  static <T> Source<T> applyFlags(Source<T> source, JobArguments arguments) {
    Duration fetchDelay = arguments.getDuration("fetch-delay", Duration.ZERO);
    return arguments
        .findSetting("rates")
        .map(text -> Stream.of(text.split(",", -1)).map(Double::valueOf).toList())
        .<Source<T>>map(rates -> new PacedSource<>(source, rates, fetchDelay))
        .orElse(source);
  }

  @Override
  public String describeLocation() {
    return source.describeLocation();
  }

  @Override
  public List<PartitionPosition> discoverPartitions(List<PartitionPosition> savedPositions)
      throws IOException {
    return source.discoverPartitions(savedPositions);
  }

  @Override
  public boolean isBounded() {
    return source.isBounded();
  }

  @Override
  public SourceReader<T> openReader(List<PartitionPosition> positions, Runnable dataListener)
      throws IOException {
    SourceReader<T> reader = source.openReader(positions, dataListener);
    long[] startOffsets = new long[rates.size()];
    positions.forEach(position -> startOffsets[position.partition()] = position.offset());
    long startNanos = System.nanoTime();
    var wakeUps =
        TIMER.scheduleWithFixedDelay(dataListener, POLL_MILLIS, POLL_MILLIS, TimeUnit.MILLISECONDS);
    return new SourceReader<>() {
      @Override
      public ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<T> consumer)
          throws IOException {
        long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        millis -= millis % POLL_MILLIS + (partition == 0 ? fetchDelay.toMillis() : 0);
        long endOffset = startOffsets[partition] + (long) (rates.get(partition) * millis / 1000);
        long count = Math.min(maxRecordCount, endOffset - reader.getPosition(partition).offset());
        if (count > 0) return reader.readRecords(partition, (int) count, consumer);
        return fetchDelay.isZero() ? ReadStatus.CAUGHT_UP : ReadStatus.FETCHING;
      }

      @Override
      public PartitionPosition getPosition(int partition) {
        return reader.getPosition(partition);
      }

      @Override
      public void close() {
        wakeUps.cancel(false);
        reader.close();
      }
    };
  }
}
