package dev.weir.benchmarks.alignment;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Forwards ports of {@link #HOST} to the same ports of 127.0.0.1, with a delay or a rate limit. */
public final class LinkProxy implements AutoCloseable {
  public static final String HOST = "127.0.0.2";
  private static final int BUFFER_BYTES = 16 << 10;
  private static final Pattern HTTP_REQUEST_START = Pattern.compile("(GET|PUT|POST|DELETE|HEAD) /");

  private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
  private final LongAdder forwardedBytes = new LongAdder();
  private final LongAdder readRequestCount = new LongAdder();
  private volatile int requestCostBytes;
  private volatile long delayNanos;
  private volatile double nanosPerByte;
  private volatile LimitSelector limitSelector = (_, _) -> List.of();

  /** Assigns a connection to the limits that both of its directions must pass. */
  @FunctionalInterface
  public interface LimitSelector {
    /** {@code firstBytes} are from the client. */
    List<RateLimit> selectLimits(int port, byte[] firstBytes);
  }

  /** Forwards the port in the first argument, with the second as each direction's milliseconds. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    try (LinkProxy proxy = new LinkProxy()) {
      proxy.setDelay(Duration.ofMillis(Long.parseLong(arguments[1])));
      proxy.forwardPort(Integer.parseInt(arguments[0]));
      Thread.currentThread().join();
    }
  }

  public void forwardPort(int port) throws IOException {
    ServerSocket listener = new ServerSocket(port, 1024, InetAddress.ofLiteral(HOST));
    listeners.add(listener);
    Thread.ofPlatform().daemon().start(() -> acceptConnections(listener));
  }

  /** Returns the bytes of both directions. */
  public long getForwardedByteCount() {
    return forwardedBytes.sum();
  }

  /** Counts only after {@link #setRequestCost}. */
  public long getReadRequestCount() {
    return readRequestCount.sum();
  }

  /** Charges the limits of a connection {@code byteCount} more for each plain HTTP request. */
  public void setRequestCost(int byteCount) {
    requestCostBytes = byteCount;
  }

  /** Delays each direction. */
  public void setDelay(Duration delay) {
    delayNanos = delay.toNanos();
  }

  /** Limits each direction. The excess waits in the socket buffers and in the sender. */
  void limitRate(double bytesPerSecond) {
    nanosPerByte = 1e9 / bytesPerSecond;
  }

  public void setLimitSelector(LimitSelector selector) {
    limitSelector = selector;
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket listener : listeners) listener.close();
  }

  private void acceptConnections(ServerSocket listener) {
    while (!listener.isClosed()) {
      try {
        Socket client = listener.accept();
        Socket server = new Socket(InetAddress.getLoopbackAddress(), listener.getLocalPort());
        List<RateLimit> limits = new CopyOnWriteArrayList<>();
        Consumer<byte[]> limitSetter =
            bytes -> limits.addAll(limitSelector.selectLimits(listener.getLocalPort(), bytes));
        Thread.ofPlatform().daemon().start(() -> copyBytes(client, server, limits, limitSetter));
        Thread.ofPlatform().daemon().start(() -> copyBytes(server, client, limits, _ -> {}));
      } catch (IOException _) {
        // The listener is closed, or the worker has ended.
      }
    }
  }

  private void copyBytes(
      Socket source, Socket target, List<RateLimit> limits, Consumer<byte[]> firstBytesHandler) {
    byte[] buffer = new byte[BUFFER_BYTES];
    boolean isFirstSegment = true;
    try (target;
        ExecutorService writer =
            Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory())) {
      target.setTcpNoDelay(true);
      for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
        TimeUnit.NANOSECONDS.sleep((long) (length * nanosPerByte));
        byte[] segment = Arrays.copyOf(buffer, length);
        if (isFirstSegment) firstBytesHandler.accept(segment);
        isFirstSegment = false;
        if (requestCostBytes > 0) chargeRequest(segment, limits);
        awaitTransfer(length, limits);
        forwardedBytes.add(length);
        long dueNanos = System.nanoTime() + delayNanos;
        var _ =
            writer.submit(
                () -> {
                  TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
                  target.getOutputStream().write(segment);
                  return null;
                });
      }
    } catch (IOException | InterruptedException _) {
      // Closing the target passes the failure on.
    }
  }

  /** The cost is paid in segments, so that all connections get equal shares. */
  private void chargeRequest(byte[] segment, List<RateLimit> limits) throws InterruptedException {
    String start = new String(segment, 0, Math.min(segment.length, 8), StandardCharsets.US_ASCII);
    if (!HTTP_REQUEST_START.matcher(start).lookingAt()) return;
    if (start.startsWith("GET")) readRequestCount.increment();
    for (int byteCount = requestCostBytes; byteCount > 0; byteCount -= BUFFER_BYTES)
      awaitTransfer(Math.min(byteCount, BUFFER_BYTES), limits);
  }

  private static void awaitTransfer(int byteCount, List<RateLimit> limits)
      throws InterruptedException {
    long waitNanos = 0;
    for (RateLimit limit : limits) waitNanos = Math.max(waitNanos, limit.reserveBytes(byteCount));
    TimeUnit.NANOSECONDS.sleep(waitNanos);
  }
}
