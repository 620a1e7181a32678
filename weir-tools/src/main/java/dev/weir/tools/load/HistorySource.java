package dev.weir.tools.load;

import dev.weir.api.JobHaltedException;
import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.tools.io.Reading;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Produces the readings of a {@link History} inside the engine. It is unbounded, so the watermark
 * stays finite.
 */
record HistorySource<T>(History history, InputFormat<T> format) implements Source<T> {
  @Override
  public String describeLocation() {
    return history.toString();
  }

  @Override
  public List<PartitionPosition> discoverPartitions(List<PartitionPosition> savedPositions) {
    for (PartitionPosition position : savedPositions) {
      if (!position.details().equals(createDetails())) {
        throw new JobHaltedException(
            "The state belongs to another input than "
                + history
                + ". Resume with the original --input.");
      }
    }
    if (!savedPositions.isEmpty()) return savedPositions;
    return IntStream.range(0, history.fleet().partitionCount())
        .mapToObj(partition -> new PartitionPosition(partition, 0, false, createDetails()))
        .toList();
  }

  @Override
  public boolean isBounded() {
    return false;
  }

  @Override
  public SourceReader<T> openReader(List<PartitionPosition> positions, Runnable dataListener) {
    return new HistoryReader(positions);
  }

  /** Returns the format version and a fingerprint of the history. */
  private String createDetails() {
    return "generate/1/" + Integer.toHexString(history.toString().hashCode());
  }

  private final class HistoryReader implements SourceReader<T> {
    private final Map<Integer, int[]> metersByPartition;
    private final long[] offsets = new long[history.fleet().partitionCount()];
    private final ReadingValues values = new ReadingValues();

    HistoryReader(List<PartitionPosition> positions) {
      metersByPartition =
          history.fleet().listMeters(positions.stream().map(PartitionPosition::partition).toList());
      positions.forEach(position -> offsets[position.partition()] = position.offset());
    }

    @Override
    public ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<T> consumer) {
      int[] meters = Objects.requireNonNull(metersByPartition.get(partition));
      // A partition with no meter has a heartbeat in each round, so that its clock never jumps.
      int roundSize = Math.max(1, meters.length);
      long recordCount = (long) roundSize * history.roundCount();
      long offset = offsets[partition];
      int index = (int) (offset % roundSize);
      long timestamp = history.schedule().computeTimestamp(offset / roundSize);
      long endOffset = Math.min(recordCount, offset + Math.min(maxRecordCount, roundSize - index));
      for (; offset < endOffset; offset++, index++) {
        long receivedAt = Schedule.computeReceivedAt(timestamp, index, roundSize);
        values.reading =
            meters.length == 0
                ? Reading.createHeartbeat(receivedAt)
                : history.fleet().createReading(meters[index], timestamp, receivedAt);
        if (!passRecord(offset, consumer)) break;
      }
      offsets[partition] = offset;
      return offset >= recordCount ? ReadStatus.CAUGHT_UP : ReadStatus.AVAILABLE;
    }

    private boolean passRecord(long offset, RecordConsumer<T> consumer) {
      try {
        return consumer.acceptRecord(offset, format.decodeFields(values));
      } catch (InvalidRecordException exception) {
        return consumer.acceptInvalidRecord(offset, String.valueOf(exception.getMessage()));
      }
    }

    @Override
    public PartitionPosition getPosition(int partition) {
      return new PartitionPosition(partition, offsets[partition], false, createDetails());
    }

    @Override
    public void close() {}
  }

  private static final class ReadingValues implements FieldValues {
    private Reading reading = Reading.MALFORMED;

    @Override
    public boolean isPresent(int index) {
      return reading.getField(index) != Reading.ABSENT;
    }

    @Override
    public long getLong(int index) throws InvalidRecordException {
      if (!isPresent(index))
        throw new InvalidRecordException(Reading.FIELD_NAMES.get(index) + " is absent");
      return reading.getField(index);
    }

    @Override
    public double getDouble(int index) throws InvalidRecordException {
      return (double) getLong(index);
    }

    @Override
    public boolean getBoolean(int index) throws InvalidRecordException {
      throw new InvalidRecordException(Reading.FIELD_NAMES.get(index) + " is not a boolean");
    }

    @Override
    public String getString(int index) throws InvalidRecordException {
      return Long.toString(getLong(index));
    }
  }
}
