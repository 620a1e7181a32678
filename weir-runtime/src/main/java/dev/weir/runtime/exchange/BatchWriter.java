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

  ByteArrayOutput getOutput() {
    return output;
  }

  <T> void appendRecord(RecordPosition position, ByteArrayOutput key, T value, Codec<T> codec) {
    long offsetDelta = position.offset - offset;
    long watermarkDelta = position.watermark - watermark;
    if (position.partition != partition
        || ((offsetDelta >>> BatchFormat.OFFSET_BITS)
                | (watermarkDelta >>> BatchFormat.WATERMARK_BITS))
            != 0) {
      writeBase(position);
      offsetDelta = 0;
      watermarkDelta = 0;
    }
    offset = position.offset;
    watermark = position.watermark;

    int keyLength = key.getLength();
    int headerOffset = output.reserveBytes(Long.BYTES + keyLength);
    if (keyLength == Long.BYTES) {
      LittleEndian.putLong(
          output.getArray(), headerOffset + Long.BYTES, LittleEndian.getLong(key.getArray(), 0));
    } else {
      System.arraycopy(key.getArray(), 0, output.getArray(), headerOffset + Long.BYTES, keyLength);
    }
    codec.writeValue(value, output);
    int valueLength = output.getLength() - headerOffset - Long.BYTES - keyLength;
    if (keyLength > KeyedStore.MAX_KEY_BYTES
        || (valueLength >>> BatchFormat.VALUE_LENGTH_BITS) != 0) {
      throw createSizeException(keyLength, valueLength);
    }
    LittleEndian.putLong(
        output.getArray(),
        headerOffset,
        valueLength
            | ((long) keyLength << BatchFormat.KEY_LENGTH_SHIFT)
            | (offsetDelta << BatchFormat.OFFSET_SHIFT)
            | (watermarkDelta << BatchFormat.WATERMARK_SHIFT));
  }

  private void writeBase(RecordPosition position) {
    partition = position.partition;
    output.writeLong(BatchFormat.BASE_MARKER);
    output.writeInt(position.partition);
    output.writeLong(position.offset);
    output.writeLong(position.watermark);
  }

  private static IllegalArgumentException createSizeException(int keyLength, int valueLength) {
    return new IllegalArgumentException(
        "The key has %d bytes and the record %d; a key may have %d bytes, and a record less than 16 MiB"
            .formatted(keyLength, valueLength, KeyedStore.MAX_KEY_BYTES));
  }
}
