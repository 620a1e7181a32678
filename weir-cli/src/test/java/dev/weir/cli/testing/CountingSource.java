package dev.weir.cli.testing;

import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * One endless partition whose records are their offsets, at a limited rate. They arrive in bursts,
 * one every {@code burstPeriodMillis}.
 */
public record CountingSource(long recordsPerSecond, long burstPeriodMillis)
    implements Source<Long> {
  @Override
  public String describeLocation() {
    return "the natural numbers";
  }

  @Override
  public List<PartitionPosition> discoverPartitions(List<PartitionPosition> savedPositions) {
    return savedPositions.isEmpty()
        ? List.of(new PartitionPosition(0, 0, false, ""))
        : savedPositions;
  }

  @Override
  public boolean isBounded() {
    return false;
  }

  @Override
  public SourceReader<Long> openReader(List<PartitionPosition> positions, Runnable dataListener) {
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    var _ = timer.scheduleAtFixedRate(dataListener, 10, 10, TimeUnit.MILLISECONDS);
    long firstOffset = positions.isEmpty() ? 0 : positions.getFirst().offset();
    long startNanos = System.nanoTime();
    return new SourceReader<>() {
      private long offset = firstOffset;

      @Override
      public ReadStatus readRecords(
          int partition, int maxRecordCount, RecordConsumer<Long> consumer) {
        long burstCount = (System.nanoTime() - startNanos) / 1_000_000 / burstPeriodMillis;
        long endOffset = firstOffset + burstCount * burstPeriodMillis * recordsPerSecond / 1000;
        long limit = Math.min(endOffset, offset + maxRecordCount);
        while (offset < limit && consumer.acceptRecord(offset, offset)) offset++;
        return offset < endOffset ? ReadStatus.AVAILABLE : ReadStatus.CAUGHT_UP;
      }

      @Override
      public PartitionPosition getPosition(int partition) {
        return new PartitionPosition(partition, offset, false, "");
      }

      @Override
      public void close() {
        timer.shutdownNow();
      }
    };
  }
}
