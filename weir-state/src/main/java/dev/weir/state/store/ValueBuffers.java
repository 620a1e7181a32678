package dev.weir.state.store;

import dev.weir.api.codec.ByteArrayOutput;

/** The rules for the reused heap buffers in which each state of each task encodes its values. */
final class ValueBuffers {
  /** A larger buffer is dropped after its use, or each task would keep its largest value's. */
  static final int MAX_RETAINED_BYTES = 16 << 10;

  private static final int MAX_VALUE_BYTES = 256 << 20;

  private ValueBuffers() {}

  static ByteArrayOutput createBuffer() {
    return new ByteArrayOutput(32);
  }

  static boolean isOversized(ByteArrayOutput buffer) {
    return buffer.getArray().length > MAX_RETAINED_BYTES;
  }

  /** Checks the encoded length of one value, list element or map entry. */
  static void checkValueLength(int valueLength) {
    if (valueLength > MAX_VALUE_BYTES) {
      throw new IllegalArgumentException(
          "A state value has %d bytes, which exceeds the limit of %d. Split it into several entries of a map state."
              .formatted(valueLength, MAX_VALUE_BYTES));
    }
  }
}
