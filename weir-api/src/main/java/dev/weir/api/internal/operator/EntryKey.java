package dev.weir.api.internal.operator;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.state.KeyEncoding;
import org.jspecify.annotations.Nullable;

/**
 * The sort key of a record in a {@link RecordBuffer}. All components after {@code time} are
 * unsigned, and 0 where they do not apply.
 *
 * @param index ascends with the arrival of the records whose other components are equal
 */
record EntryKey(long time, long source, long partition, long offset, long hash, long index)
    implements Comparable<EntryKey> {
  /** Writes each unsigned component as its byte count and its big-endian bytes. */
  static final KeyEncoding<EntryKey> ENCODING =
      new KeyEncoding<>() {
        @Override
        public void writeKey(EntryKey key, BinaryOutput output) {
          KeyEncoding.LONG.writeKey(key.time, output);
          writeUnsigned(key.source, output);
          writeUnsigned(key.partition, output);
          writeUnsigned(key.offset, output);
          writeUnsigned(key.hash, output);
          writeUnsigned(key.index, output);
        }

        @Override
        public EntryKey readKey(BinaryInput input) {
          return new EntryKey(
              KeyEncoding.LONG.readKey(input),
              readUnsigned(input),
              readUnsigned(input),
              readUnsigned(input),
              readUnsigned(input),
              readUnsigned(input));
        }

        @Override
        public String getSchema() {
          return "time-and-position";
        }
      };

  /** Returns the lowest key of {@code time}. */
  static EntryKey createFirst(long time) {
    return new EntryKey(time, 0, 0, 0, 0, 0);
  }

  /** Returns the lowest key after all of {@code time}, or null if there is none. */
  static @Nullable EntryKey createAfter(long time) {
    return time == Long.MAX_VALUE ? null : createFirst(time + 1);
  }

  @Override
  public int compareTo(EntryKey other) {
    if (time != other.time) return Long.compare(time, other.time);
    if (source != other.source) return Long.compareUnsigned(source, other.source);
    if (partition != other.partition) return Long.compareUnsigned(partition, other.partition);
    if (offset != other.offset) return Long.compareUnsigned(offset, other.offset);
    if (hash != other.hash) return Long.compareUnsigned(hash, other.hash);
    return Long.compareUnsigned(index, other.index);
  }

  EntryKey withIndex(long newIndex) {
    return new EntryKey(time, source, partition, offset, hash, newIndex);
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
