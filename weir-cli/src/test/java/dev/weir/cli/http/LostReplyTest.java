package dev.weir.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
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
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A mock of the leader drops its first reply, and accepts only the id of a recorded request. */
final class LostReplyTest {
  @TempDir private Path directory;

  private final AtomicBoolean losesReply = new AtomicBoolean(true);
  private volatile String acceptedQuery = "";
  private final AtomicInteger attemptCount = new AtomicInteger();

  /** Whether the leader announces request ids before and after the lost reply. */
  private volatile List<Boolean> announcements = List.of(true, true);

  private volatile boolean returnsRequestId = true;

  /** The status with which a proxy replaces the lost reply, or 0 to close the connection. */
  private volatile int gatewayStatus;

  private volatile boolean losesAllReplies;
  private volatile Object gatewayBody = "The upstream server has failed";
  private final AtomicBoolean failsProbe = new AtomicBoolean();

  @Test
  void reportsUnknownOutcomeAfterSecondBadGateway() throws IOException {
    ClusterCredentials.createCredentials(directory.resolve("credentials"));
    gatewayStatus = 502;
    losesAllReplies = true;
    assertThatThrownBy(() -> sendRequest("upgrade", true))
        .hasMessageContainingAll("status 502", "may have taken effect");
    assertThat(attemptCount).hasValue(2);
  }

  @Test
  void repeatsProbeAndChangeAfterBadGateway() throws IOException {
    ClusterCredentials.createCredentials(directory.resolve("credentials"));
    gatewayStatus = 502;
    failsProbe.set(true);
    sendRequest("upgrade", true);
    assertThat(attemptCount).hasValue(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsUnknownOutcomeAfterProxyTimeout(boolean isJsonObject) throws IOException {
    gatewayStatus = 504;
    if (isJsonObject) gatewayBody = Map.of("message", "Timeout");
    assertUnknownOutcome("upgrade");
    assertThat(attemptCount).hasValue(1);
  }

  @Test
  void reportsOutageFromLeaderAsCertainFailure() throws IOException {
    ClusterCredentials.createCredentials(directory.resolve("credentials"));
    gatewayStatus = 504;
    gatewayBody = Map.of("error", "Outage");
    assertThatThrownBy(() -> sendRequest("upgrade", false)).hasMessage("Outage");
  }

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

  @ParameterizedTest
  @CsvSource({
    "submit, false, false",
    "upgrade, false, false",
    "upgrade, false, true",
    "upgrade, true, false",
    "rescale, false, false",
    "stop, false, false",
    "cancel, false, false"
  })
  void repeatsOnlyIfBothLeadersDeduplicate(
      String operation, boolean isFirstAnnounced, boolean isSecondAnnounced) throws IOException {
    announcements = List.of(isFirstAnnounced, isSecondAnnounced);
    assertUnknownOutcome(operation);
    assertThat(attemptCount).hasValue(1);
  }

  @Test
  void reportsUnknownOutcomeIfRefusalOfRepetitionLacksRequestId() throws IOException {
    returnsRequestId = false;
    assertUnknownOutcome("upgrade");
    assertThat(attemptCount).hasValue(2);
  }

  @Test
  void reportsRefusalOfFirstAttemptByEarlierRevision() throws IOException {
    ClusterCredentials.createCredentials(directory.resolve("credentials"));
    announcements = List.of(false, false);
    returnsRequestId = false;
    losesReply.set(false);
    assertThatThrownBy(() -> sendRequest("upgrade", false)).hasMessage("Refused");
  }

  private void assertUnknownOutcome(String operation) throws IOException {
    ClusterCredentials.createCredentials(directory.resolve("credentials"));
    assertThatThrownBy(() -> sendRequest(operation, false))
        .hasMessageContaining("may have taken effect")
        .isInstanceOfSatisfying(
            CommandException.class,
            failure -> assertThat(failure.getExitCode()).isEqualTo(ExitCode.UNAVAILABLE));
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
        case "stop" -> client.stopJob("job");
        case "cancel" -> client.cancelJob("job");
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
      if (query != null) attemptCount.incrementAndGet();
      if (failsProbe.getAndSet(false)) {
        sendReply(exchange, gatewayStatus, gatewayBody);
      } else if (exchange.getRequestURI().getPath().endsWith("/leader")) {
        sendReply(
            exchange,
            200,
            announcements.get(losesReply.get() ? 0 : 1)
                ? Map.of("leader", true, "term", 1, "leader_url", "", "deduplicates_requests", true)
                : Map.of("leader", true, "term", 1, "leader_url", ""));
      } else if (exchange.getRequestURI().getPath().endsWith("/generation")) {
        // As a leader of an earlier revision does.
        sendReply(exchange, 404, Map.of("error", "Not found"));
      } else if (losesReply.getAndSet(losesAllReplies)) {
        if (isAccepted) acceptedQuery = query;
        if (gatewayStatus != 0) sendReply(exchange, gatewayStatus, gatewayBody);
      } else if (query != null && query.equals(acceptedQuery)) {
        sendReply(exchange, 200, Map.of());
      } else {
        sendReply(
            exchange,
            409,
            returnsRequestId
                ? Map.of(
                    "error",
                    "Refused",
                    "request_id",
                    String.valueOf(query).replace("request_id=", ""))
                : Map.of("error", "Refused"));
      }
    }
  }

  private static void sendReply(HttpExchange exchange, int status, Object body) throws IOException {
    byte[] json = ApiJson.formatJson(body).getBytes(UTF_8);
    exchange.sendResponseHeaders(status, json.length);
    exchange.getResponseBody().write(json);
  }
}
