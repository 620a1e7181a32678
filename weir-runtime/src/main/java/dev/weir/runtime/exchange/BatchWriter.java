package dev.weir.runtime.exchange;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;
import dev.weir.state.KeyedStore;

/** Builds one batch in the layout of {@link BatchFormat}. */
final class BatchWriter {
  private final int receiverTask;
  private final ByteArrayOutput output;
  private int partition = Integer.MIN_VALUE;
  private long offset;
  private long watermark;
  private int headerOffset;
  private long positionBits;
  private int endedLength;

  BatchWriter(int receiverTask, byte[] initialArray) {
    this.receiverTask = receiverTask;
    output = new ByteArrayOutput(initialArray);
  }

  int getReceiverTask() {
    return receiverTask;
  }

  ByteArrayOutput getOutput() {
    return output;
  }

  byte[] getArray() {
    return output.getArray();
  }

  int getLength() {
    return endedLength;
  }

  /** Must be followed by the key and the value in {@link #getOutput}, and {@link #endRecord}. */
  void beginRecord(RecordPosition position) {
    positionBits = encodePosition(position);
    headerOffset = output.reserveBytes(Long.BYTES);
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

  /** Returns the number of bytes that the record added. */
  int endRecord(int keyLength) {
    int previousLength = endedLength;
    endedLength = output.getLength();
    int valueLength = endedLength - headerOffset - Long.BYTES - keyLength;
    if (keyLength > KeyedStore.MAX_KEY_BYTES
        || (valueLength >>> BatchFormat.VALUE_LENGTH_BITS) != 0) {
      throw createSizeException(keyLength, valueLength);
    }
    LittleEndian.putLong(
        output.getArray(),
        headerOffset,
        valueLength | ((long) keyLength << BatchFormat.KEY_LENGTH_SHIFT) | positionBits);
    return endedLength - previousLength;
  }

  private static IllegalArgumentException createSizeException(int keyLength, int valueLength) {
    String message =
        "The key has %d bytes and the record %d; a key may have %d bytes, and a record less than 16 MiB"
            .formatted(keyLength, valueLength, KeyedStore.MAX_KEY_BYTES);
    return keyLength > KeyedStore.MAX_KEY_BYTES
        ? new KeyTooLongException(message)
        : new IllegalArgumentException(message);
  }
}
