package dev.weir.api.state;

/**
 * The bytes that a codec wrote for one key's value, in the store's own memory. Offsets count from
 * the start of the value, and numbers are little-endian, as in {@link
 * dev.weir.api.codec.BinaryOutput}. A change must leave bytes that the codec can read.
 *
 * <p>It is valid until the next state call or the end of the function's call. It reaches only the
 * selected key's value of its own state: any other access throws {@link IndexOutOfBoundsException}.
 */
public interface EncodedValue {
  int getLength();

  int getInt(int offset);

  long getLong(int offset);

  void putInt(int offset, int value);

  void putLong(int offset, long value);

  default void addLong(int offset, long increment) {
    putLong(offset, getLong(offset) + increment);
  }
}
