package dev.weir.connectors.kafka.source;

import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.SourceReader;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The partitions of one {@link KafkaTableReader} in Kafka. Each method may block. */
interface TableLog<T> {
  /**
   * What a confirmed leader has reported. {@code start} is the partition's first offset. {@code
   * endOffset} follows all committed rows, including those behind an open transaction.
   */
  record Observation(int leaderEpoch, PartitionPosition start, long endOffset) {}

  /** Returns an observation of each partition. */
  Map<Integer, Observation> observePartitions() throws IOException;

  SourceReader<T> openReader(List<PartitionPosition> positions, GapPolicy gapPolicy)
      throws IOException;

  /**
   * Opens a reader that passes all gaps, and that gives the key of a record with an invalid row.
   */
  SourceReader<T> openRereader(List<PartitionPosition> positions) throws IOException;
}
