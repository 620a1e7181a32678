package dev.weir.servers;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds free loopback ports. They lie below the kernel's ephemeral range, so that no outgoing
 * connection takes a server's port while that server is down.
 */
public final class Ports {
  private static final int FIRST_PORT = 10_000;
  private static final int END_PORT = 32_768;
  private static final int MAX_ATTEMPTS = 1000;
  private static final Set<Integer> returnedPorts = ConcurrentHashMap.newKeySet();

  private Ports() {}

  /** Returns a port that is free now and that this JVM has not returned before. */
  public static int findFreePort() throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int port = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT);
      if (returnedPorts.add(port) && isFree(port)) {
        return port;
      }
    }
    throw new BindException("No free loopback port in " + FIRST_PORT + ".." + END_PORT);
  }

  private static boolean isFree(int port) throws IOException {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (BindException e) {
      return false;
    }
  }
}
