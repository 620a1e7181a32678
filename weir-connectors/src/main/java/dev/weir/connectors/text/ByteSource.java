package dev.weir.connectors.text;

import java.io.IOException;

/** Bytes that can be read from any position. */
@FunctionalInterface
public interface ByteSource {
  /**
   * Copies {@code length} bytes, starting at {@code position}, to {@code target}, or fewer at the
   * end of the source. Returns their count.
   */
  int readBytes(long position, byte[] target, int offset, int length) throws IOException;

  /** Returns whether reading at an earlier position costs as much as reading up to it. */
  default boolean isSequential() {
    return false;
  }

  /** Returns how many bytes a read at {@code position} would have to skip first. */
  default long countSkippedBytes(long position) {
    return 0;
  }

  /** Does now what a read at {@code position} would have to do first. */
  default void seekTo(long position) throws IOException {
    readBytes(position, new byte[0], 0, 0);
  }

  /** Frees what the source holds between reads. */
  default void releaseResources() {}
}
