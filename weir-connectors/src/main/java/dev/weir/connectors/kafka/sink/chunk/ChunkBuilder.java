package dev.weir.connectors.kafka.sink.chunk;

import dev.weir.api.codec.ByteArrayOutput;
import java.nio.ByteBuffer;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Frames records and compresses them into chunks of {@link ChunkFormat}. It compresses a block as
 * soon as it is full, while the bytes are in the CPU cache, so it holds little uncompressed data.
 */
public final class ChunkBuilder {
  /** The varint size of a length from 64 to 8,191, which is the usual size of a row. */
  static final int USUAL_LENGTH_SIZE = 2;

  /** Slightly below a power of two, so that a usual row does not double the buffer. */
  private static final int BLOCK_BYTES = 31 << 10;

  /** A record's attributes and timestamp delta, which are both 0. */
  private static final int ZERO_FIELD_BYTES = 2;

  private static final int NULL_LENGTH_VARINT = 1;

  private final ByteArrayOutput block = new ByteArrayOutput(256);
  private final ByteArrayOutput compressedBlocks = new ByteArrayOutput(0);
  private int recordCount;
  private int completedByteCount;
  private int recordOffset;

  /** Returns a chunk of one record that has no key and no headers. */
  public static byte[] encodeValue(byte[] value) {
    ChunkBuilder builder = new ChunkBuilder();
    ByteArrayOutput output = builder.beginRecord();
    writeNullKey(output);
    Varints.writeVarint(value.length, output);
    output.writeBytes(value, 0, value.length);
    Varints.writeVarint(/* headerCount */ 0, output);
    builder.endRecord();
    return builder.finishChunk();
  }

  static void writeNullKey(ByteArrayOutput output) {
    output.writeByte(NULL_LENGTH_VARINT);
  }

  /**
   * Returns the output for the record's key, value and headers, to be followed by {@link
   * #endRecord}.
   */
  ByteArrayOutput beginRecord() {
    recordOffset = block.reserveBytes(USUAL_LENGTH_SIZE);
    block.writeByte(/* attributes */ 0);
    block.writeByte(/* timestampDelta */ 0);
    Varints.writeVarint(/* offsetDelta */ recordCount, block);
    return block;
  }

  void endRecord() {
    Varints.fillLengthPrefix(block, recordOffset, USUAL_LENGTH_SIZE);
    recordCount++;
    if (block.getLength() >= BLOCK_BYTES) compressBlock();
  }

  /**
   * Appends the records of {@code chunk} from {@code startIndex} up to, but excluding, {@code
   * endIndex}.
   */
  void copyRecords(byte[] chunk, int startIndex, int endIndex) {
    ByteBuffer records = ByteBuffer.wrap(ChunkFormat.decompressRecords(chunk));
    for (int index = 0; index < endIndex; index++) {
      int length = ByteUtils.readVarint(records);
      int endOffset = records.position() + length;
      if (index >= startIndex) {
        ByteUtils.readVarint(records.position(records.position() + ZERO_FIELD_BYTES));
        beginRecord()
            .writeBytes(records.array(), records.position(), endOffset - records.position());
        endRecord();
      }
      records.position(endOffset);
    }
  }

  /** Returns the uncompressed size of the records since the last chunk. */
  int getByteCount() {
    return completedByteCount + block.getLength();
  }

  /** Returns the records, of which there is at least one, and starts a new chunk. */
  byte[] finishChunk() {
    compressBlock();
    byte[] chunk = ChunkFormat.finishChunk(compressedBlocks, recordCount, completedByteCount);
    compressedBlocks.truncateTo(0);
    recordCount = 0;
    completedByteCount = 0;
    return chunk;
  }

  private void compressBlock() {
    ChunkFormat.appendBlocks(block, compressedBlocks);
    completedByteCount += block.getLength();
    block.truncateTo(0);
  }
}
