package dev.weir.testkit.verification;

import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.RereadHistory;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A table's source whose readers begin with the rereads of a partition that its position lacks.
 *
 * @param rereads each reread of {@code rereadPartition}
 * @param isDelayed whether the readers leave the rereads due
 */
record RereadingSource<T>(
    Source<T> log, int rereadPartition, List<Reread<T>> rereads, boolean isDelayed)
    implements Source<T> {
  RereadingSource(Source<T> log, int rereadPartition, List<Reread<T>> rereads) {
    this(log, rereadPartition, rereads, /* isDelayed= */ false);
  }

  /** The {@code invalidRecords} follow the {@code records}, and the gap at {@code gapOffset}. */
  record Reread<T>(List<T> records, List<T> invalidRecords, long startOffset, long gapOffset) {
    Reread(List<T> records) {
      this(records, List.of(), 0, 0);
    }
  }

  @Override
  public String describeLocation() {
    return log.describeLocation();
  }

  @Override
  public List<PartitionPosition> discoverPartitions(List<PartitionPosition> savedPositions)
      throws IOException {
    return log.discoverPartitions(savedPositions);
  }

  @Override
  public boolean isBounded() {
    return log.isBounded();
  }

  /** The details have one character for each reread. */
  @Override
  public RereadHistory getRereadHistory(PartitionPosition position) {
    RereadHistory history = RereadHistory.EMPTY;
    for (Reread<T> reread : rereads.subList(0, position.details().length()))
      history = history.addReread(reread.startOffset(), reread.gapOffset());
    return history;
  }

  @Override
  public boolean isRereadDue(PartitionPosition position) {
    return position.partition() == rereadPartition && position.details().length() < rereads.size();
  }

  @Override
  public SourceReader<T> openReader(List<PartitionPosition> positions, Runnable dataListener)
      throws IOException {
    SourceReader<T> reader = log.openReader(positions, dataListener);
    Map<Integer, String> detailsByPartition = new HashMap<>();
    positions.forEach(position -> detailsByPartition.put(position.partition(), position.details()));
    return new SourceReader<>() {
      @Override
      public ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<T> consumer)
          throws IOException {
        PartitionPosition position = getPosition(partition);
        int generation = position.details().length();
        if (isDelayed || !isRereadDue(position))
          return reader.readRecords(partition, maxRecordCount, consumer);
        Reread<T> reread = rereads.get(generation);
        for (T record : reread.records()) consumer.acceptRereadRecord(position.offset(), record);
        for (T record : reread.invalidRecords())
          consumer.acceptInvalidRereadRecord(position.offset(), record, reread.gapOffset(), false);
        detailsByPartition.put(partition, position.details() + "+");
        return ReadStatus.AVAILABLE;
      }

      @Override
      public PartitionPosition getPosition(int partition) {
        return new PartitionPosition(
            partition,
            reader.getPosition(partition).offset(),
            false,
            detailsByPartition.get(partition));
      }

      @Override
      public void close() {
        reader.close();
      }
    };
  }
}
