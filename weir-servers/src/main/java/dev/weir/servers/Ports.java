package dev.weir.servers;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds free loopback ports. They lie below the kernel's ephemeral range, so that no outgoing
 * connection takes a server's port while that server is down.
 */
public final class Ports {
  private static final int FIRST_PORT = 10_000;
  private static final int END_PORT = 32_768;
  private static final int MAX_ATTEMPTS = 1000;

  /**
   * A UDP socket holds each returned number until this JVM ends. Otherwise another JVM could choose
   * the TCP port of a server that is starting or down.
   */
  private static final Queue<DatagramSocket> reservations = new ConcurrentLinkedQueue<>();

  private Ports() {}

  /** Returns a port that is free now and that no running JVM has returned before. */
  public static int findFreePort() throws IOException {
    return findFreePorts(1);
  }

  /** Returns the first of {@code portCount} consecutive ports, each like {@link #findFreePort}. */
  public static int findFreePorts(int portCount) throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int firstPort = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT - portCount + 1);
      int reservedCount = 0;
      while (reservedCount < portCount && reservePort(firstPort + reservedCount)) reservedCount++;
      if (reservedCount == portCount) {
        return firstPort;
      }
    }
    throw new BindException("No free loopback port in " + FIRST_PORT + ".." + END_PORT);
  }

  private static boolean reservePort(int port) throws IOException {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      reservations.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
      return true;
    } catch (BindException e) {
      return false;
    }
  }
}
