package dev.weir.tools.load;

import dev.weir.api.ConfigurationException;
import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import java.time.YearMonth;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Produces the {@link HistoryRows} of an import. Each partition is a range of meters, and has the
 * first row of all of them, then the second, and so on.
 */
record HistoryRowSource<T>(HistoryRows rows, int shard, int shardCount, InputFormat<T> format)
    implements Source<T> {

  HistoryRowSource {
    if (shard >= shardCount)
      throw new ConfigurationException(
          "shard=%d must be below shards=%d".formatted(shard, shardCount));
  }

  @Override
  public String describeLocation() {
    return "%s&shard=%d&shards=%d".formatted(rows.history(), shard, shardCount);
  }

  @Override
  public OptionalLong findImportWatermark() {
    return OptionalLong.of(rows.history().computeEndTime());
  }

  @Override
  public List<PartitionPosition> discoverPartitions(List<PartitionPosition> savedPositions) {
    if (!savedPositions.isEmpty()) return savedPositions;
    return IntStream.range(0, rows.history().fleet().partitionCount())
        .mapToObj(partition -> new PartitionPosition(partition, 0, false, ""))
        .toList();
  }

  @Override
  public boolean isBounded() {
    return true;
  }

  @Override
  public SourceReader<T> openReader(List<PartitionPosition> positions, Runnable dataListener) {
    return new RowReader(positions);
  }

  private int computeFirstMeter(int partition) {
    Fleet fleet = rows.history().fleet();
    long index = (long) shard * fleet.partitionCount() + partition;
    return (int) (fleet.meterCount() * index / ((long) shardCount * fleet.partitionCount()));
  }

  private long countRows(int partition) {
    return (long) (computeFirstMeter(partition + 1) - computeFirstMeter(partition))
        * rows.countRowsPerMeter();
  }

  private final class RowReader implements SourceReader<T>, FieldValues {
    private final long[] offsets = new long[rows.history().fleet().partitionCount()];
    private final long[] fields = new long[format.getFieldNames().size()];

    RowReader(List<PartitionPosition> positions) {
      positions.forEach(position -> offsets[position.partition()] = position.offset());
    }

    @Override
    public ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<T> consumer) {
      long offset = offsets[partition];
      if (offset == countRows(partition)) return ReadStatus.FINISHED;
      int firstMeter = computeFirstMeter(partition);
      int meterCount = computeFirstMeter(partition + 1) - firstMeter;
      int rowIndex = (int) (offset / meterCount);
      int index = (int) (offset % meterCount);
      for (int end = index + Math.min(maxRecordCount, meterCount - index); index < end; index++) {
        rows.computeFields(firstMeter + index, rowIndex, fields);
        if (!passRow(offset, consumer)) break;
        offset++;
      }
      offsets[partition] = offset;
      return ReadStatus.AVAILABLE;
    }

    private boolean passRow(long offset, RecordConsumer<T> consumer) {
      try {
        return consumer.acceptRecord(offset, format.decodeFields(this));
      } catch (InvalidRecordException exception) {
        return consumer.acceptInvalidRecord(offset, String.valueOf(exception.getMessage()));
      }
    }

    @Override
    public PartitionPosition getPosition(int partition) {
      long offset = offsets[partition];
      return new PartitionPosition(partition, offset, offset == countRows(partition), "");
    }

    @Override
    public void close() {}

    @Override
    public boolean isPresent(int index) {
      return true;
    }

    @Override
    public long getLong(int index) {
      return fields[index];
    }

    @Override
    public double getDouble(int index) {
      return (double) fields[index];
    }

    @Override
    public boolean getBoolean(int index) throws InvalidRecordException {
      throw new InvalidRecordException(format.getFieldNames().get(index) + " is not a boolean");
    }

    @Override
    public String getString(int index) {
      return format.getFieldNames().get(index).equals("period")
          ? YearMonth.of((int) fields[index] / 100, (int) fields[index] % 100).toString()
          : Long.toString(fields[index]);
    }
  }
}
