package dev.weir.connectors.kafka.sink;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;

/**
 * The variable parts of one record, for {@link TemplateCompressor}. They are written in any order.
 */
final class RecordFields {
  /** Readable bytes after the last field, so that fields can be read in whole words. */
  static final int PADDING_BYTES = 2 * Long.BYTES;

  final ByteArrayOutput bytes = new ByteArrayOutput(128);
  final int[] offsets;
  final int[] lengths;

  RecordFields(int fieldCount) {
    offsets = new int[fieldCount];
    lengths = new int[fieldCount];
  }

  /** Declares the bytes from {@code offset} on to be the field with {@code fieldIndex}. */
  void endField(int fieldIndex, int offset) {
    offsets[fieldIndex] = offset;
    lengths[fieldIndex] = bytes.getLength() - offset;
  }

  /** Returns the number of leading bytes that a field has in common with {@code other}'s. */
  int countCommonBytes(int fieldIndex, RecordFields other) {
    int limit = Math.min(lengths[fieldIndex], other.lengths[fieldIndex]);
    for (int count = 0; ; count += Long.BYTES) {
      long difference =
          LittleEndian.getLong(bytes.getArray(), offsets[fieldIndex] + count)
              ^ LittleEndian.getLong(other.bytes.getArray(), other.offsets[fieldIndex] + count);
      if (difference != 0 || count + Long.BYTES >= limit) {
        return Math.min(limit, count + (Long.numberOfTrailingZeros(difference) >>> 3));
      }
    }
  }
}
