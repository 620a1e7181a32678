package dev.weir.connectors.kafka.source;

import dev.weir.api.ConfigurationException;
import dev.weir.api.source.PartitionPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/**
 * Finds a position again in a mirror of its topic, whose offsets differ.
 *
 * <p>A <em>fingerprint</em> has a time, and the count and digest of all committed records from the
 * first one that is not before that time up to the position. A log has only one such first record,
 * so a fingerprint never matches at two offsets, however often the records repeat.
 *
 * <p>One record whose time is far ahead moves that first record far back, where a mirror may not
 * reach. The fingerprint then starts at a later record, which it names by a digest of its own,
 * provided that no equal record precedes it.
 */
record MirrorPositions(TopicInspector inspector, TopicMetadata metadata) {
  private static final String FORMAT_TAG = "kafkarecords1";

  /** Also has the digest of its first record. */
  private static final String NAMED_START_TAG = "kafkarecords2";

  /** The fingerprint of a position that no record precedes. */
  private static final String LOG_START = FORMAT_TAG + " start";

  private static final Pattern FINGERPRINT_PATTERN =
      Pattern.compile(
          "kafkarecords[12] (\\d{1,19}) (\\d{1,18}) ([0-9a-f]{64})(?: ([0-9a-f]{64}))?");

  /** The time is the latest among the first half of about this many offsets before the position. */
  private static final int SAMPLE_OFFSET_COUNT = 1024;

  /** The timestamps, keys and values of records. Some mirrors add headers. */
  private static final class RecordDigest {
    private final MessageDigest digest;
    long recordCount;

    RecordDigest() {
      try {
        digest = MessageDigest.getInstance("SHA-256");
      } catch (NoSuchAlgorithmException exception) {
        throw new IllegalStateException("Every JDK provides SHA-256", exception);
      }
    }

    void addRecord(Record record) {
      recordCount++;
      digest.update(
          ByteBuffer.allocate(Long.BYTES + 2 * Integer.BYTES)
              .putLong(record.timestamp())
              .putInt(record.keySize())
              .putInt(record.valueSize())
              .flip());
      addBytes(record.key());
      addBytes(record.value());
    }

    private void addBytes(@Nullable ByteBuffer bytes) {
      if (bytes != null) digest.update(bytes.duplicate());
    }

    static String digestRecord(Record record) {
      RecordDigest single = new RecordDigest();
      single.addRecord(record);
      return single.formatDigest();
    }

    String formatDigest() {
      return HexFormat.of().formatHex(digest.digest());
    }
  }

  /** Returns an empty text if the records before {@code position} are deleted or have no time. */
  String computeFingerprint(KafkaPosition position) throws IOException {
    int partition = position.partition();
    long endOffset = position.offset();
    long firstOffset = listOffset(partition, ListOffsetsRequest.EARLIEST_TIMESTAMP);
    if (firstOffset > endOffset) return "";
    DivergenceCheck divergence = new DivergenceCheck(inspector);
    divergence.verifyPosition(metadata, position);
    divergence.verifyChecksums(metadata, new ReadPosition(position), /* connectionCount= */ 0);
    LongSummaryStatistics times = new LongSummaryStatistics();
    long sampleOffset = endOffset;
    for (long count = SAMPLE_OFFSET_COUNT; times.getCount() == 0; count *= 16) {
      sampleOffset = Math.max(firstOffset, endOffset - count);
      var _ =
          createSearch()
              .findRecord(
                  partition,
                  sampleOffset,
                  endOffset,
                  record -> {
                    times.accept(record.timestamp());
                    return times.getCount() == SAMPLE_OFFSET_COUNT / 2;
                  });
      if (times.getCount() == 0 && sampleOffset == firstOffset)
        return firstOffset == 0 ? LOG_START : "";
    }
    if (times.getMax() < 0) return "";
    long time = times.getMax();
    long startOffset = findFirstOffset(partition, time, endOffset);
    if (startOffset == endOffset) return "";
    if (startOffset < sampleOffset) {
      RecordDigest first = new RecordDigest();
      long namedOffset =
          createSearch()
              .findRecord(
                  partition,
                  sampleOffset,
                  endOffset,
                  record -> {
                    if (record.timestamp() == time) first.addRecord(record);
                    return first.recordCount > 0;
                  });
      String name = first.formatDigest();
      if (findNamedRecord(partition, time, name, startOffset, namedOffset) == namedOffset)
        return String.join(
            " ", NAMED_START_TAG, describeRecords(partition, time, namedOffset, endOffset), name);
    }
    return FORMAT_TAG + " " + describeRecords(partition, time, startOffset, endOffset);
  }

