package dev.weir.benchmarks.alignment;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** Forwards ports of {@link #HOST} to the same ports of 127.0.0.1, with a delay or a rate limit. */
public final class LinkProxy implements AutoCloseable {
  public static final String HOST = "127.0.0.2";
  private static final int BUFFER_BYTES = 16 << 10;

  private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
  private final LongAdder forwardedBytes = new LongAdder();
  private volatile long delayNanos;
  private volatile double nanosPerByte;
  private volatile double portNanosPerByte;

  public void forwardPort(int port) throws IOException {
    ServerSocket listener = new ServerSocket(port, 1024, InetAddress.ofLiteral(HOST));
    listeners.add(listener);
    Thread.ofPlatform().daemon().start(() -> acceptConnections(listener));
  }

  /** Returns the bytes of both directions. */
  long getForwardedByteCount() {
    return forwardedBytes.sum();
  }

  /** Delays each direction. */
  public void setDelay(Duration delay) {
    delayNanos = delay.toNanos();
  }

  /** Limits each direction. The excess waits in the socket buffers and in the sender. */
  void limitRate(double bytesPerSecond) {
    nanosPerByte = 1e9 / bytesPerSecond;
  }

  /** Limits each direction of each port, for all of its connections together. */
  public void limitPortRate(double bytesPerSecond) {
    portNanosPerByte = 1e9 / bytesPerSecond;
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket listener : listeners) listener.close();
  }

  private void acceptConnections(ServerSocket listener) {
    AtomicLong inboundBusyUntil = new AtomicLong(System.nanoTime());
    AtomicLong outboundBusyUntil = new AtomicLong(System.nanoTime());
    while (!listener.isClosed()) {
      try {
        Socket client = listener.accept();
        Socket server = new Socket(InetAddress.getLoopbackAddress(), listener.getLocalPort());
        Thread.ofPlatform().daemon().start(() -> copyBytes(client, server, inboundBusyUntil));
        Thread.ofPlatform().daemon().start(() -> copyBytes(server, client, outboundBusyUntil));
      } catch (IOException _) {
        // The listener is closed, or the worker has ended.
      }
    }
  }

  private void copyBytes(Socket source, Socket target, AtomicLong busyUntilNanos) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try (target;
        ExecutorService writer =
            Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory())) {
      target.setTcpNoDelay(true);
      for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
        TimeUnit.NANOSECONDS.sleep((long) (length * nanosPerByte));
        long nowNanos = System.nanoTime();
        long transferNanos = (long) (length * portNanosPerByte);
        long sentNanos =
            busyUntilNanos.updateAndGet(until -> Math.max(until, nowNanos) + transferNanos);
        if (transferNanos > 0) TimeUnit.NANOSECONDS.sleep(sentNanos - nowNanos);
        forwardedBytes.add(length);
        byte[] segment = Arrays.copyOf(buffer, length);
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
}
