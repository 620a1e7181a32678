package dev.weir.runtime.exchange;

/**
 * The layout of a batch: a sequence of records, each an 8-byte header, the key and the value. The
 * header packs both lengths, and the offset and watermark as differences from the previous record.
 * Where the differences do not fit, a {@link #BASE_MARKER} with the partition, offset and watermark
 * precedes the record. A batch starts with one, so the concatenation of two batches is a batch. In
 * an ordered shuffle, each value starts with the record's 8-byte sequence.
 */
final class BatchFormat {
  static final long BASE_MARKER = -1;
  static final int BASE_BYTES = Integer.BYTES + 3 * Long.BYTES;
  static final int VALUE_LENGTH_BITS = 24;
  static final int KEY_LENGTH_BITS = 13;
  static final int OFFSET_BITS = 13;
  static final int WATERMARK_BITS = 14;
  static final int KEY_LENGTH_SHIFT = VALUE_LENGTH_BITS;
  static final int OFFSET_SHIFT = KEY_LENGTH_SHIFT + KEY_LENGTH_BITS;
  static final int WATERMARK_SHIFT = OFFSET_SHIFT + OFFSET_BITS;

  private BatchFormat() {}

  /** Returns the size of the record that has {@code header}, with that header. */
  static int computeRecordBytes(long header) {
    return Long.BYTES
        + extractField(header, KEY_LENGTH_SHIFT, KEY_LENGTH_BITS)
        + extractField(header, 0, VALUE_LENGTH_BITS);
  }

  static int extractField(long header, int shift, int bitCount) {
    return (int) (header >>> shift) & ((1 << bitCount) - 1);
  }
}
