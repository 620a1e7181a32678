package dev.weir.connectors.text;

import dev.weir.api.source.InvalidRecordException;

/**
 * Decodes UTF-8 text records on one thread. The result depends only on the record's bytes, never on
 * earlier records.
 */
public interface RecordDecoder<T> {
  /** A longer record is invalid. */
  int MAX_RECORD_BYTES = 1 << 20;

  T decodeRecord(byte[] bytes, int offset, int length) throws InvalidRecordException;

  /** Returns whether a line that has only such bytes is blank, and therefore not a record. */
  default boolean isBlankByte(byte value) {
    return value == ' ' || value == '\t';
  }

  /** Returns the cause for which a record above {@link #MAX_RECORD_BYTES} is invalid. */
  static String describeOversizedRecord(long byteCount) {
    return "the record has %d bytes; the limit is %d".formatted(byteCount, MAX_RECORD_BYTES);
  }

  /** Returns the length of the UTF-8 byte order mark at {@code offset}, or 0 if there is none. */
  static int getByteOrderMarkLength(byte[] bytes, int offset, int length) {
    return length >= 3
            && bytes[offset] == (byte) 0xef
            && bytes[offset + 1] == (byte) 0xbb
            && bytes[offset + 2] == (byte) 0xbf
        ? 3
        : 0;
  }
}
