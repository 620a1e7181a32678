package dev.weir.connectors.kafka.sink;

import dev.weir.api.codec.ByteArrayOutput;
import java.nio.ByteBuffer;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** Builds chunks of {@link ChunkFormat} from records of any content. */
final class ChunkBuilder {
  /** A record's attributes and timestamp delta, which are both 0. */
  private static final int ZERO_FIELD_BYTES = 2;

  private final ByteArrayOutput records = new ByteArrayOutput(256);
  private int recordCount;

  /** Returns a chunk of one record that has no key and no headers. */
  static byte[] encodeValue(byte[] value) {
    ByteArrayOutput content = new ByteArrayOutput(value.length);
    Varints.writeNullLength(content);
    Varints.writeVarint(value.length, content);
    content.writeBytes(value, 0, value.length);
    Varints.writeVarint(/* headerCount */ 0, content);
    ChunkBuilder builder = new ChunkBuilder();
    builder.appendRecord(content.getArray(), 0, content.getLength());
    return builder.finishChunk();
  }

  /**
   * Writes what lies between the length and the key of the record with index {@code offsetDelta}.
   */
  static void writeRecordPosition(int offsetDelta, ByteArrayOutput output) {
    output.writeByte(/* attributes */ 0);
    output.writeByte(/* timestampDelta */ 0);
    Varints.writeVarint(offsetDelta, output);
  }

  /**
   * Appends the records of {@code chunk} from {@code startIndex} up to, but excluding, {@code
   * endIndex}.
   */
  void copyRecords(byte[] chunk, int startIndex, int endIndex) {
    ByteBuffer input = ByteBuffer.wrap(ChunkFormat.decompressRecords(chunk));
    for (int index = 0; index < endIndex; index++) {
      int length = ByteUtils.readVarint(input);
      int endOffset = input.position() + length;
      if (index >= startIndex) {
        ByteUtils.readVarint(input.position(input.position() + ZERO_FIELD_BYTES));
        appendRecord(input.array(), input.position(), endOffset - input.position());
      }
      input.position(endOffset);
    }
  }

  /** Returns the uncompressed size of the records since the last chunk. */
  int getByteCount() {
    return records.getLength();
  }

  /** Returns the records, of which there is at least one, and starts a new chunk. */
  byte[] finishChunk() {
    ByteArrayOutput blocks = new ByteArrayOutput(records.getLength() / 2);
    ChunkFormat.appendBlocks(records, blocks);
    byte[] chunk = ChunkFormat.finishChunk(blocks, recordCount, records.getLength());
    records.truncateTo(0);
    recordCount = 0;
    return chunk;
  }

  /** Appends a record whose key, value and headers are in {@code content}. */
  private void appendRecord(byte[] content, int offset, int length) {
    Varints.writeVarint(ZERO_FIELD_BYTES + Varints.getVarintSize(recordCount) + length, records);
    writeRecordPosition(recordCount++, records);
    records.writeBytes(content, offset, length);
  }
}
