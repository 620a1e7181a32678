package dev.weir.connectors.kafka;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.apache.kafka.common.network.KafkaChannel;

/**
 * Notices that the peer's TCP stack still acknowledges the bytes of one connection. Writes to the
 * socket do not show that, because its buffer can take a whole request at once.
 */
final class SendQueueMonitor {
  /** A sample scans all TCP sockets, so a request that completes within this time causes none. */
  private static final long SAMPLE_INTERVAL_MILLIS = 1_000;

  private static final List<Path> SOCKET_TABLES =
      List.of(Path.of("/proc/net/tcp6"), Path.of("/proc/net/tcp"));
  private static final String ESTABLISHED_STATE = "01";

  private long nextSampleMillis = Long.MAX_VALUE;
  private OptionalLong lastQueuedBytes = OptionalLong.empty();

  /** Discards the last sample, because the growth of the queue by a new request is no progress. */
  void recordRequest(long nowMillis, boolean isMonitored) {
    lastQueuedBytes = OptionalLong.empty();
    if (isMonitored || nextSampleMillis != Long.MAX_VALUE)
      nextSampleMillis = nowMillis + SAMPLE_INTERVAL_MILLIS;
  }

  /** Returns whether a sample is due, and the queue has drained or been refilled since the last. */
  boolean pollProgress(KafkaChannel channel, long nowMillis) {
    if (nowMillis < nextSampleMillis) return false;
    nextSampleMillis = nowMillis + SAMPLE_INTERVAL_MILLIS;
    OptionalLong queuedBytes =
        readQueuedBytes(((SocketChannel) channel.selectionKey().channel()).socket());
    if (queuedBytes.isEmpty()) return false;
    if (queuedBytes.getAsLong() == 0 && !channel.hasSend()) nextSampleMillis = Long.MAX_VALUE;
    boolean hasChanged = lastQueuedBytes.isPresent() && !lastQueuedBytes.equals(queuedBytes);
    lastQueuedBytes = queuedBytes;
    return hasChanged;
  }

  /** Returns the unacknowledged bytes at the last sample, or 0 if there is none. */
  long getQueuedBytes() {
    return lastQueuedBytes.orElse(0);
  }

  /** Returns the bytes that were written to {@code socket} and are unacknowledged, if known. */
  private static OptionalLong readQueuedBytes(Socket socket) {
    String localEndpoint = formatEndpoint(socket.getLocalAddress(), socket.getLocalPort());
    String remoteEndpoint = formatEndpoint(socket.getInetAddress(), socket.getPort());
    for (Path table : SOCKET_TABLES) {
      // The columns are: index, local endpoint, remote endpoint, state, tx_queue:rx_queue.
      try (BufferedReader reader = Files.newBufferedReader(table)) {
        OptionalLong queuedBytes =
            reader
                .lines()
                .filter(line -> line.contains(localEndpoint))
                .map(line -> line.strip().split(" +", -1))
                .filter(
                    columns ->
                        columns[1].endsWith(localEndpoint)
                            && columns[2].endsWith(remoteEndpoint)
                            && columns[3].equals(ESTABLISHED_STATE))
                .mapToLong(columns -> Long.parseLong(columns[4], 0, 8, 16))
                .findFirst();
        if (queuedBytes.isPresent()) return queuedBytes;
      } catch (IOException | UncheckedIOException _) {
        // A kernel without IPv6 has only the other table.
      }
    }
    return OptionalLong.empty();
  }

  /** Uses the tables' format, in which an IPv4 address is a suffix of its IPv6 mapping. */
  private static String formatEndpoint(InetAddress address, int port) {
    ByteBuffer words = ByteBuffer.wrap(address.getAddress()).order(ByteOrder.nativeOrder());
    StringBuilder endpoint = new StringBuilder();
    while (words.hasRemaining()) endpoint.append("%08X".formatted(words.getInt()));
    return endpoint.append(":%04X".formatted(port)).toString();
  }
}
