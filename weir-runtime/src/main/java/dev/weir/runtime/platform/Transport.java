package dev.weir.runtime.platform;

/**
 * Authenticated connections that carry frames in order and without loss until they close.
 * Thread-safe; no method blocks.
 */
public interface Transport extends AutoCloseable {
  /** The longest frame. */
  int MAX_FRAME_BYTES = 32 << 20;

  /** Returns the address at which other processes reach this one. */
  String getAddress();

  /**
   * Passes the events of every incoming connection to {@code listener}. Connections that arrive
   * earlier are closed.
   */
  void acceptConnections(ConnectionListener listener);

  /**
   * Starts to connect. Frames can be sent at once. A failure is reported through {@link
   * ConnectionListener#handleClose}.
   */
  Connection openConnection(String address, ConnectionListener listener);

  /**
   * Like {@link #openConnection}, but the traffic and handshakes of other connections do not delay
   * the events of this one.
   */
  default Connection openControlConnection(String address, ConnectionListener listener) {
    return openConnection(address, listener);
  }

  @Override
  void close();
}
