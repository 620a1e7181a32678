package dev.weir.runtime.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.regions.Region;

/** The server is a plain socket, so that a test controls each header and the connection. */
@Timeout(110)
class S3AttemptTest {
  /** The timeout of an attempt then exceeds that of the test. */
  private static final int TIMEOUT_DOUBLING_COUNT = 6;

  @AutoClose("shutdownNow")
  private final ExecutorService executor = Executors.newCachedThreadPool();

  @AutoClose
  private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());

  @AutoClose
  private final S3Endpoint endpoint =
      new S3Endpoint(
          "mock",
          URI.create("http://127.0.0.1:" + server.getLocalPort() + "/weir"),
          Region.EU_WEST_1,
          () -> AwsSessionCredentials.create("key", "secret", "token"));

  private final S3Attempt attempt = new S3Attempt(endpoint, 0, TIMEOUT_DOUBLING_COUNT);

  S3AttemptTest() throws IOException {}

  @Test
  void signsWithTheServersTimeAfterClockSkewAndReusesTheConnection() throws Exception {
    Future<byte[]> refused = startRead();
    try (Socket socket = server.accept()) {
      assertThat(readHead(socket))
          .contains("GET /weir/a%20b/c HTTP/1.1", "X-Amz-Security-Token: token")
          .anyMatch(line -> line.contains("/eu-west-1/s3/aws4_request"));
      sendResponse(socket, 403, "<Error><Code>RequestTimeTooSkewed</Code></Error>");
      assertThatThrownBy(refused::get).cause().matches(S3Requester::isTransient);
      Future<byte[]> repeated = startRead();
      assertThat(readHead(socket)).anyMatch(line -> line.startsWith("X-Amz-Date: 20010203T04"));
      sendResponse(socket, 403, "<Error><Code>SignatureDoesNotMatch</Code></Error>");
      assertThatThrownBy(repeated::get)
          .cause()
          .matches(failure -> !S3Requester.isTransient(failure));
    }
  }

  @Test
  void abortClosesTheConnectionAndFailsLaterRequests() throws Exception {
    Future<byte[]> read = startRead();
    try (Socket socket = server.accept()) {
      var _ = readHead(socket);
      attempt.abortRequests("the reason");
      assertThatThrownBy(read::get)
          .cause()
          .isInstanceOf(IOException.class)
          .hasMessage("the reason");
      assertThatThrownBy(startRead()::get).cause().hasMessage("the reason");
      assertThatThrownBy(() -> socket.getInputStream().skipNBytes(1))
          .isInstanceOf(IOException.class);
    }
  }

  /** Each transfer takes 5 s, with a timeout of 3 s. */
  @Test
  void continuesTransfersWhileTheirBytesMove() throws Exception {
    int byteCount = 24 << 20;
    Future<byte[]> download =
        executor.submit(
            () -> new S3Attempt(endpoint, 0, 0).sendRequest(S3Request.createGet("a", null)));
    try (Socket downloadSocket = server.accept()) {
      var _ = readHead(downloadSocket);
      int stepCount = 100;
      downloadSocket
          .getOutputStream()
          .write(
              "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n".formatted(stepCount).getBytes(UTF_8));
      S3Request put = S3Request.createPut("b", new byte[byteCount], 0, byteCount);
      S3Request upload =
          new S3Request(
              put.method(),
              put.key(),
              put.query(),
              put.headers(),
              put.body(),
              /* expectedBytes= */ 0);
      Future<byte[]> response =
          executor.submit(() -> new S3Attempt(endpoint, 0, 0).sendRequest(upload));
      try (Socket uploadSocket = server.accept()) {
        for (int step = 0; step < stepCount; step++) {
          Thread.sleep(50);
          downloadSocket.getOutputStream().write(step);
          uploadSocket.getInputStream().skipNBytes(byteCount / stepCount);
        }
        sendResponse(uploadSocket, 200, "");
        assertThat(response.get()).isEmpty();
      }
      assertThat(download.get()).hasSize(stepCount);
    }
  }

  private Future<byte[]> startRead() {
    return executor.submit(() -> attempt.sendRequest(S3Request.createGet("a b/c", null)));
  }

  private static List<String> readHead(Socket socket) throws IOException {
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
        .lines()
        .takeWhile(line -> !line.isEmpty())
        .toList();
  }

  private static void sendResponse(Socket socket, int statusCode, String body) throws IOException {
    String response =
        "HTTP/1.1 %d Status\r\nDate: Sat, 03 Feb 2001 04:05:06 GMT\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(statusCode, body.length(), body);
    socket.getOutputStream().write(response.getBytes(UTF_8));
  }
}
