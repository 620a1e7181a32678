package dev.weir.runtime.spill;

import dev.weir.api.codec.ByteArrayOutput;

/** Keeps the reused buffers of a task from retaining the size of its largest record. */
public final class RecordBuffers {
  private static final int MAX_RETAINED_BYTES = 16 << 10;

  private RecordBuffers() {}

  /** Returns an empty buffer, which is {@code buffer} unless that has grown too large. */
  public static ByteArrayOutput recycleBuffer(ByteArrayOutput buffer) {
    if (buffer.getArray().length > MAX_RETAINED_BYTES) return new ByteArrayOutput(0);
    buffer.truncateTo(0);
    return buffer;
  }
}
