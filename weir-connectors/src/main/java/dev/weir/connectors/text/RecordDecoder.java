package dev.weir.connectors.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.internal.FormatResults;
import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/**
 * Decodes records on one thread. The result depends only on the record's bytes, never on earlier
 * records.
 */
public interface RecordDecoder<T> {
  /** A longer text record is invalid. */
  int MAX_RECORD_BYTES = 1 << 20;

  /** Stands for malformed UTF-8 in a decoded string, but is also a valid character. */
  char REPLACEMENT_CHARACTER = '\ufffd';

  T decodeRecord(byte[] bytes, int offset, int length) throws InvalidRecordException;

  /** Calls {@code format}, and wraps a checked exception that it does not declare. */
  static <T> T decodeFields(InputFormat<T> format, FieldValues fields)
      throws InvalidRecordException {
    try {
      return format.decodeFields(fields);
    } catch (InvalidRecordException | Error exception) {
      throw exception;
    } catch (Throwable exception) {
      throw FormatResults.wrapCheckedException(exception);
    }
  }

  static void checkUtf8(byte[] bytes, int offset, int length) throws InvalidRecordException {
    try {
      UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, offset, length));
    } catch (CharacterCodingException _) {
      throw new InvalidRecordException("the line is not valid UTF-8; save the input as UTF-8");
    }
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
