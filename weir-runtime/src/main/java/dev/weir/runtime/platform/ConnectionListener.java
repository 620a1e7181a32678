package dev.weir.runtime.platform;

/** Receives a connection's events in order, one at a time, on a thread that it must not block. */
public interface ConnectionListener {
  /**
   * Takes ownership of {@code frame}. An exception closes the connection and has no other effect.
   */
  void handleFrame(Connection connection, byte[] frame);

  /** Reports, once and last, that the connection closed or could not be opened. */
  void handleClose(Connection connection, String cause);
}
