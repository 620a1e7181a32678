package dev.weir.runtime.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.weir.runtime.concurrent.RetryingObjectStore;
import dev.weir.runtime.platform.ThreadScheduler;
import dev.weir.servers.MinioServer;
import dev.weir.servers.Ports;
import dev.weir.state.storage.ObjectCopy;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3ObjectStoreTest extends ObjectStoreContract {
  private static final String SECOND_PAGE_KEY = "object-on-second-page";
  private static final String LISTED_KEY = "object-listed";
  private static final String COPY_RESULT = "<CopyObjectResult><ETag>1</ETag></CopyObjectResult>";
  private static MinioServer minio;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws IOException {
    minio = MinioServer.start(directory);
  }

  @AfterAll
  static void stopServer() {
    minio.close();
  }

  @Override
  ObjectStore openEmptyStore() throws IOException {
    return ObjectStores.openStore(
        "s3://weir/" + UUID.randomUUID() + "/", minio.getClientEnvironment());
  }

  @Test
  void reportsConfigurationErrorsInOneLine() throws IOException {
    assertOpenFails("s3://missing/prefix", minio.getClientEnvironment(), "NoSuchBucket");
    assertOpenFails(
        "s3://weir",
        createEnvironment("AWS_SECRET_ACCESS_KEY", "hunter2"),
        "SignatureDoesNotMatch");
    String closedEndpoint = "http://127.0.0.1:" + Ports.findFreePort();
    assertOpenFails(
        "s3://weir", createEnvironment("AWS_ENDPOINT_URL", closedEndpoint), "Connection refused");
    assertOpenFails(
        "s3://weir", createEnvironment("AWS_ENDPOINT_URL", "http://u:hunter2@127.0.0.1"), "form");
    assertOpenFails("s3://u:hunter2@weir", minio.getClientEnvironment(), "without credentials");
  }

  @Test
  void keepsObjectThroughServerKill() throws IOException {
    store.putObject("data/a", new byte[] {7});
    minio.getProcess().restart();
    assertThat(store.getObject("data/a")).containsExactly(7);
  }

  @Test
  void avoidsEndpointThatHangs(@TempDir Path directory) throws IOException {
    try (MinioServer hungServer = MinioServer.start(directory)) {
      hungServer.getProcess().pause();
      String endpoints = hungServer.getEndpoint() + "," + minio.getEndpoint();
      try (ObjectStore spread =
          ObjectStores.openStore(
              "s3://weir/spread", createEnvironment("WEIR_S3_ENDPOINTS", endpoints))) {
        for (int index = 0; index < 4; index++) {
          spread.uploadObject(new UploadNames("object-" + index), new byte[1]);
        }
        assertThat(spread.listObjects("")).hasSize(4);
      }
    }
  }

  @Test
  void retriesThrottledTruncatedAndHungResponses() throws IOException {
    AtomicInteger attemptCount = new AtomicInteger();
    runWithMockServer(
        exchange -> {
          int attempt = attemptCount.incrementAndGet();
          if (attempt == 1) { // Hangs in the middle of the body.
            exchange.sendResponseHeaders(200, 4);
            exchange.getResponseBody().write(new byte[2]);
            exchange.getResponseBody().flush();
            return;
          }
          exchange.sendResponseHeaders(attempt == 2 ? 503 : 200, attempt == 2 ? -1 : 4);
          if (attempt > 2) {
            exchange.getResponseBody().write(new byte[] {1, 2, 3, 4}, 0, attempt == 3 ? 2 : 4);
          }
          exchange.close();
        },
        mocked -> assertThat(mocked.getObject("object")).containsExactly(1, 2, 3, 4));
    assertThat(attemptCount).hasValue(4);
  }

  @Test
  void takesANewNameForEachTryOfAnUploadOrCopy() throws IOException {
    List<String> paths = new CopyOnWriteArrayList<>();
    runWithMockServer(
        exchange -> {
          paths.add(exchange.getRequestURI().getPath().replace("/weir/", ""));
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(paths.getLast().endsWith("-try3") ? 200 : 503, 0);
          exchange.getResponseBody().write(COPY_RESULT.getBytes(UTF_8));
          exchange.close();
        },
        mocked -> {
          assertThat(mocked.withPrefix("object/").uploadObject(new UploadNames("a"), new byte[1]))
              .isEqualTo("a-try3");
          ObjectCopy copy =
              new ObjectCopy(new ObjectInfo("source", 1), new UploadNames("object/b"));
          assertThat(mocked.copyObjects(List.of(copy))).containsExactly("object/b-try3");
          assertThatThrownBy(() -> mocked.putObject("object/c", new byte[1]))
              .hasMessageContaining("HTTP 503");
        });
    assertThat(paths).hasSize(7).doesNotHaveDuplicates();
  }

  @Test
  void hedgesUploadOnlyUnderNamesWhoseProbesAreAnswered() throws IOException {
    List<String> writtenPaths = new CopyOnWriteArrayList<>();
    runWithMockServer(
        exchange -> {
          String path = exchange.getRequestURI().getPath();
          boolean isUpload = exchange.getRequestMethod().equals("PUT");
          if (isUpload && path.contains("slow")) writtenPaths.add(path);
          exchange.getRequestBody().readAllBytes();
          // More names hang than a request has attempts after failures.
          if (path.matches(".*/slow(-try[2-7])?") || (isUpload && path.endsWith("-try8"))) return;
          exchange.sendResponseHeaders(isUpload ? 200 : 404, -1);
          exchange.close();
        },
        mocked -> {
          for (int index = 0; index < 10; index++) {
            mocked.uploadObject(new UploadNames("object/fast-" + index), new byte[1]);
          }
          String name = mocked.uploadObject(new UploadNames("object/slow"), new byte[1]);
          assertThat(writtenPaths)
              .contains("/weir/object/slow", "/weir/" + name)
              .noneMatch(path -> path.matches(".*-try[2-7]"));
        });
  }

  @Test
  void retryingStoreCopiesThroughSlowDownAndReportsRefusalAtOnce() throws IOException {
    List<String> paths = new CopyOnWriteArrayList<>();
    runWithMockServer(
        exchange -> {
          paths.add(exchange.getRequestURI().getPath());
          if (paths.getLast().endsWith("denied")) {
            sendResponse(exchange, 403, "<Error><Code>AccessDenied</Code></Error>");
          } else if (paths.size() < 8) {
            sendResponse(exchange, 503, "<Error><Code>SlowDown</Code></Error>");
          } else {
            sendResponse(exchange, 200, COPY_RESULT);
          }
        },
        mocked -> {
          try (ThreadScheduler scheduler = new ThreadScheduler(1)) {
            ObjectStore retrying = new RetryingObjectStore(mocked, scheduler);
            ObjectCopy copy =
                new ObjectCopy(new ObjectInfo("source", 1), new UploadNames("object/a"));
            assertThat(retrying.copyObjects(List.of(copy))).containsExactly("object/a-try8");
            assertThatThrownBy(() -> retrying.getObject("object/denied"))
                .hasMessageContaining("AccessDenied");
          }
        });
    assertThat(paths).hasSize(9).doesNotHaveDuplicates();
  }

  @Test
  void repeatsReadOfListedObjectAfterNotFound() throws IOException {
    AtomicInteger attemptCount = new AtomicInteger();
    runWithMockServer(
        exchange -> {
          if (attemptCount.incrementAndGet() == 2) sendResponse(exchange, 200, "x");
          else sendResponse(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
        },
        mocked -> {
          assertThat(mocked.getObject(LISTED_KEY)).asString(UTF_8).isEqualTo("x");
          assertThatThrownBy(() -> mocked.getObject(LISTED_KEY))
              .isNotInstanceOf(ObjectNotFoundException.class)
              .hasMessageContaining("404 for an object that it lists");
          assertThatThrownBy(() -> mocked.getObject("object"))
              .isInstanceOf(ObjectNotFoundException.class);
        });
  }

  @Test
  void confirmsNoAbsenceByAnEmptyPageThatHasASuccessor() throws IOException {
    runWithMockServer(
        exchange -> sendResponse(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>"),
        mocked ->
            assertThatThrownBy(() -> mocked.getObject(SECOND_PAGE_KEY))
                .isNotInstanceOf(ObjectNotFoundException.class)
                .hasMessageContaining("404 for an object that it lists"));
  }

  @Test
  void deletesLaterBatchesAfterErrorsOfSingleKeys() throws IOException {
    List<String> names = IntStream.range(0, 2001).mapToObj(index -> "object-" + index).toList();
    runWithMockServer(
        HttpExchange::close,
        mocked ->
            assertThatThrownBy(() -> mocked.deleteObjects(names))
                .hasMessageContainingAll("Cannot delete 3 objects", "SlowDownWrite"));
  }

  @Test
  void readsResponseWithoutContentLength() throws IOException {
    runWithMockServer(
        exchange -> sendResponse(exchange, 200, "chunked"),
        mocked -> assertThat(mocked.getObject("object")).asString(UTF_8).isEqualTo("chunked"));
  }

  @Test
  void repeatsRequestAfterClockSkew() throws IOException {
    runWithMockServer(
        exchange -> {
          // The mock server always sends its own time, so only the repetition can be observed.
          boolean isFirstAttempt =
              exchange.getHttpContext().getAttributes().put("seen", true) == null;
          sendResponse(
              exchange,
              isFirstAttempt ? 403 : 200,
              isFirstAttempt ? "<Error><Code>RequestTimeTooSkewed</Code></Error>" : "value");
        },
        mocked -> assertThat(mocked.getObject("object")).asString(UTF_8).isEqualTo("value"));
  }

  @Test
  void repeatsCopyThatFailsInsideSuccessfulResponse() throws IOException {
    AtomicInteger attemptCount = new AtomicInteger();
    runWithMockServer(
        exchange ->
            sendResponse(
                exchange,
                200,
                List.of("<Error><Code>InternalError</Code></Error>", "", COPY_RESULT)
                    .get(attemptCount.getAndIncrement())),
        mocked ->
            mocked.copyObjects(
                List.of(new ObjectCopy(new ObjectInfo("source", 1), new UploadNames("object/a")))));
    assertThat(attemptCount).hasValue(3);
  }

  @Test
  void uploadsPlainBodyWithChecksum() throws IOException {
    List<String> received = new CopyOnWriteArrayList<>();
    runWithMockServer(
        exchange -> {
          received.add(exchange.getRequestHeaders().getFirst("x-amz-content-sha256"));
          received.add(exchange.getRequestHeaders().getFirst("x-amz-checksum-crc32c"));
          received.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        },
        mocked -> mocked.putObject("object", "123456789".getBytes(UTF_8)));
    assertThat(received).containsExactly("UNSIGNED-PAYLOAD", "4waSgw==", "123456789");
  }

  @Test
  void refusesListWithoutContinuationTokenOrBody() throws IOException {
    runWithMockServer(
        HttpExchange::close,
        mocked -> {
          assertThat(mocked.listObjects("")).isEmpty();
          assertThatThrownBy(() -> mocked.listObjects("truncated/"))
              .isInstanceOf(IOException.class)
              .hasMessageContaining("no continuation token");
          assertThatThrownBy(() -> mocked.listObjects("no-body/"))
              .isInstanceOf(IOException.class)
              .hasMessageContaining("not a list page");
        });
  }

  /** Sends {@code body} with chunked encoding. */
  private static void sendResponse(HttpExchange exchange, int statusCode, String body)
      throws IOException {
    exchange.sendResponseHeaders(statusCode, 0);
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.close();
  }

  private interface StoreAction {
    void useStore(ObjectStore store) throws IOException;
  }

  /**
   * Serves the key "object" with {@code objectHandler}. The bucket lists only {@link #LISTED_KEY},
   * for a prefix of that key in "object", and fails one key of each deletion.
   */
  private static void runWithMockServer(HttpHandler objectHandler, StoreAction action)
      throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/weir/object", objectHandler);
    server.createContext(
        "/weir",
        exchange -> {
          String query = String.valueOf(exchange.getRequestURI().getQuery());
          if (exchange.getRequestMethod().equals("POST")) {
            exchange.getRequestBody().readAllBytes();
            sendResponse(
                exchange,
                200,
                "<DeleteResult><Error><Key>a</Key><Code>SlowDownWrite</Code></Error></DeleteResult>");
            return;
          }
          String contents =
              query.contains("prefix=object")
                  ? "<Contents><Key>" + LISTED_KEY + "</Key><Size>1</Size></Contents>"
                  : "";
          if (query.contains("prefix=" + SECOND_PAGE_KEY)) {
            contents =
                query.contains("continuation-token=next")
                    ? "<Contents><Key>" + SECOND_PAGE_KEY + "</Key><Size>1</Size></Contents>"
                    : "<IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken>";
          }
          String page =
              "<ListBucketResult><Name>weir</Name>%s</ListBucketResult>"
                  .formatted(
                      query.contains("prefix=truncated/")
                          ? "<IsTruncated>true</IsTruncated>"
                          : contents);
          sendResponse(exchange, 200, query.contains("prefix=no-body/") ? "" : page);
        });
    server.start();
    String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
    try (ObjectStore mocked =
        ObjectStores.openStore("s3://weir", createEnvironment("AWS_ENDPOINT_URL", endpoint))) {
      action.useStore(mocked);
    } finally {
      server.stop(0);
    }
  }

  private static Map<String, String> createEnvironment(String name, String value) {
    Map<String, String> environment = new HashMap<>(minio.getClientEnvironment());
    environment.put(name, value);
    return environment;
  }

  private static void assertOpenFails(
      String location, Map<String, String> environment, String expectedText) {
    assertThatThrownBy(() -> ObjectStores.openStore(location, environment))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(expectedText)
        .hasMessageNotContainingAny("\n", "hunter2");
  }
}
