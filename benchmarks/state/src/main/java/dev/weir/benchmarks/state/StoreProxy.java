package dev.weir.benchmarks.state;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A loopback proxy in front of the benchmark's own S3 server. It delays each request, and fails
 * uploads by closing the connection: half before the server sees them, half after it has answered.
 */
final class StoreProxy implements AutoCloseable {
  private static final Pattern REQUEST_START = Pattern.compile("(GET|PUT|POST|DELETE|HEAD) /");

  final AtomicLong getCount = new AtomicLong();
  final AtomicLong putCount = new AtomicLong();
  final AtomicLong failedPutCount = new AtomicLong();
  volatile int latencyMillis;
  volatile int failedPutPercent;
  private final ServerSocket listener;
  private final int serverPort;

  StoreProxy(int serverPort) throws IOException {
    this.serverPort = serverPort;
    listener = new ServerSocket(0, 4096, InetAddress.getLoopbackAddress());
    Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        Thread.ofVirtual().start(() -> new Link(client).forwardRequests());
      }
    } catch (IOException ignored) {
      // The proxy was closed.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private final class Link {
    private final Socket client;
    private volatile boolean dropsResponse;

    Link(Socket client) {
      this.client = client;
    }

    void forwardRequests() {
      try (client;
          Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
        client.setTcpNoDelay(true);
        server.setTcpNoDelay(true);
        Thread.ofVirtual().start(() -> forwardResponses(server));
        byte[] buffer = new byte[64 << 10];
        for (int length; (length = client.getInputStream().read(buffer)) > 0; ) {
          Matcher start =
              REQUEST_START.matcher(new String(buffer, 0, Math.min(8, length), US_ASCII));
          if (start.lookingAt() && !admitRequest(start.group(1))) return;
          server.getOutputStream().write(buffer, 0, length);
        }
      } catch (IOException | InterruptedException ignored) {
        // Either side closed the connection.
      }
    }

    private boolean admitRequest(String method) throws InterruptedException {
      Thread.sleep(Duration.ofMillis(latencyMillis));
      if (method.equals("GET")) getCount.incrementAndGet();
      if (!method.equals("PUT")) return true;
      putCount.incrementAndGet();
      if (ThreadLocalRandom.current().nextInt(100) >= failedPutPercent) return true;
      failedPutCount.incrementAndGet();
      dropsResponse = ThreadLocalRandom.current().nextBoolean();
      return dropsResponse;
    }

    private void forwardResponses(Socket server) {
      try (client) {
        InputStream input = server.getInputStream();
        byte[] buffer = new byte[64 << 10];
        for (int length; (length = input.read(buffer)) > 0; ) {
          if (dropsResponse && !new String(buffer, 0, length, US_ASCII).startsWith("HTTP/1.1 100"))
            return;
          client.getOutputStream().write(buffer, 0, length);
        }
      } catch (IOException ignored) {
        // Either side closed the connection.
      }
    }
  }
}
