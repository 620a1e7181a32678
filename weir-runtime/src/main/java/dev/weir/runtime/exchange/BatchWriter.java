package dev.weir.runtime.exchange;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.LittleEndian;
import dev.weir.state.KeyedStore;

/** Builds one batch in the layout of {@link BatchFormat}. */
final class BatchWriter {
  private final ByteArrayOutput output;
  private int partition = Integer.MIN_VALUE;
  private long offset;
  private long watermark;

  BatchWriter(byte[] initialArray) {
    output = new ByteArrayOutput(initialArray);
  }

  byte[] getArray() {
    return output.getArray();
  }

  int getLength() {
    return output.getLength();
  }

  <T> void appendRecord(RecordPosition position, ByteArrayOutput key, T value, Codec<T> codec) {
    long positionBits = encodePosition(position);
    int headerOffset = output.reserveBytes(Long.BYTES);
    output.writeBytes(key.getArray(), 0, key.getLength());
    codec.writeValue(value, output);
    writeHeader(headerOffset, positionBits, key.getLength());
  }

  <T> void appendRecord(RecordPosition position, long key, T value, Codec<T> codec) {
    long positionBits = encodePosition(position);
    int headerOffset = output.reserveBytes(2 * Long.BYTES);
    LittleEndian.putLong(output.getArray(), headerOffset + Long.BYTES, key);
    codec.writeValue(value, output);
    writeHeader(headerOffset, positionBits, Long.BYTES);
  }

  /** Returns the header's differences from the previous record, after a new base if needed. */
  private long encodePosition(RecordPosition position) {
    long offsetDelta = position.offset - offset;
    long watermarkDelta = position.watermark - watermark;
    offset = position.offset;
    watermark = position.watermark;
    if (position.partition != partition
        || ((offsetDelta >>> BatchFormat.OFFSET_BITS)
                | (watermarkDelta >>> BatchFormat.WATERMARK_BITS))
            != 0) {
      writeBase(position);
      return 0;
    }
    return (offsetDelta << BatchFormat.OFFSET_SHIFT)
        | (watermarkDelta << BatchFormat.WATERMARK_SHIFT);
  }

  private void writeBase(RecordPosition position) {
    partition = position.partition;
    output.writeLong(BatchFormat.BASE_MARKER);
    output.writeInt(position.partition);
    output.writeLong(position.offset);
    output.writeLong(position.watermark);
  }

  private void writeHeader(int headerOffset, long positionBits, int keyLength) {
    int valueLength = output.getLength() - headerOffset - Long.BYTES - keyLength;
    if (keyLength > KeyedStore.MAX_KEY_BYTES
        || (valueLength >>> BatchFormat.VALUE_LENGTH_BITS) != 0) {
      throw createSizeException(keyLength, valueLength);
    }
    LittleEndian.putLong(
        output.getArray(),
        headerOffset,
        valueLength | ((long) keyLength << BatchFormat.KEY_LENGTH_SHIFT) | positionBits);
  }

  private static IllegalArgumentException createSizeException(int keyLength, int valueLength) {
    return new IllegalArgumentException(
        "The key has %d bytes and the record %d; a key may have %d bytes, and a record less than 16 MiB"
            .formatted(keyLength, valueLength, KeyedStore.MAX_KEY_BYTES));
  }
}
