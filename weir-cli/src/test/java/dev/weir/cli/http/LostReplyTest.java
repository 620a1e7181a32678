package dev.weir.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.security.ClusterCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks the result of a request that is refused when it is repeated, because the job has ended.
 */
final class LostReplyTest {
  private static final JobSubmission PREVIOUS = createSubmission(1, null);
  private static final JobSubmission REQUESTED = createSubmission(2, null);

  private static final SavepointOrigin ORIGIN = new SavepointOrigin("parent", 7, false, false);

  @TempDir private Path directory;

  private final AtomicBoolean losesReply = new AtomicBoolean(true);
  private volatile JobSubmission recorded;

  @ParameterizedTest
  @ValueSource(strings = {"submit", "fork", "upgrade", "rescale"})
  void succeedsIfTheFirstAttemptTookEffect(String operation) {
    recorded = List.of("submit", "fork").contains(operation) ? null : PREVIOUS;
    JobSubmission result = operation.equals("fork") ? createStoredFork(ORIGIN) : REQUESTED;
    assertThatCode(() -> sendRequest(operation, result)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"submit", "fork", "upgrade", "rescale"})
  void reportsRefusalIfTheFirstAttemptHadNoEffect(String operation) {
    recorded = List.of("submit", "fork").contains(operation) ? null : PREVIOUS;
    assertThatThrownBy(() -> sendRequest(operation, recorded)).hasMessage("Refused");
  }

  @ParameterizedTest
  @ValueSource(strings = {"submit", "fork", "upgrade", "rescale"})
  void reportsRefusalOfTheFirstAttempt(String operation) {
    recorded = REQUESTED;
    losesReply.set(false);
    assertThatThrownBy(() -> sendRequest(operation, REQUESTED)).hasMessage("Refused");
  }

  @Test
  void reportsRefusalOfAForkWhoseNameWasInUse() {
    recorded = createStoredFork(ORIGIN);
    assertThatThrownBy(() -> sendRequest("fork", recorded)).hasMessage("Refused");
  }

  @ParameterizedTest
  @CsvSource({
    "fork, , 7, false",
    "fork, other, 7, false",
    "fork, parent, 8, false",
    "fork, parent, 7, true",
    "submit, parent, 7, false"
  })
  void reportsRefusalIfTheJobHasAnotherOrigin(
      String operation, String parentId, long checkpoint, boolean isInputReplaced) {
    JobSubmission result =
        createStoredFork(
            parentId == null
                ? null
                : new SavepointOrigin(parentId, checkpoint, isInputReplaced, false));
    assertThatThrownBy(() -> sendRequest(operation, result)).hasMessage("Refused");
  }

  private static JobSubmission createStoredFork(SavepointOrigin origin) {
    return new JobSubmission(
        "job",
        REQUESTED.definition(),
        REQUESTED.settings(),
        false,
        null,
        null,
        new JobSubmission.Stored("digest", origin));
  }

  private static JobSubmission createSubmission(int version, SavepointOrigin origin) {
    return new JobSubmission(
        "job",
        new JobDefinition("type", null, Map.of(), "/", Map.of("/rates", new byte[version])),
        new JobSettings(version, 1000, 1, Map.of()),
        false,
        origin);
  }

  /**
   * The leader has {@code result} as the job's submission after the attempt whose reply is lost.
   */
  private void sendRequest(String operation, JobSubmission result) throws IOException {
    ClusterCredentials.createCredentials(directory.resolve("credentials"));
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> handleRequest(exchange, result));
    server.start();
    List<String> urls = List.of("http://127.0.0.1:" + server.getAddress().getPort());
    try (ApiClient client =
        new ApiClient(() -> urls, directory.resolve("credentials"), Duration.ofMinutes(1))) {
      switch (operation) {
        case "submit" -> client.submitJob(REQUESTED);
        case "fork" -> client.submitJob(createSubmission(2, ORIGIN));
        case "upgrade" -> client.upgradeJob(REQUESTED);
        default -> client.rescaleJob("job", 2);
      }
    } finally {
      server.stop(0);
    }
  }

  private void handleRequest(HttpExchange exchange, JobSubmission result) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      String path = exchange.getRequestURI().getPath();
      if (path.endsWith("/leader")) {
        sendReply(exchange, 200, new ApiMessages.Leadership(true, false, 1, ""));
      } else if (exchange.getRequestMethod().equals("GET")) {
        if (recorded == null || path.endsWith("/parent"))
          sendReply(exchange, 404, new ApiMessages.Failure("No job"));
        else if (path.endsWith("/submission")) sendReply(exchange, 200, recorded);
        else sendReply(exchange, 200, JobStatus.createUnloaded("job", ""));
      } else if (losesReply.getAndSet(false)) {
        recorded = result;
      } else {
        sendReply(exchange, 409, new ApiMessages.Failure("Refused"));
      }
    }
  }

  private static void sendReply(HttpExchange exchange, int status, Object body) throws IOException {
    byte[] json = ApiJson.formatJson(body).getBytes(UTF_8);
    exchange.sendResponseHeaders(status, json.length);
    exchange.getResponseBody().write(json);
  }
}
