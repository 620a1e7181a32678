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
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mock of the leader drops its first reply, and accepts only the id of a recorded request. */
final class LostReplyTest {
  @TempDir private Path directory;

  private final AtomicBoolean losesReply = new AtomicBoolean(true);
  private volatile String acceptedQuery = "";

  @ParameterizedTest
  @ValueSource(strings = {"submit", "fork", "upgrade", "rescale"})
  void succeedsIfTheFirstAttemptTookEffect(String operation) throws IOException {
    ClusterCredentials.createCredentials(directory.resolve("credentials"));
    assertThatCode(() -> sendRequest(operation, true)).doesNotThrowAnyException();
    // An equal request of another command has another id.
    assertThatThrownBy(() -> sendRequest(operation, true)).hasMessage("Refused");
  }

  @ParameterizedTest
  @ValueSource(strings = {"submit", "fork", "upgrade", "rescale"})
  void reportsRefusalIfTheFirstAttemptHadNoEffect(String operation) throws IOException {
    ClusterCredentials.createCredentials(directory.resolve("credentials"));
    assertThatThrownBy(() -> sendRequest(operation, false)).hasMessage("Refused");
  }

  private static JobSubmission createSubmission(SavepointOrigin origin) {
    return new JobSubmission(
        "job",
        new JobDefinition("type", null, Map.of(), "/", Map.of()),
        new JobSettings(2, 1000, 1, Map.of()),
        false,
        origin);
  }

  private void sendRequest(String operation, boolean isAccepted) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> handleRequest(exchange, isAccepted));
    server.start();
    List<String> urls = List.of("http://127.0.0.1:" + server.getAddress().getPort());
    try (ApiClient client =
        new ApiClient(() -> urls, directory.resolve("credentials"), Duration.ofMinutes(1))) {
      switch (operation) {
        case "submit" -> client.submitJob(createSubmission(null));
        case "fork" ->
            client.submitJob(createSubmission(new SavepointOrigin("parent", 7, false, false)));
        case "upgrade" -> client.upgradeJob(createSubmission(null));
        default -> client.rescaleJob("job", 2);
      }
    } finally {
      server.stop(0);
    }
  }

  private void handleRequest(HttpExchange exchange, boolean isAccepted) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      String query = exchange.getRequestURI().getQuery();
      if (exchange.getRequestURI().getPath().endsWith("/leader")) {
        sendReply(exchange, 200, new ApiMessages.Leadership(true, false, 1, ""));
      } else if (losesReply.getAndSet(false)) {
        if (isAccepted) acceptedQuery = query;
      } else if (query != null && query.equals(acceptedQuery)) {
        sendReply(exchange, 200, Map.of());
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
