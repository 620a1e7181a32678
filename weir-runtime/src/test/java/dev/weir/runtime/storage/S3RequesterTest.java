package dev.weir.runtime.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.weir.runtime.JavaProcesses;
import dev.weir.runtime.concurrent.JobScheduler;
import dev.weir.servers.Polling;
import dev.weir.state.storage.StoreRefusedException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.http.SdkHttpMethod;

/** The timeout of each upload exceeds that of the test, so only an abort can end an attempt. */
@Timeout(110)
class S3RequesterTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  /** More than the socket buffers hold, so that an upload to a silent server blocks in a write. */
  private static final int LARGE_BYTE_COUNT = 32 << 20;

  /** A server that can hold all requests, or only uploads, without reading their bodies. */
  private static final class MockEndpoint implements AutoCloseable {
    final AtomicInteger probeCount = new AtomicInteger();
    final AtomicInteger uploadCount = new AtomicInteger();
    final HttpServer server;
    volatile CompletableFuture<Boolean> requestGate = CompletableFuture.completedFuture(true);
    volatile CompletableFuture<Boolean> uploadGate = CompletableFuture.completedFuture(true);

    /** If not empty, the body of a 404 for each upload. */
    volatile String refusal = "";

    MockEndpoint() throws IOException {
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
      server.setExecutor(Thread::startVirtualThread);
      server.createContext("/", this::handleRequest);
      server.start();
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
      boolean isUpload = exchange.getRequestMethod().equals("PUT");
      (isUpload ? uploadCount : probeCount).incrementAndGet();
      requestGate.join();
      if (isUpload) uploadGate.join();
      exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
      byte[] body = isUpload ? refusal.getBytes(StandardCharsets.UTF_8) : new byte[0];
      exchange.sendResponseHeaders(
          isUpload && body.length == 0 ? 200 : 404, body.length == 0 ? -1 : body.length);
      if (body.length > 0) exchange.getResponseBody().write(body);
      exchange.close();
    }

    @Override
    public void close() {
      requestGate.complete(true);
      uploadGate.complete(true);
      server.stop(0);
    }
  }

  @AutoClose private final MockEndpoint first = new MockEndpoint();
  @AutoClose private final MockEndpoint second = new MockEndpoint();

  S3RequesterTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(strings = {"no backend", "<Error><Code>NoSuchBucket</Code></Error>"})
  void avoidsEndpointThatAloneRefuses(String refusal) throws Exception {
    first.refusal = refusal;
    try (S3Requester requester = createRequester(first, second)) {
      while (first.uploadCount.get() == 0) startUpload(requester, 1).get();
      second.refusal = refusal;
      assertThatThrownBy(() -> requester.sendRequest("write", createUpload(1)))
          .isExactlyInstanceOf(
              refusal.contains("Code") ? StoreRefusedException.class : IOException.class);
    }
  }

  @Test
  void sendsRequestOfAJobWithTheEnginesContextClassLoader() throws Exception {
    try (S3Requester requester = createRequester(first, second)) {
      ClassLoader requestLoader =
          JobScheduler.callWithClassLoader(
              ClassLoader.getPlatformClassLoader(),
              () ->
                  requester.sendRequest(
                      "read", _ -> Thread.currentThread().getContextClassLoader()));
      assertThat(requestLoader).isSameAs(S3Requester.class.getClassLoader());
    }
  }

  @Test
  void requiresExcludedEndpointToConfirmRefusal() throws Exception {
    first.refusal = "no backend";
    second.refusal = "<Error><Code>NoSuchBucket</Code></Error>";
    try (S3Requester requester = createRequester(first, second)) {
      assertThatThrownBy(() -> requester.sendRequest("write", createUpload(1)))
          .isExactlyInstanceOf(IOException.class);
      first.refusal = "";
      int failedUploadCount = first.uploadCount.get();
      requester.sendRequest("write", createUpload(1));
      assertThat(first.uploadCount).hasValueGreaterThan(failedUploadCount);
    }
  }

  @Test
  void movesRefusedSingleAttemptRequestToOtherEndpoint() throws Exception {
    first.refusal = "<Error><Code>NoSuchBucket</Code></Error>";
    try (S3Requester requester = createRequester(first, second)) {
      int requestCount = 0;
      for (; first.uploadCount.get() == 0; requestCount++)
        requester.sendOnce("write", createUpload(1));
      assertThat(second.uploadCount).hasValue(requestCount);
    }
  }

  @Test
  void repeatsRequestWhoseCredentialsCannotBeRefreshed(@TempDir Path directory) throws Exception {
    Path credentialsFile =
        Files.writeString(
            directory.resolve("keys.json"),
            "{\"Version\": 1, \"AccessKeyId\": \"a\", \"SecretAccessKey\": \"b\", \"Expiration\": \"2001-01-01T00:00:00Z\"}");
    Path profileFile =
        Files.writeString(
            directory.resolve("profile"), "[default]\ncredential_process = cat " + credentialsFile);
    ProcessBuilder builder =
        JavaProcesses.createBuilder(
            RefreshMain.class,
            "http://127.0.0.1:" + first.server.getAddress().getPort(),
            credentialsFile.toString());
    builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
    builder.environment().put("AWS_EC2_METADATA_DISABLED", "true");
    builder.environment().put("AWS_SHARED_CREDENTIALS_FILE", profileFile.toString());
    Process process = builder.redirectErrorStream(true).start();
    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains("outage: Cannot write", "cannot refresh the S3 credentials", "resumed");
  }

  /** The SDK reads the profile's location from the process's environment. */
  static final class RefreshMain {
    public static void main(String[] arguments) throws Exception {
      Map<String, String> environment = new HashMap<>(System.getenv());
      environment.put("WEIR_S3_ENDPOINTS", arguments[0]);
      S3Clients clients = S3Clients.createClients(environment, "weir");
      Path credentialsFile = Path.of(arguments[1]);
      byte[] content = Files.readAllBytes(credentialsFile);
      try (S3Requester requester =
          S3ObjectStore.createRequester(
              clients, new S3Router(clients.endpoints(), null, "weir"), "")) {
        Files.delete(credentialsFile);
        try {
          // The SDK keeps even expired credentials for a short time.
          for (int count = 0; count < 900; count++) {
            requester.sendRequest("write", createUpload(1));
            Thread.sleep(100);
          }
        } catch (IOException exception) {
          System.out.println("outage: " + exception.getMessage());
        }
        Files.write(credentialsFile, content);
        requester.sendRequest("write", createUpload(1));
        System.out.println("resumed");
      }
    }

    private RefreshMain() {}
  }

  @Test
  void abortsUploadToSilentEndpointAndSendsItOnlyProbes() throws Exception {
    first.requestGate = new CompletableFuture<>();
    try (S3Requester requester = createRequester(first, second)) {
      while (first.uploadCount.get() == 0) startUpload(requester, LARGE_BYTE_COUNT).get();
      while (first.probeCount.get() < 12) { // These outlast the exclusion after one failure.
        startUpload(requester, 1).get();
        Thread.sleep(50);
      }
      assertThat(first.uploadCount).hasValue(1);
      assertThat(requester.findOutage()).isEmpty();
    }
  }

  @Test
  void completesUploadsThatExhaustTheConnectionPoolOfSilentEndpoint() throws Exception {
    first.requestGate = new CompletableFuture<>();
    try (S3Requester requester = createRequester(first, second)) {
      for (Future<Integer> upload :
          Stream.generate(() -> startUpload(requester, 1)).limit(600).toList()) {
        upload.get();
      }
      assertThat(second.uploadCount).hasValue(600);
    }
  }

  @Test
  void keepsSlowUploadOnEndpointThatRespondsToProbes() throws Exception {
    first.uploadGate = second.uploadGate = new CompletableFuture<>();
    try (S3Requester requester = createRequester(first, second)) {
      Future<Integer> upload = startUpload(requester, LARGE_BYTE_COUNT);
      Polling.waitUntil(
          () -> first.probeCount.get() + second.probeCount.get(), count -> count >= 6, TIMEOUT);
      assertThat(requester.findOutage()).isEmpty();
      first.uploadGate.complete(true);
      assertThat(upload.get()).isZero();
    }
  }

  /** With many endpoints, the latest response of each is usually older than the probe delay. */
  @Test
  void countsOnlyTheWaitOfAnAttemptTowardsAProbe() throws Exception {
    try (S3Clients clients = createClients(first)) {
      S3Endpoint endpoint = clients.endpoints().getFirst();
      long idleNanos = System.nanoTime();
      endpoint.beginAttempt(new S3Attempt(endpoint, 0, 0));
      assertThat(endpoint.isOverdueSince(idleNanos)).isFalse();
      assertThat(endpoint.isOverdueSince(System.nanoTime() + 1)).isTrue();
    }
  }

  @Test
  void waitsWhileAllEndpointsAreSilentAndMovesToTheFirstThatResponds() throws Exception {
    first.requestGate = new CompletableFuture<>();
    second.requestGate = new CompletableFuture<>();
    try (S3Requester requester = createRequester(first, second)) {
      Future<Integer> upload = startUpload(requester, 1);
      Polling.waitUntil(requester::findOutage, Optional::isPresent, TIMEOUT);
      assertThat(first.uploadCount.get() + second.uploadCount.get()).isOne();
      MockEndpoint unusedEndpoint = first.uploadCount.get() == 0 ? first : second;
      unusedEndpoint.requestGate.complete(true);
      assertThat(upload.get()).isOne();
      assertThat(requester.findOutage()).isEmpty();
    }
  }

  @Test
  void reportsOutageOfSingleEndpointWithoutAbortingTheUpload() throws Exception {
    first.requestGate = new CompletableFuture<>();
    try (S3Requester requester = createRequester(first)) {
      Future<Integer> upload = startUpload(requester, 1);
      Polling.waitUntil(requester::findOutage, Optional::isPresent, TIMEOUT);
      first.requestGate.complete(true);
      assertThat(upload.get()).isZero();
      assertThat(requester.findOutage()).isEmpty();
    }
  }

  @Test
  void hedgesOnOtherEndpointAndThenExcludesTheSilentOne() throws Exception {
    first.requestGate = new CompletableFuture<>();
    HedgePolicy policy = new HedgePolicy();
    try (S3Requester requester = createRequester(first, second)) {
      while (first.probeCount.get() < 2) { // The second probe follows the failure of the first.
        boolean isFirstSilentUpload = first.uploadCount.get() == 0;
        int attemptIndex = requester.sendHedged("write", policy, 1, () -> createUpload(1));
        // A later upload may be aborted by the monitor before its hedge is due.
        if (isFirstSilentUpload)
          assertThat(attemptIndex).as("the failures before the hedge").isZero();
        Thread.sleep(50);
      }
      int silentUploadCount = first.uploadCount.get();
      for (int index = 0; index < 10; index++)
        requester.sendHedged("write", policy, 1, () -> createUpload(1));
      assertThat(first.uploadCount).hasValue(silentUploadCount);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsFurtherBodyOnlyWithTokenAndAnsweredProbe(boolean answersProbes) throws Exception {
    first.uploadGate = second.uploadGate = new CompletableFuture<>();
    HedgePolicy policy = new HedgePolicy();
    for (int index = 0; index < 100; index++) policy.recordSuccess(0, 1, 0);
    while (policy.tryTakeToken()) {}
    policy.recordSuccess(
        0, 1, /* returnedTokenCount= */ answersProbes ? 1 : HedgePolicy.MAX_TOKEN_COUNT);
    AtomicInteger attemptCount = new AtomicInteger();
    Supplier<S3Requester.Request<Integer>> requests =
        () -> {
          attemptCount.incrementAndGet();
          return new S3Requester.Upload<>() {
            @Override
            public Integer sendAttempt(S3Attempt attempt) throws IOException {
              return createUpload(1).sendAttempt(attempt);
            }

            @Override
            public void sendProbe(S3Attempt attempt) throws IOException {
              try {
                if (!answersProbes) Thread.sleep(TIMEOUT);
              } catch (InterruptedException e) {
                throw new IOException(e);
              }
            }
          };
        };
    try (S3Requester requester = createRequester(first, second)) {
      FutureTask<Integer> upload =
          new FutureTask<>(() -> requester.sendHedged("write", policy, 1, requests));
      Thread.ofPlatform().daemon().start(upload);
      int expectedBodyCount = answersProbes ? 2 : 1;
      Polling.waitUntil(
          () -> first.uploadCount.get() + second.uploadCount.get(),
          count -> count >= expectedBodyCount,
          TIMEOUT);
      if (!answersProbes)
        Polling.waitUntil(attemptCount::get, count -> count > S3Requester.MAX_HEDGE_COUNT, TIMEOUT);
      int probeCount = first.probeCount.get() + second.probeCount.get();
      // The monitor's probes show that many further delays have passed.
      Polling.waitUntil(
          () -> first.probeCount.get() + second.probeCount.get(),
          count -> count > probeCount + 1,
          TIMEOUT);
      assertThat(attemptCount).hasValueLessThanOrEqualTo(1 + S3Requester.MAX_HEDGE_COUNT);
      assertThat(first.uploadCount.get() + second.uploadCount.get()).isEqualTo(expectedBodyCount);
      first.uploadGate.complete(true);
      assertThat(upload.get()).isZero();
    }
  }

  @Test
  void hedgesFewOfManyReadsThatAreSlowAtOnce() throws Exception {
    int readCount = 12;
    HedgePolicy policy = new HedgePolicy();
    for (int index = 0; index < 100; index++) policy.recordSuccess(0, 1, 0);
    CompletableFuture<Integer> response = new CompletableFuture<>();
    AtomicInteger attemptCount = new AtomicInteger();
    Supplier<S3Requester.Request<Integer>> requests =
        () -> {
          attemptCount.incrementAndGet();
          return _ -> response.join();
        };
    int expectedAttemptCount = readCount + S3Requester.MAX_HEDGED_READ_COUNT;
    try (S3Requester requester = createRequester(first, second);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      try {
        for (int index = 0; index < readCount; index++) {
          var _ = executor.submit(() -> requester.sendHedged("read", policy, 1, requests));
        }
        Polling.waitUntil(attemptCount::get, count -> count >= expectedAttemptCount, TIMEOUT);
        Thread.sleep(500); // Ten hedge delays.
        assertThat(attemptCount).hasValue(expectedAttemptCount);
      } finally {
        response.complete(0);
      }
    }
  }

  /** The result is the index of the successful attempt. */
  private static S3Requester.Request<Integer> createUpload(int byteCount) {
    return attempt -> {
      ByteBuffer body = ByteBuffer.allocate(byteCount);
      var _ =
          attempt.sendRequest(
              new S3Request(
                  SdkHttpMethod.PUT,
                  "object",
                  Map.of(),
                  Map.of(),
                  body,
                  /* expectedBytes= */ 1L << 40));
      return attempt.getIndex();
    };
  }

  private static Future<Integer> startUpload(S3Requester requester, int byteCount) {
    FutureTask<Integer> upload =
        new FutureTask<>(() -> requester.sendRequest("write", createUpload(byteCount)));
    Thread.ofPlatform().daemon().start(upload);
    return upload;
  }

  private static S3Requester createRequester(MockEndpoint... endpoints) throws IOException {
    S3Clients clients = createClients(endpoints);
    return S3ObjectStore.createRequester(
        clients, new S3Router(clients.endpoints(), null, "weir"), "");
  }

  private static S3Clients createClients(MockEndpoint... endpoints) throws IOException {
    String urls =
        Stream.of(endpoints)
            .map(endpoint -> "http://127.0.0.1:" + endpoint.server.getAddress().getPort())
            .collect(Collectors.joining(","));
    return S3Clients.createClients(
        Map.of(
            "WEIR_S3_ENDPOINTS",
            urls,
            "AWS_ACCESS_KEY_ID",
            "test",
            "AWS_SECRET_ACCESS_KEY",
            "test"),
        "weir");
  }
}
