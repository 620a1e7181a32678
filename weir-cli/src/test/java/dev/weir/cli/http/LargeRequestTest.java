package dev.weir.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.internal.ParameterLimit;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.job.JobJar;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.storage.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
final class LargeRequestTest {
  /** Exceeds the size of the server's thread pool. */
  private static final int DOWNLOAD_COUNT = 80;

  private static final String SUBMISSION =
      """
      {"name": "job", "upgrade": false,
       "definition": {"job_type": "meter", "flags": {}, "working_directory": "/", "files": {}},
       "settings": {"parallelism": 1, "checkpoint_interval_millis": 1000, "min_worker_count": 1,
                    "clock_jump_decisions": {}}}
      """;

  private final HttpClient http = HttpClient.newHttpClient();
  private final JobJar jar = new JobJar(new byte[100]);
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final List<CompletableFuture<HttpResponse<String>>> responses = new ArrayList<>();
  private ClusterCredentials credentials;
  private StubCoordinator leader;

  @BeforeEach
  void startLeader(@TempDir Path directory) throws IOException {
    credentials = ClusterCredentials.createCredentials(directory.resolve("credentials"));
    ObjectStore store = new DirectoryObjectStore(directory.resolve("objects"));
    jar.storeJar(store);
    ObjectStore blockedStore =
        (ObjectStore)
            Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> {
                  completion.join();
                  return method.invoke(store, arguments);
                });
    leader = new StubCoordinator(credentials, blockedStore);
  }

  @AfterEach
  void stopLeader() {
    completion.complete(null);
    http.shutdownNow();
    leader.close();
  }

  @Test
  void answersSmallRequestsWhileJarsAreQueued() throws Exception {
    for (int index = 0; index < DOWNLOAD_COUNT; index++)
      responses.add(sendRequest("GET", "/api/v1/" + jar.getObjectName(), BodyPublishers.noBody()));
    while (countThreadsIn("sendJar") < DOWNLOAD_COUNT) Thread.sleep(10);

    assertThat(sendRequest("GET", "/health", BodyPublishers.noBody()).get().statusCode())
        .isEqualTo(200);
    assertThat(submitSmallJob().get().statusCode()).isEqualTo(200);
    completeRequests();
  }

  @Test
  void admitsLargeSubmissionsWithinTheBudget() throws Exception {
    Semaphore admissions = fillOperationBudget();

    responses.add(sendLargeBody("jobs", SUBMISSION));
    while (admissions.availablePermits() == 0 && countThreadsIn("reserveBytes") == 0)
      Thread.sleep(10);
    responses.add(submitSmallJob());
    admissions.acquire();

    assertThat(admissions.availablePermits()).isZero();
    assertThat(countThreadsIn("startWithJson")).isPositive();
    completeRequests();
    assertThat(admissions.availablePermits()).isOne();
  }

  /** The leader refuses a submission whose generation precedes a stop or cancel. */
  @ParameterizedTest
  @CsvSource({
    "jobs?, job/cancel, 1",
    "jobs?, job/stop, 1",
    "jobs?, other/cancel, 0",
    "jobs/job/upgrade?, job/stop, 1",
    "jobs/job/upgrade?generation=7&, job/cancel, 7"
  })
  void keepsGenerationAtArrivalOfQueuedSubmission(
      String pathPrefix, String operation, long expectedGeneration) throws Exception {
    String laterPath = "/api/v1/jobs/" + operation;
    fillOperationBudget();
    responses.add(sendRequest("POST", laterPath, BodyPublishers.noBody()));
    responses.getLast().get();
    responses.add(sendLargeBody(pathPrefix + "request_id=queued", SUBMISSION));
    while (countThreadsIn("reserveBytes") == 0) Thread.sleep(10);

    responses.add(sendRequest("POST", laterPath, BodyPublishers.noBody()));
    responses.getLast().get();
    completeRequests();

    assertThat(leader.getTag("queued").expectedGeneration()).isEqualTo(expectedGeneration);
  }

  @ParameterizedTest
  @CsvSource({"request_id=in:valid", "generation=-1", "generation=9999999999999999999"})
  void rejectsInvalidQueryParameter(String query) throws Exception {
    assertThat(
            sendRequest("POST", "/api/v1/jobs/job/stop?" + query, BodyPublishers.noBody())
                .get()
                .statusCode())
        .isEqualTo(400);
  }

  @Test
  void joinsRepetitionWithoutReservation() throws Exception {
    Semaphore admissions = fillOperationBudget();

    responses.add(sendLargeBody("jobs?request_id=0", SUBMISSION));
    HttpResponse<String> otherBody =
        sendLargeBody("jobs?request_id=0", SUBMISSION.replace("meter", "other"))
            .get(30, TimeUnit.SECONDS);

    assertThat(otherBody.statusCode()).isEqualTo(409);
    assertThat(admissions.availablePermits()).isZero();
    completeRequests();
  }

  /** A 409 would mean that no attempt with this id has taken effect. */
  @Test
  void reportsNoRefusalAfterAdmissionTimeout(@TempDir Path directory) throws Exception {
    leader.close();
    leader =
        new StubCoordinator(
            credentials, new DirectoryObjectStore(directory), Duration.ofSeconds(1));
    fillOperationBudget();

    HttpResponse<String> response = sendLargeBody("jobs?request_id=accepted", SUBMISSION).get();

    assertThat(response.statusCode()).isEqualTo(429);
    assertThat(HttpStatuses.getExitCode(response.statusCode())).isEqualTo(ExitCode.UNAVAILABLE);
    assertThat(response.body()).contains("memory").doesNotContain("request_id");
    completeRequests();
  }

  /**
   * The requests have ids from 0. The result counts the later submissions that reach the leader.
   */
  private Semaphore fillOperationBudget() throws InterruptedException {
    Semaphore admissions = new Semaphore(0);
    leader.setSubmitHandler(
        () -> {
          admissions.release();
          return completion;
        });
    long admittedCount =
        Math.max(1, ParameterLimit.DEFINITION_BYTES.getLimit() / ApiRoutes.MAX_JSON_BYTES);
    for (long index = 0; index < admittedCount; index++) {
      responses.add(sendLargeBody("jobs?request_id=" + index, SUBMISSION));
      admissions.acquire();
    }
    return admissions;
  }

  private void completeRequests() throws Exception {
    completion.complete(null);
    for (CompletableFuture<HttpResponse<String>> response : responses)
      assertThat(response.get().statusCode()).isEqualTo(200);
  }

  private CompletableFuture<HttpResponse<String>> submitSmallJob() {
    return sendRequest("POST", "/api/v1/jobs", BodyPublishers.ofString(SUBMISSION));
  }

  /** A body without {@code Content-Length} counts as one of the maximum size. */
  private CompletableFuture<HttpResponse<String>> sendLargeBody(String path, String json) {
    byte[] body = (json + " ".repeat(100_000)).getBytes(UTF_8);
    return sendRequest(
        "POST",
        "/api/v1/" + path,
        BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)));
  }

  private CompletableFuture<HttpResponse<String>> sendRequest(
      String method, String path, BodyPublisher body) {
    return http.sendAsync(
        HttpRequest.newBuilder(URI.create(leader.getUrl() + path))
            .version(HttpClient.Version.HTTP_1_1)
            .header("Authorization", "Bearer " + credentials.getApiToken())
            .method(method, body)
            .build(),
        BodyHandlers.ofString());
  }

  private static long countThreadsIn(String methodName) {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .filter(frame -> frame.getMethodName().equals(methodName))
        .count();
  }
}
