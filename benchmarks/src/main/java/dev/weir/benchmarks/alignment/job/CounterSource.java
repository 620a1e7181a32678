package dev.weir.benchmarks.alignment.job;

import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import java.util.List;
import java.util.stream.IntStream;

/** An endless backlog of events. */
record CounterSource(int partitionCount, double hotFraction) implements Source<CounterEvent> {
  @Override
  public String describeLocation() {
    return "counter events";
  }

  @Override
  public List<PartitionPosition> discoverPartitions(List<PartitionPosition> savedPositions) {
    if (!savedPositions.isEmpty()) return savedPositions;
    return IntStream.range(0, partitionCount)
        .mapToObj(partition -> new PartitionPosition(partition, 0, false, ""))
        .toList();
  }

  @Override
  public boolean isBounded() {
    return false;
  }

  @Override
  public SourceReader<CounterEvent> openReader(
      List<PartitionPosition> positions, Runnable dataListener) {
    long[] offsets = new long[partitionCount];
    positions.forEach(position -> offsets[position.partition()] = position.offset());
    return new SourceReader<>() {
      @Override
      public ReadStatus readRecords(
          int partition, int maxRecordCount, RecordConsumer<CounterEvent> consumer) {
        for (long end = offsets[partition] + maxRecordCount; offsets[partition] < end; ) {
          long offset = offsets[partition];
          if (!consumer.acceptRecord(
              offset, CounterEvent.createEvent(partition, offset, hotFraction))) break;
          offsets[partition]++;
        }
        return ReadStatus.AVAILABLE;
      }

      @Override
      public PartitionPosition getPosition(int partition) {
        return new PartitionPosition(partition, offsets[partition], false, "");
      }

      @Override
      public void close() {}
    };
  }
}
