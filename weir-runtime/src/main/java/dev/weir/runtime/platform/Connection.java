package dev.weir.runtime.platform;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * One end of a connection, compared by identity. Thread-safe; no method blocks or calls the
 * listener.
 */
public interface Connection {
  /**
   * Queues one frame, which is the concatenation of the remaining bytes of {@code parts}. The
   * buffers must not change afterwards. On a closed connection it does nothing.
   */
  void sendFrame(List<ByteBuffer> parts);

  default void sendFrame(byte[] frame) {
    sendFrame(List.of(ByteBuffer.wrap(frame)));
  }

  /** Returns whether the peer is known to be on this machine, where bytes cost little. */
  default boolean isLoopback() {
    return false;
  }

  /** Returns the bytes that have arrived, also those of an incomplete frame, or 0 if unknown. */
  default long getReceivedByteCount() {
    return 0;
  }

  /** Closes the connection. Queued frames may be lost. Both listeners are told. */
  void close();
}
