package dev.weir.benchmarks.meter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** One thread's blocking HTTP connections, which take little of the machine from the workers. */
final class ReadConnections implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final String LENGTH_HEADER = "content-length: ";

  private final Map<String, Socket> socketsByUrl = new HashMap<>();
  private final String requestSuffix;
  private byte[] buffer = new byte[16 << 10];
  private int bodyOffset;
  private int endOffset;

  ReadConnections(String token) {
    requestSuffix = " HTTP/1.1\r\nHost: worker\r\nAuthorization: Bearer " + token + "\r\n\r\n";
  }

  /** Returns the status of the response. */
  int sendRequest(String workerUrl, String target) throws IOException {
    Socket socket = socketsByUrl.get(workerUrl);
    if (socket == null) {
      URI url = URI.create(workerUrl);
      socket = new Socket(url.getHost(), url.getPort());
      socketsByUrl.put(workerUrl, socket);
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(TIMEOUT_MILLIS);
    }
    socket.getOutputStream().write(("GET " + target + requestSuffix).getBytes(ISO_8859_1));
    InputStream input = socket.getInputStream();
    int length = 0;
    String head = "";
    while (!head.contains("\r\n\r\n")) {
      length += readBytes(input, length);
      head = new String(buffer, 0, Math.min(length, 1024), ISO_8859_1).toLowerCase(Locale.ROOT);
    }
    int valueOffset = head.indexOf(LENGTH_HEADER) + LENGTH_HEADER.length();
    bodyOffset = head.indexOf("\r\n\r\n") + 4;
    endOffset =
        bodyOffset + Integer.parseInt(head, valueOffset, head.indexOf('\r', valueOffset), 10);
    if (buffer.length < endOffset) buffer = Arrays.copyOf(buffer, endOffset);
    while (length < endOffset) length += readBytes(input, length);
    return Integer.parseInt(head, "HTTP/1.1 ".length(), "HTTP/1.1 200".length(), 10);
  }

  private int readBytes(InputStream input, int offset) throws IOException {
    int count = input.read(buffer, offset, buffer.length - offset);
    if (count < 0) throw new EOFException("The worker has closed the connection");
    return count;
  }

  /** Returns the body of the latest response. */
  byte[] copyBody() {
    return Arrays.copyOfRange(buffer, bodyOffset, endOffset);
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : socketsByUrl.values()) socket.close();
  }
}
