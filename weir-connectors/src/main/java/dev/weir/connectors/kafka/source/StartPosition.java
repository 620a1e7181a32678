package dev.weir.connectors.kafka.source;

import dev.weir.api.ConfigurationException;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Where a new job starts to read. It is resolved once, and the offsets are saved with the job. */
sealed interface StartPosition {
  /** The searches of one topic. */
  record OffsetLookup(TopicInspector inspector, TopicMetadata metadata, List<Integer> partitions) {
    /** Returns an offset of each partition, as {@link TopicInspector#listOffsets} does. */
    Map<Integer, Long> listOffsets(long timestamp) throws IOException {
      return inspector.listOffsets(metadata, partitions, timestamp);
    }
  }

  /** Returns the first offset to read of each partition. */
  Map<Integer, Long> resolveOffsets(OffsetLookup lookup) throws IOException;

  /** Parses the option {@code start}, or throws {@link IllegalArgumentException}. */
  static StartPosition parsePosition(String text) {
    if (text.equals("earliest")) return new Earliest();
    if (text.equals("latest")) return new Latest();
    try {
      if (text.contains("T")) return new AtTime(OffsetDateTime.parse(text).toInstant());
      Map<Integer, Long> offsets = new HashMap<>();
      String[] entries = text.split(",", -1);
      for (String entry : entries) {
        String[] pair = entry.split(":", -1);
        if (pair.length == 2) offsets.put(Integer.valueOf(pair[0]), Long.valueOf(pair[1]));
      }
      if (offsets.size() == entries.length) return new AtOffsets(offsets);
    } catch (DateTimeException | NumberFormatException _) {
      // The message below names all forms.
    }
    throw new IllegalArgumentException(
        "expected earliest, latest, a time such as 2027-01-31T08:00:00Z, or"
            + " PARTITION:OFFSET[,PARTITION:OFFSET] with each partition at most once");
  }

  record Earliest() implements StartPosition {
    @Override
    public Map<Integer, Long> resolveOffsets(OffsetLookup lookup) throws IOException {
      return lookup.listOffsets(ListOffsetsRequest.EARLIEST_TIMESTAMP);
    }
  }

  /** The last stable offset, so the records of an open transaction are read when it commits. */
  record Latest() implements StartPosition {
    @Override
    public Map<Integer, Long> resolveOffsets(OffsetLookup lookup) throws IOException {
      return lookup.listOffsets(ListOffsetsRequest.LATEST_TIMESTAMP);
    }
  }

  /** The first record whose Kafka timestamp is not before {@code time}, or else the end. */
  record AtTime(Instant time) implements StartPosition {
    @Override
    public Map<Integer, Long> resolveOffsets(OffsetLookup lookup) throws IOException {
      if (time.isBefore(Instant.EPOCH) || time.isAfter(Instant.now())) {
        throw new ConfigurationException(
            "start=%s is not between 1970 and the present, so its offsets cannot be known"
                .formatted(time));
      }
      // The ends come first: a record that is appended between the two requests lies after them.
      Map<Integer, Long> offsets = new HashMap<>(new Latest().resolveOffsets(lookup));
      long timeMillis = time.plusNanos(999_999).toEpochMilli(); // Rounds up.
      TimestampSearch search = new TimestampSearch(lookup.inspector(), lookup.metadata());
      for (Map.Entry<Integer, Long> match : lookup.listOffsets(timeMillis).entrySet()) {
        int partition = match.getKey();
        Long endOffset = offsets.get(partition);
        if (match.getValue() >= 0 && endOffset != null)
          offsets.put(
              partition, search.findOffset(partition, timeMillis, match.getValue(), endOffset));
      }
      return offsets;
    }
  }

  /** A partition that is not listed starts at its first offset. */
  record AtOffsets(Map<Integer, Long> offsetsByPartition) implements StartPosition {
    @Override
    public Map<Integer, Long> resolveOffsets(OffsetLookup lookup) throws IOException {
      Map<Integer, Long> offsets = new HashMap<>(new Earliest().resolveOffsets(lookup));
      Map<Integer, Long> endOffsets = new Latest().resolveOffsets(lookup);
      offsetsByPartition.forEach(
          (partition, offset) -> {
            Long firstOffset = offsets.put(partition, offset);
            Long endOffset = endOffsets.get(partition);
            if (firstOffset == null || endOffset == null) {
              throw new ConfigurationException(
                  "start names partition=%d, but the topic has %d partitions"
                      .formatted(partition, endOffsets.size()));
            }
            if (offset < firstOffset || offset > endOffset) {
              throw new ConfigurationException(
                  "start names offset=%d of partition=%d; expected %d to %d, which the log has"
                      .formatted(offset, partition, firstOffset, endOffset));
            }
          });
      return offsets;
    }
  }
}
