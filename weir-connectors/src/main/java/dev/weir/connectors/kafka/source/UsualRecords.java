package dev.weir.connectors.kafka.source;

import dev.weir.api.codec.LittleEndian;

/**
 * Locates the records that producers usually write, in a third of the instructions that any record
 * takes: consecutive offsets, less than 64 bytes each, and deltas of one or two bytes. The fields
 * up to the key's length then lie in one word.
 */
final class UsualRecords {
  /** A varint without these bits is one byte and not negative. */
  private static final int LONG_OR_NEGATIVE_BITS = 0x81;

  private static final int NULL_LENGTH_VARINT = 1;

  private UsualRecords() {}

  /**
   * Fills {@code group} with {@code count} records from {@code startIndex} on, and returns the
   * index after them. Returns -1 if one is not usual, is malformed or is near the array's end.
   */
  static int locateRecords(
      byte[] bytes,
      int startIndex,
      int limit,
      int count,
      long firstOffset,
      long firstDelta,
      RecordGroup<?> group) {
    int index = startIndex;
    for (int position = 0; position < count; position++) {
      if (index > bytes.length - 128) return -1;
      // Length, attributes, timestamp delta, offset delta and key length.
      long word = LittleEndian.getLong(bytes, index);
      int length = (int) word & 0xFF;
      int keyIndex = index + 5;
      word >>>= 16;
      if ((word & 0x80) != 0) {
        word >>>= Byte.SIZE;
        keyIndex++;
      }
      int violations = ((int) word & 0x80) | (length & LONG_OR_NEGATIVE_BITS);
      word >>>= Byte.SIZE;
      int delta = (int) word & 0x7F;
      if ((word & 0x80) != 0) {
        word >>>= Byte.SIZE;
        keyIndex++;
        delta |= ((int) word & 0xFF) << 7;
        violations |= (int) word & 0x80;
      }
      int keyLength = (int) (word >>> Byte.SIZE) & 0xFF;
      if (keyLength == NULL_LENGTH_VARINT) keyLength = 0;
      int valueIndex = keyIndex + ((keyLength >>> 1) & 0x3F) + 1;
      int valueLength = bytes[valueIndex - 1];
      index += (length >>> 1) + 1;
      if ((violations | ((keyLength | valueLength) & LONG_OR_NEGATIVE_BITS)) != 0
          || delta != (firstDelta + position) << 1
          || valueIndex + (valueLength >> 1) >= index) {
        return -1;
      }
      group.setRecord(position, firstOffset + position, valueIndex, valueLength >> 1);
    }
    return index <= limit ? index : -1;
  }
}
