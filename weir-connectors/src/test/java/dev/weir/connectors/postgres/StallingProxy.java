package dev.weir.connectors.postgres;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * A loopback proxy that forwards a limited number of bytes in each direction of a connection. Like
 * TCP after a packet that is always dropped, it then forwards nothing, not even the end of stream.
 */
public final class StallingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
  private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();

  public StallingProxy(int serverPort, int maxRequestBytes, int maxResponseBytes)
      throws IOException {
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket client = listener.accept();
              sockets.add(client);
              Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
              sockets.add(server);
              Thread.startVirtualThread(() -> forwardBytes(client, server, maxRequestBytes));
              Thread.startVirtualThread(() -> forwardBytes(server, client, maxResponseBytes));
            }
          } catch (IOException _) {
            // The proxy was closed.
          }
        });
  }

  public int getPort() {
    return listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) socket.close();
  }

  private static void forwardBytes(Socket source, Socket target, int maxBytes) {
    byte[] buffer = new byte[1024];
    int byteCount = 0;
    try {
      for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
        byteCount += length;
        if (byteCount > maxBytes) return;
        target.getOutputStream().write(buffer, 0, length);
      }
      target.shutdownOutput();
    } catch (IOException _) {
      // A socket was closed.
    }
  }
}
