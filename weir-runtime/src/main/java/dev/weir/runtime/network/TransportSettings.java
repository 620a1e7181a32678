package dev.weir.runtime.network;

import org.jspecify.annotations.Nullable;

/**
 * Where a transport listens and when it encrypts.
 *
 * @param bindHost the name or address of the interface; 0.0.0.0 means all
 * @param port the port, or 0 for a free one
 * @param advertisedAddress the {@code host} or {@code host:port} at which others reach this
 *     process; by default the bound address, or this machine's name if all interfaces are bound
 */
public record TransportSettings(
    String bindHost, int port, @Nullable String advertisedAddress, Encryption encryption) {

  /** A free loopback port. */
  public static final TransportSettings LOOPBACK = new TransportSettings("127.0.0.1", 0);

  /** When connections use mutual TLS. They authenticate with the cluster secret in every mode. */
  public enum Encryption {
    /** Unless the connection is between two loopback addresses. */
    AUTOMATIC,
    /** On loopback too. Off by default: it costs CPU, and only root can read loopback traffic. */
    ALWAYS,
    /**
     * Never. It saves the CPU of encryption (journal/transport.md), and is off because whoever can
     * intercept packets can then read and alter frames. Use it only on a network that encrypts.
     */
    NEVER
  }

  public TransportSettings(String bindHost, int port) {
    this(bindHost, port, null, Encryption.AUTOMATIC);
  }
}
