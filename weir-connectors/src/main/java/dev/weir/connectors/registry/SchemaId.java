package dev.weir.connectors.registry;

import dev.weir.api.source.InvalidRecordException;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a schema by its number within a registry's context, or by its GUID.
 *
 * @param number is 0 if there is a {@code guid}
 */
public record SchemaId(int number, @Nullable UUID guid) {
  private static final byte NUMBER_MAGIC = 0;
  private static final byte GUID_MAGIC = 1;

  /** Parses the result of {@link #toString}, or throws {@link IllegalArgumentException}. */
  public static SchemaId parseId(String text) {
    return text.length() == 36
        ? new SchemaId(0, UUID.fromString(text))
        : new SchemaId(Integer.parseInt(text), null);
  }

  /** Returns the number in the prefix of a key or value, or 0 if it has no prefix. */
  public static int findPrefixNumber(byte[] bytes, int offset, int length) {
    if (length <= Integer.BYTES || bytes[offset] != NUMBER_MAGIC) return 0;
    return Math.max(0, ByteBuffer.wrap(bytes).getInt(offset + 1));
  }

  /** Returns the prefix of a key or value whose schema has the id {@code number}. */
  public static byte[] createPrefix(int number) {
    return ByteBuffer.allocate(1 + Integer.BYTES).put(NUMBER_MAGIC).putInt(number).array();
  }

  /** Reads an id from the start of a header, key or value. Only a header can have a GUID. */
  static SchemaId readId(ByteBuffer buffer, boolean isHeader) throws InvalidRecordException {
    int start = buffer.position();
    int number = findPrefixNumber(buffer.array(), buffer.arrayOffset() + start, buffer.remaining());
    if (number > 0) {
      buffer.position(start + 1 + Integer.BYTES);
      return new SchemaId(number, null);
    }
    if (isHeader && buffer.remaining() > 2 * Long.BYTES && buffer.get() == GUID_MAGIC)
      return new SchemaId(0, new UUID(buffer.getLong(), buffer.getLong()));
    throw new InvalidRecordException(
        isHeader
            ? "the schema id header is malformed; expected a zero byte and a positive id, or the byte 1 and a GUID"
            : "the data lacks the Schema Registry prefix, which is a zero byte and a positive schema id, and no header has an id");
  }

  @Override
  public String toString() {
    return guid == null ? Integer.toString(number) : guid.toString();
  }
}
