package dev.weir.examples.nexmark;

import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import java.util.List;
import java.util.stream.IntStream;

/** A bounded source of generated events, and the smallest example of the source interfaces. */
record GeneratorSource(EventGenerator generator, long eventsPerPartition) implements Source<Event> {
  @Override
  public String describeLocation() {
    return "the Nexmark generator";
  }

  /** The job's parameters identify the input, so saved positions need no check. */
  @Override
  public List<PartitionPosition> discoverPartitions(List<PartitionPosition> savedPositions) {
    if (!savedPositions.isEmpty()) return savedPositions;
    return IntStream.range(0, generator.partitionCount())
        .mapToObj(partition -> new PartitionPosition(partition, 0, false, ""))
        .toList();
  }

  @Override
  public boolean isBounded() {
    return true;
  }

  @Override
  public SourceReader<Event> openReader(List<PartitionPosition> positions, Runnable dataListener) {
    long[] offsets = new long[generator.partitionCount()];
    for (PartitionPosition position : positions) offsets[position.partition()] = position.offset();
    return new SourceReader<>() {
      @Override
      public ReadStatus readRecords(
          int partition, int maxRecordCount, RecordConsumer<Event> consumer) {
        long offset = offsets[partition];
        long endOffset = Math.min(eventsPerPartition, offset + maxRecordCount);
        while (offset < endOffset
            && consumer.acceptRecord(offset, generator.createEvent(partition, offset))) {
          offset++;
        }
        offsets[partition] = offset;
        return offset == eventsPerPartition ? ReadStatus.FINISHED : ReadStatus.AVAILABLE;
      }

      @Override
      public PartitionPosition getPosition(int partition) {
        long offset = offsets[partition];
        return new PartitionPosition(partition, offset, offset == eventsPerPartition, "");
      }

      @Override
      public void close() {}
    };
  }
}
