package dev.weir.cli.chaos.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * TCP proxies on loopback through which every node reaches every server and every other node.
 *
 * <p>Each node's JVM resolves {@link #HOST} to a loopback address of its own, on which a proxy
 * listens for each port. So the address identifies the sender, and the port the receiver. All other
 * processes resolve {@link #HOST} as usual and use no proxy.
 *
 * <p>A cut holds bytes and the end of a stream back, as lost packets do. They arrive when it heals.
 */
public final class ProxyNetwork implements AutoCloseable {
  public static final String HOST = "localhost";
  private static final int BUFFER_BYTES = 64 << 10;
  private static final Duration HEAL_POLL_INTERVAL = Duration.ofMillis(20);

  /** One direction between two nodes or servers. */
  public record Link(String sender, String receiver) {
    public Link reverseLink() {
      return new Link(receiver, sender);
    }
  }

  private final Set<Link> cutLinks = ConcurrentHashMap.newKeySet();
  private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
  private final Map<Socket, Link> linksBySocket = new ConcurrentHashMap<>();
  private int nodeCount;

  /** Starts the proxies of one node, and writes the file for its {@code jdk.net.hosts.file}. */
  void addNode(String nodeName, Map<Integer, String> receiversByPort, Path hostsFile)
      throws IOException {
    InetAddress address = InetAddress.ofLiteral("127.77.0." + ++nodeCount);
    Files.writeString(hostsFile, address.getHostAddress() + " " + HOST + "\n");
    for (Map.Entry<Integer, String> entry : receiversByPort.entrySet()) {
      ServerSocket listener = new ServerSocket(entry.getKey(), 128, address);
      listeners.add(listener);
      Link link = new Link(nodeName, entry.getValue());
      Thread.startVirtualThread(() -> acceptConnections(listener, link));
    }
  }

  public void cutLinks(Collection<Link> links) {
    cutLinks.addAll(links);
  }

  public void healLinks(Collection<Link> links) {
    links.forEach(cutLinks::remove);
  }

  /** Closes all connections from and to a node or server. */
  public void resetConnections(String name) {
    linksBySocket.forEach(
        (socket, link) -> {
          if (link.sender().equals(name) || link.receiver().equals(name)) closeQuietly(socket);
        });
  }

  @Override
  public void close() {
    listeners.forEach(ProxyNetwork::closeQuietly);
    linksBySocket.keySet().forEach(ProxyNetwork::closeQuietly);
    cutLinks.clear();
  }

  private void acceptConnections(ServerSocket listener, Link link) {
    while (!listener.isClosed()) {
      try {
        Socket client = listener.accept();
        Thread.startVirtualThread(() -> forwardConnection(client, link));
      } catch (IOException _) {
        // The listener is closed, or the client has already gone.
      }
    }
  }

  private void forwardConnection(Socket client, Link link) {
    linksBySocket.put(client, link);
    try (client;
        Socket server = new Socket()) {
      waitUntilHealed(link);
      server.connect(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), client.getLocalPort()));
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      Thread replies =
          Thread.startVirtualThread(() -> copyBytes(server, client, link.reverseLink()));
      copyBytes(client, server, link);
      replies.join();
    } catch (IOException | InterruptedException _) {
      // The receiver is down. The client sees a closed connection.
    } finally {
      linksBySocket.remove(client);
    }
  }

  /** Copies until either socket fails, and then closes {@code target}. */
  private void copyBytes(Socket source, Socket target, Link link) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try (target) {
      try {
        for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
          waitUntilHealed(link);
          target.getOutputStream().write(buffer, 0, length);
        }
      } finally {
        waitUntilHealed(link);
      }
    } catch (IOException | InterruptedException _) {
      // Closing the target passes the failure on.
    }
  }

  private void waitUntilHealed(Link link) throws InterruptedException {
    while (cutLinks.contains(link)) Thread.sleep(HEAL_POLL_INTERVAL);
  }

  private static void closeQuietly(Closeable socket) {
    try {
      socket.close();
    } catch (IOException _) {
      // The socket is unusable either way.
    }
  }
}
