package dev.weir.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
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
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks the result of a request that is refused when it is repeated, because the job has ended.
 */
final class LostReplyTest {
  private static final JobSubmission PREVIOUS = createSubmission(1, null);
  private static final JobSubmission REQUESTED = createSubmission(2, null);

  @TempDir private Path directory;

  private final AtomicBoolean losesReply = new AtomicBoolean(true);
  private volatile JobSubmission recorded;

  @ParameterizedTest
  @ValueSource(strings = {"fork", "upgrade", "rescale"})
  void succeedsIfTheFirstAttemptTookEffect(String operation) {
    recorded = operation.equals("fork") ? null : PREVIOUS;
    assertThatCode(() -> sendRequest(operation, REQUESTED)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"fork", "upgrade", "rescale"})
  void reportsRefusalIfTheFirstAttemptHadNoEffect(String operation) {
    recorded = operation.equals("fork") ? null : PREVIOUS;
    assertThatThrownBy(() -> sendRequest(operation, recorded)).hasMessage("Refused");
  }

  @ParameterizedTest
  @ValueSource(strings = {"fork", "upgrade", "rescale"})
  void reportsRefusalOfTheFirstAttempt(String operation) {
    recorded = REQUESTED;
    losesReply.set(false);
    assertThatThrownBy(() -> sendRequest(operation, REQUESTED)).hasMessage("Refused");
  }

  @Test
  void reportsRefusalOfAForkWhoseNameWasInUse() {
    recorded = REQUESTED;
    assertThatThrownBy(() -> sendRequest("fork", REQUESTED)).hasMessage("Refused");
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
        case "fork" ->
            client.submitJob(createSubmission(2, new SavepointOrigin("parent", 7, false, false)));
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
      if (exchange.getRequestURI().getPath().endsWith("/leader")) {
        sendReply(exchange, 200, new ApiMessages.Leadership(true, false, 1, ""));
      } else if (exchange.getRequestMethod().equals("GET")) {
        if (recorded == null) sendReply(exchange, 404, new ApiMessages.Failure("No job"));
        else sendReply(exchange, 200, recorded);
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