  private String describeRecords(int partition, long time, long startOffset, long endOffset)
      throws IOException {
    RecordDigest digest = new RecordDigest();
    var _ =
        createSearch()
            .findRecord(
                partition,
                startOffset,
                endOffset,
                record -> {
                  digest.addRecord(record);
                  return false;
                });
    return time + " " + digest.recordCount + " " + digest.formatDigest();
  }

  /** Returns {@code endOffset} if no record in the range has that time and digest. */
  private long findNamedRecord(
      int partition, long time, String digest, long startOffset, long endOffset)
      throws IOException {
    return createSearch()
        .findRecord(
            partition,
            startOffset,
            endOffset,
            record ->
                record.timestamp() == time && RecordDigest.digestRecord(record).equals(digest));
  }

  /** Throws {@link ConfigurationException} unless this topic has the records of the fingerprint. */
  PartitionPosition translatePosition(KafkaPosition saved, String fingerprint) throws IOException {
    int partition = saved.partition();
    if (saved.isBounded()) throw createRefusal(saved, "the end of a --bounded job is an offset");
    if (partition >= metadata.partitionCount())
      throw createRefusal(saved, "it has only %d partitions".formatted(metadata.partitionCount()));
    long firstOffset = listOffset(partition, ListOffsetsRequest.EARLIEST_TIMESTAMP);
    if (fingerprint.equals(LOG_START) && firstOffset > 0)
      throw createRefusal(saved, "it has deleted the offsets below " + firstOffset);
    long offset = fingerprint.equals(LOG_START) ? 0 : findEnd(saved, fingerprint, firstOffset);
    PartitionPosition position =
        KafkaPosition.createUnbounded(
                metadata.identity(), partition, offset, KafkaPosition.NO_EPOCH)
            .withOffset(offset, inspector.identifyPrecedingBatch(metadata, partition, offset))
            .encodePosition(false);
    return new PartitionPosition(partition, offset, false, position.details(), firstOffset);
  }

  private long findEnd(KafkaPosition saved, String fingerprint, long firstOffset)
      throws IOException {
    Matcher fields = FINGERPRINT_PATTERN.matcher(fingerprint);
    if (!fields.matches())
      throw createRefusal(saved, "the backup has no fingerprint of the records before it");
    int partition = saved.partition();
    long recordCount = Long.parseLong(fields.group(2));
    long endOffset = listOffset(partition, ListOffsetsRequest.LATEST_TIMESTAMP);
    long time = Long.parseLong(fields.group(1));
    long startOffset = findFirstOffset(partition, time, endOffset);
    // An earlier record with that time may have been deleted.
    boolean mayBeDeleted = startOffset == firstOffset && firstOffset > 0;
    if (fields.group(4) != null) {
      startOffset = findNamedRecord(partition, time, fields.group(4), startOffset, endOffset);
      mayBeDeleted &= startOffset == endOffset;
    }
    if (mayBeDeleted) throw createRefusal(saved, "it has deleted the offsets below " + firstOffset);
    RecordDigest digest = new RecordDigest();
    long lastOffset =
        createSearch()
            .findRecord(
                partition,
                startOffset,
                endOffset,
                record -> {
                  digest.addRecord(record);
                  return digest.recordCount == recordCount;
                });
    if (lastOffset == endOffset)
      throw createRefusal(
          saved,
          "it ends before that position, or lacks the records there. An earlier backup may fit");
    if (!digest.formatDigest().equals(fields.group(3)))
      throw createRefusal(
          saved,
          "its records at the offsets %d to %d differ from those before that position, in a key, value, timestamp or order"
              .formatted(startOffset, lastOffset));
    return lastOffset + 1;
  }

  /**
   * Returns {@code endOffset} if no committed record below it is at or after {@code timeMillis}.
   */
  private long findFirstOffset(int partition, long timeMillis, long endOffset) throws IOException {
    long offset =
        inspector
            .listOffsets(metadata, List.of(partition), timeMillis)
            .getOrDefault(partition, -1L);
    return offset < 0
        ? endOffset
        : createSearch().findOffset(partition, timeMillis, offset, endOffset);
  }

  private long listOffset(int partition, long timestamp) throws IOException {
    return KafkaSource.getOffset(
        inspector.listOffsets(metadata, List.of(partition), timestamp), partition);
  }

  private TimestampSearch createSearch() {
    return new TimestampSearch(inspector, metadata);
  }

  private ConfigurationException createRefusal(KafkaPosition saved, String cause) {
    return new ConfigurationException(
        "Cannot verify where Kafka topic %s continues partition=%d offset=%d of topic %s: %s."
            .formatted(
                metadata.identity().topicName(),
                saved.partition(),
                saved.offset(),
                saved.topic().topicName(),
                cause));
  }
}
