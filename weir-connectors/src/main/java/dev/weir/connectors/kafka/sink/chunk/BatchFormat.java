package dev.weir.connectors.kafka.sink.chunk;

import dev.weir.connectors.kafka.NativeCodecs;
import dev.weir.connectors.kafka.sink.client.ProducerIdentity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * The header of a Kafka record batch (magic 2), which fills its buffer from position 0. Every
 * record's timestamp delta is 0, so the header alone determines all timestamps.
 *
 * <p>A <em>batch chunk</em> is the byte 1, four ignored bytes and a batch. It carries a commit
 * record to its writer, and earlier releases staged all rows in this form.
 */
public final class BatchFormat {
  private static final byte CHUNK_VERSION = 1;
  private static final int CHUNK_HEADER_BYTES = 5;
  private static final int ATTRIBUTES_OFFSET = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
  private static final int BASE_TIMESTAMP_OFFSET = 27;

  /** The bytes of a batch up to and including its length field. */
  private static final int LOG_OVERHEAD_BYTES = Long.BYTES + Integer.BYTES;

  private static final short TRANSACTIONAL_ATTRIBUTE = 0x10;

  private BatchFormat() {}

  /** Sets all fields but those of {@link #sealBatch}. */
  static void writeHeader(ByteBuffer batch, CompressionType compression, int recordCount) {
    batch
        .duplicate()
        .putLong(/* baseOffset */ 0)
        .putInt(batch.limit() - LOG_OVERHEAD_BYTES)
        .putInt(RecordBatch.NO_PARTITION_LEADER_EPOCH)
        .put(RecordBatch.MAGIC_VALUE_V2)
        .putInt(/* crc */ 0)
        .putShort((short) (compression.id | TRANSACTIONAL_ATTRIBUTE))
        .putInt(/* lastOffsetDelta */ recordCount - 1)
        .putInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET, recordCount);
  }

  /** Sets the producer fields and the timestamps, and then the CRC. */
  public static void sealBatch(
      ByteBuffer batch, ProducerIdentity producer, int baseSequence, long timestampMillis) {
    batch
        .duplicate()
        .position(BASE_TIMESTAMP_OFFSET)
        .putLong(timestampMillis)
        .putLong(/* maxTimestamp */ timestampMillis)
        .putLong(producer.id())
        .putShort(producer.epoch())
        .putInt(baseSequence);
    CRC32C checksum = new CRC32C();
    checksum.update(batch.duplicate().position(ATTRIBUTES_OFFSET));
    batch.putInt(DefaultRecordBatch.CRC_OFFSET, (int) checksum.getValue());
  }

  public static int getRecordCount(ByteBuffer batch) {
    return batch.getInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET);
  }

  public static MemoryRecords viewRecords(ByteBuffer batch) {
    return MemoryRecords.readableRecords(batch.duplicate());
  }

  static byte[] wrapAsChunk(ByteBuffer batch) {
    return ByteBuffer.allocate(CHUNK_HEADER_BYTES + batch.limit())
        .put(CHUNK_VERSION)
        .position(CHUNK_HEADER_BYTES)
        .put(batch)
        .array();
  }

  static boolean isBatchChunk(byte[] chunk) {
    return chunk[0] == CHUNK_VERSION;
  }

  static Iterable<Record> readChunkRecords(String topicName, byte[] chunk) throws IOException {
    MemoryRecords records =
        viewRecords(ByteBuffer.wrap(chunk).position(CHUNK_HEADER_BYTES).slice());
    NativeCodecs.PROCESS.loadCodecs(topicName, records.batches());
    return records.records();
  }
}
