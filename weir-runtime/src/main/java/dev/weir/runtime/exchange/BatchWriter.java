package dev.weir.runtime.exchange;

import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.LittleEndian;
import dev.weir.state.KeyedStore;
import java.util.Arrays;

/**
 * Builds one batch in the layout of {@link BatchFormat}. It is the codec's output, and not a {@link
 * ByteArrayOutput}, so that the compiled write of a small record has no call that grows the array.
 */
final class BatchWriter implements BinaryOutput {
  /** The free bytes with which a record starts. */
  static final int MARGIN_BYTES = 128;

  private byte[] bytes;
  private int length;
  private int partition = Integer.MIN_VALUE;
  private long offset;
  private long watermark;

  BatchWriter(byte[] initialArray) {
    bytes = initialArray;
  }

  byte[] getArray() {
    return bytes;
  }

  int getLength() {
    return length;
  }

  <T> void appendRecord(RecordPosition position, ByteArrayOutput key, T value, Codec<T> codec) {
    long positionBits = encodePosition(position);
    int headerOffset = reserveBytes(Long.BYTES);
    writeBytes(key.getArray(), 0, key.getLength());
    codec.writeValue(value, this);
    writeHeader(headerOffset, positionBits, key.getLength());
  }

  <T> void appendRecord(RecordPosition position, long key, T value, Codec<T> codec) {
    long positionBits = encodePosition(position);
    int headerOffset = reserveBytes(2 * Long.BYTES);
    LittleEndian.putLong(bytes, headerOffset + Long.BYTES, key);
    codec.writeValue(value, this);
    writeHeader(headerOffset, positionBits, Long.BYTES);
  }

  /** Returns the header's differences from the previous record, after a new base if needed. */
  private long encodePosition(RecordPosition position) {
    if (bytes.length - length < MARGIN_BYTES) growArray(MARGIN_BYTES);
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
    writeLong(BatchFormat.BASE_MARKER);
    writeInt(position.partition);
    writeLong(position.offset);
    writeLong(position.watermark);
  }

  private void writeHeader(int headerOffset, long positionBits, int keyLength) {
    int valueLength = length - headerOffset - Long.BYTES - keyLength;
    if (keyLength > KeyedStore.MAX_KEY_BYTES
        || (valueLength >>> BatchFormat.VALUE_LENGTH_BITS) != 0) {
      throw createSizeException(keyLength, valueLength);
    }
    LittleEndian.putLong(
        bytes,
        headerOffset,
        valueLength | ((long) keyLength << BatchFormat.KEY_LENGTH_SHIFT) | positionBits);
  }

  private static IllegalArgumentException createSizeException(int keyLength, int valueLength) {
    return new IllegalArgumentException(
        "The key has %d bytes and the record %d; a key may have %d bytes, and a record less than 16 MiB"
            .formatted(keyLength, valueLength, KeyedStore.MAX_KEY_BYTES));
  }

  @Override
  public void writeByte(int value) {
    int index = reserveBytes(1);
    bytes[index] = (byte) value;
  }

  @Override
  public void writeInt(int value) {
    int index = reserveBytes(Integer.BYTES);
    LittleEndian.putInt(bytes, index, value);
  }

  @Override
  public void writeLong(long value) {
    int index = reserveBytes(Long.BYTES);
    LittleEndian.putLong(bytes, index, value);
  }

  @Override
  public void writeBytes(byte[] source, int sourceOffset, int count) {
    int index = reserveBytes(count);
    System.arraycopy(source, sourceOffset, bytes, index, count);
  }

  private int reserveBytes(int count) {
    int index = length;
    if (count > bytes.length - index) growArray(count);
    length = index + count;
    return index;
  }

  private void growArray(int count) {
    bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(length, count), bytes.length * 2));
  }
}
