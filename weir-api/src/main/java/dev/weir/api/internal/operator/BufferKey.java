package dev.weir.api.internal.operator;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.state.KeyEncoding;
import org.jspecify.annotations.Nullable;

/**
 * The sort key of a record in a {@link RecordBuffer}. The numbers after {@code source} are
 * unsigned, and 0 where they do not apply.
 *
 * @param source the source's name, which no upgrade changes for a saved record; or empty
 * @param index ascends with the arrival of the records whose other components are equal
 */
record BufferKey(long time, String source, long partition, long offset, long hash, long index)
    implements Comparable<BufferKey> {
  /**
   * Writes the source as ASCII and a zero, and each unsigned number as its byte count and its
   * big-endian bytes.
   */
  static final KeyEncoding<BufferKey> ENCODING =
      new KeyEncoding<>() {
        @Override
        public void writeKey(BufferKey key, BinaryOutput output) {
          KeyEncoding.LONG.writeKey(key.time, output);
          for (int index = 0; index < key.source.length(); index++)
            output.writeByte(key.source.charAt(index));
          output.writeByte(0);
          writeUnsigned(key.partition, output);
          writeUnsigned(key.offset, output);
          writeUnsigned(key.hash, output);
          writeUnsigned(key.index, output);
        }

        @Override
        public BufferKey readKey(BinaryInput input) {
          return new BufferKey(
              KeyEncoding.LONG.readKey(input),
              readName(input),
              readUnsigned(input),
              readUnsigned(input),
              readUnsigned(input),
              readUnsigned(input));
        }

        @Override
        public String getSchema() {
          return "time-source-position";
        }
      };

  /** Returns the lowest key of {@code time}. */
  static BufferKey createFirst(long time) {
    return new BufferKey(time, "", 0, 0, 0, 0);
  }

  /** Returns a key above all of {@code time}. A name has only ASCII characters below DEL. */
  static BufferKey createLast(long time) {
    return new BufferKey(time, "\177", 0, 0, 0, 0);
  }

  /** Returns the lowest key after all of {@code time}, or null if there is none. */
  static @Nullable BufferKey createAfter(long time) {
    return time == Long.MAX_VALUE ? null : createFirst(time + 1);
  }

  @Override
  public int compareTo(BufferKey other) {
    if (time != other.time) return Long.compare(time, other.time);
    if (!source.equals(other.source)) return source.compareTo(other.source);
    if (partition != other.partition) return Long.compareUnsigned(partition, other.partition);
    if (offset != other.offset) return Long.compareUnsigned(offset, other.offset);
    if (hash != other.hash) return Long.compareUnsigned(hash, other.hash);
    return Long.compareUnsigned(index, other.index);
  }

  BufferKey withIndex(long newIndex) {
    return new BufferKey(time, source, partition, offset, hash, newIndex);
  }

  private static String readName(BinaryInput input) {
    byte next = input.readByte();
    if (next == 0) return "";
    StringBuilder name = new StringBuilder();
    for (; next != 0; next = input.readByte()) name.append((char) next);
    return name.toString();
  }

  private static void writeUnsigned(long value, BinaryOutput output) {
    int byteCount = Long.BYTES - Long.numberOfLeadingZeros(value) / Byte.SIZE;
    output.writeByte(byteCount);
    for (int shift = (byteCount - 1) * Byte.SIZE; shift >= 0; shift -= Byte.SIZE)
      output.writeByte((int) (value >>> shift));
  }

  private static long readUnsigned(BinaryInput input) {
    long value = 0;
    for (int byteCount = input.readByte(); byteCount > 0; byteCount--)
      value = (value << Byte.SIZE) | Byte.toUnsignedLong(input.readByte());
    return value;
  }
}
