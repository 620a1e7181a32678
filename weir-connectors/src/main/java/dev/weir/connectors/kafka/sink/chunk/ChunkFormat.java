package dev.weir.connectors.kafka.sink.chunk;

import dev.weir.api.JobHaltedException;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;
import dev.weir.connectors.kafka.sink.client.ProducerIdentity;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * The stored form of staged rows: a version byte, the uncompressed size of the records, and one
 * Kafka record batch (magic 2) that is compressed as an LZ4 frame of independent blocks.
 *
 * <p>The batch's producer fields, timestamps and CRC are set by {@link #sealBatch}. Every record's
 * timestamp delta is 0, so the batch header alone determines all timestamps.
 */
public final class ChunkFormat {
  private static final byte VERSION = 1;
  private static final int UNCOMPRESSED_SIZE_OFFSET = 1;
  private static final int BATCH_OFFSET = 5;
  private static final int CRC_OFFSET = BATCH_OFFSET + DefaultRecordBatch.CRC_OFFSET;
  private static final int ATTRIBUTES_OFFSET = CRC_OFFSET + Integer.BYTES;
  private static final int BASE_TIMESTAMP_OFFSET = BATCH_OFFSET + 27;
  private static final int RECORD_COUNT_OFFSET =
      BATCH_OFFSET + DefaultRecordBatch.RECORDS_COUNT_OFFSET;
  private static final int FRAME_OFFSET = BATCH_OFFSET + DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

  /** The bytes of a batch up to and including its length field. */
  private static final int LOG_OVERHEAD_BYTES = Long.BYTES + Integer.BYTES;

  private static final short TRANSACTIONAL_ATTRIBUTE = 0x10;

  /** The magic number; independent blocks without checksums; 64 KiB blocks; the header checksum. */
  private static final byte[] FRAME_HEADER = {0x04, 0x22, 0x4d, 0x18, 0x60, 0x40, (byte) 0x82};

  private static final int HEADER_BYTES = FRAME_OFFSET + FRAME_HEADER.length;
  private static final int MAX_BLOCK_BYTES = 64 << 10;
  private static final int UNCOMPRESSED_BLOCK_FLAG = Integer.MIN_VALUE;
  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  private ChunkFormat() {}

  /**
   * Compresses {@code records} and appends them to the unfinished, possibly empty {@code chunk}.
   */
  static void appendBlocks(ByteArrayOutput records, ByteArrayOutput chunk) {
    if (chunk.getLength() == 0) chunk.reserveBytes(HEADER_BYTES);
    for (int start = 0; start < records.getLength(); start += MAX_BLOCK_BYTES) {
      int byteCount = Math.min(MAX_BLOCK_BYTES, records.getLength() - start);
      int capacity = COMPRESSOR.maxCompressedLength(byteCount);
      int sizeOffset = chunk.reserveBytes(Integer.BYTES + capacity);
      int blockOffset = sizeOffset + Integer.BYTES;
      int blockSize =
          COMPRESSOR.compress(
              records.getArray(), start, byteCount, chunk.getArray(), blockOffset, capacity);
      if (blockSize < byteCount) {
        LittleEndian.putInt(chunk.getArray(), sizeOffset, blockSize);
        chunk.truncateTo(blockOffset + blockSize);
      } else {
        chunk.truncateTo(sizeOffset);
        chunk.writeInt(byteCount | UNCOMPRESSED_BLOCK_FLAG);
        chunk.writeBytes(records.getArray(), start, byteCount);
      }
    }
  }

  /** Returns a copy of the blocks of {@link #appendBlocks}, with the headers and the end mark. */
  public static byte[] finishChunk(ByteArrayOutput blocks, int recordCount, int uncompressedSize) {
    blocks.writeInt(0);
    byte[] chunk = blocks.toByteArray();
    ByteBuffer.wrap(chunk)
        .put(VERSION)
        .putInt(uncompressedSize)
        .putLong(/* baseOffset */ 0)
        .putInt(getBatchSize(chunk) - LOG_OVERHEAD_BYTES)
        .putInt(RecordBatch.NO_PARTITION_LEADER_EPOCH)
        .put(RecordBatch.MAGIC_VALUE_V2)
        .putInt(/* crc */ 0)
        .putShort((short) (CompressionType.LZ4.id | TRANSACTIONAL_ATTRIBUTE))
        .putInt(/* lastOffsetDelta */ recordCount - 1)
        .position(RECORD_COUNT_OFFSET)
        .putInt(recordCount)
        .put(FRAME_HEADER);
    return chunk;
  }

  static void checkVersion(byte[] chunk) {
    if (chunk[0] != VERSION) {
      throw new JobHaltedException(
          "Staged Kafka output has format version %d, but this release reads %d. Run the release that wrote it."
              .formatted(chunk[0], VERSION));
    }
  }

  public static int getRecordCount(byte[] chunk) {
    return ByteBuffer.wrap(chunk).getInt(RECORD_COUNT_OFFSET);
  }

  /** Returns the size that a broker compares with {@code max.message.bytes}. */
  public static int getBatchSize(byte[] chunk) {
    return chunk.length - BATCH_OFFSET;
  }

  static int getUncompressedSize(byte[] chunk) {
    return ByteBuffer.wrap(chunk).getInt(UNCOMPRESSED_SIZE_OFFSET);
  }

  /** Returns a bound on the batch's size with any compression type, each of which may expand it. */
  static int getMaxRecompressedSize(byte[] chunk) {
    int uncompressedSize = getUncompressedSize(chunk);
    return 2 * HEADER_BYTES + uncompressedSize + uncompressedSize / 5;
  }

  /** Returns a view of the batch. */
  public static MemoryRecords getBatch(byte[] chunk) {
    return MemoryRecords.readableRecords(
        ByteBuffer.wrap(chunk).slice(BATCH_OFFSET, getBatchSize(chunk)));
  }

  /** Sets the fields that are known only at publication, and then the CRC. */
  public static void sealBatch(
      byte[] chunk, ProducerIdentity producer, int baseSequence, long timestampMillis) {
    ByteBuffer buffer = ByteBuffer.wrap(chunk);
    buffer
        .position(BASE_TIMESTAMP_OFFSET)
        .putLong(timestampMillis)
        .putLong(/* maxTimestamp */ timestampMillis)
        .putLong(producer.id())
        .putShort(producer.epoch())
        .putInt(baseSequence);
    CRC32C checksum = new CRC32C();
    checksum.update(chunk, ATTRIBUTES_OFFSET, chunk.length - ATTRIBUTES_OFFSET);
    buffer.putInt(CRC_OFFSET, (int) checksum.getValue());
  }

  /** Returns the batch's records in their uncompressed wire format. */
  static byte[] decompressRecords(byte[] chunk) {
    byte[] records = new byte[getUncompressedSize(chunk)];
    int offset = HEADER_BYTES;
    for (int length = 0; length < records.length; ) {
      int blockHeader = LittleEndian.getInt(chunk, offset);
      int blockSize = blockHeader & ~UNCOMPRESSED_BLOCK_FLAG;
      offset += Integer.BYTES;
      if (blockHeader == blockSize) {
        length += DECOMPRESSOR.decompress(chunk, offset, blockSize, records, length);
      } else {
        System.arraycopy(chunk, offset, records, length, blockSize);
        length += blockSize;
      }
      offset += blockSize;
    }
    return records;
  }
}
