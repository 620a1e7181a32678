package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.testing.ProcessTest;
import dev.weir.cli.testing.Weir;
import dev.weir.client.StateAnswer;
import dev.weir.client.StateClient;
import dev.weir.client.StateQuery;
import dev.weir.servers.KafkaCluster;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.OutputReader;
import dev.weir.tools.io.VerificationException;
import dev.weir.tools.load.Fleet;
import dev.weir.tools.verify.ReadChecker;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Reads the meter job through the client, the command and plain HTTP. */
class StateReadCommandTest extends ProcessTest {
  private static final Instant FIRST_TIME = Instant.parse("2027-02-01T07:00:00Z");
  private static final Instant LAST_TIME = Instant.parse("2027-02-01T09:00:00Z");
  private static final Fleet FLEET = new Fleet(50, 2, 1, 0);

  private String leaderUrl;
  private String token;

  @Test
  void answersWithPublishedRowsOnlyForItsToken() throws Exception {
    // The end of a bounded input would expire all history.
    try (KafkaCluster kafka =
        KafkaCluster.start(Files.createDirectory(directory.resolve("kafka")))) {
      checkReads("kafka://" + kafka.getBootstrapServers() + "/readings");
    }
  }

  /** The readings span the end of January in the job's time zone. */
  private void checkReads(String input) throws Exception {
    weir.runCommand(
        "generate --meters 50 --rounds 250 --partitions 2 --seed 1 --dirty 0.02 --late 0.02 --start 2027-02-01T07:30:00Z --output "
            + input);
    weir.runCommand("cluster start --directory cluster --workers 2 --coordinators 1");
    weir.runCommand(
        "submit meter --cluster cluster --output output --checkpoint-interval 200ms --time-zone America/Los_Angeles --input "
            + input);
    long recordCount = KafkaLocation.parseLocation(input, null).sumEndOffsets();
    Weir.waitUntil(
        () -> openOutput().readCommits(),
        commits -> !commits.isEmpty() && commits.getLast().sumOffsets() == recordCount);
    leaderUrl = Files.readString(directory.resolve("cluster/pids/coordinator-1.url")).strip();
    token = weir.runCommand("credentials token --directory cluster/credentials --read");
    checkClient();
    checkCommand();
    try (HttpClient http = HttpClient.newHttpClient()) {
      checkHttp(http);
    }
  }

  private OutputReader openOutput() throws Exception {
    return OutputReader.openOutput(output.toString(), null);
  }

  private void checkClient() throws Exception {
    ReadChecker checker = new ReadChecker();
    long published = openOutput().readCommits().getLast().checkpoint();
    try (StateClient client =
        new StateClient(
            List.of(URI.create(leaderUrl)), "meter", token, null, Duration.ofMinutes(1))) {
      StateAnswer answer = null;
      for (int meter = 0; meter < FLEET.meterCount(); meter++) {
        long meterId = FLEET.computeMeterId(meter);
        answer =
            client.readState(
                StateQuery.forKey("meter", meterId).withRange(FIRST_TIME, LAST_TIME), published);
        recordAnswer(checker, meterId, answer);
      }
      assertThat(answer.value().findValuesAsText("period")).containsExactly("2027-01", "2027-02");
      assertThat(answer.value().get("windows")).hasSizeGreaterThanOrEqualTo(4);
      assertThat(checker.checkAnswers(openOutput())).isEqualTo(FLEET.meterCount());
      recordAnswer(checker, FLEET.computeMeterId(0), answer);
      assertThatThrownBy(() -> checker.checkAnswers(openOutput()))
          .isInstanceOf(VerificationException.class);
      assertThat(client.readState(StateQuery.forKey("meter", 7)).value())
          .hasToString("{\"bills\":[],\"windows\":[],\"truncated\":false}");
    }
  }

  private static void recordAnswer(ReadChecker checker, long meterId, StateAnswer answer) {
    checker.recordAnswer(
        meterId,
        answer.checkpoint(),
        FIRST_TIME.toEpochMilli(),
        LAST_TIME.toEpochMilli(),
        answer.value());
  }

  private void checkCommand() throws Exception {
    String command = "state get meter --cluster cluster --key " + FLEET.computeMeterId(3);
    JsonNode answer = weir.readJson(command + " --read meter");
    assertThat(answer.at("/value/windows").findValuesAsText("window_start"))
        .containsExactly("2027-02-01T08:30:00Z");
    assertThat(answer.get("checkpoint").asLong()).isPositive();
    weir.tryCommand(command + " --read absent").assertFailure(4, "[meter]");
  }

  private void checkHttp(HttpClient http) throws Exception {
    String target = "/api/v1/jobs/meter/reads/meter?key=" + FLEET.computeMeterId(3);
    HttpResponse<String> response = sendRequest(http, leaderUrl + target, token);
    assertThat(response.statusCode()).isEqualTo(307);
    for (int count = 0; count < 2 && response.statusCode() == 307; count++)
      response = sendRequest(http, response.headers().firstValue("Location").orElseThrow(), token);
    assertThat(Weir.JSON.readTree(response.body()).at("/value/bills")).hasSize(2);
    String url = response.uri().toString();
    String longKey = "%C3%A4".repeat(2040);
    HttpResponse<String> redirect =
        sendRequest(http, leaderUrl + "/api/v1/jobs/meter/reads/meter?key=" + longKey, token);
    assertThat(redirect.statusCode()).isEqualTo(307);
    assertThat(redirect.headers().firstValue("Location").orElseThrow()).endsWith(longKey);
    String viewerToken = weir.runCommand("credentials token --directory cluster/credentials");
    for (String readUrl : List.of(url, leaderUrl + target)) {
      assertThat(sendRequest(http, readUrl, "wrong").statusCode()).isEqualTo(401);
      assertThat(sendRequest(http, readUrl, viewerToken).statusCode()).isEqualTo(403);
    }
    for (String path : List.of("/metrics", "/api/v1/status", "/api/v1/jobs/meter/submission")) {
      assertThat(sendRequest(http, leaderUrl + path, token).statusCode()).isEqualTo(403);
      assertThat(sendRequest(http, response.uri().resolve(path).toString(), token).statusCode())
          .isEqualTo(404);
    }
    for (String parameters :
        List.of(
            "x",
            "&key=1",
            "&min_checkpont=1",
            "&min_checkpoint=x",
            "&from=" + FIRST_TIME,
            "&from=" + LAST_TIME + "&to=" + FIRST_TIME,
            "&from=2000-01-01T00:00:00Z&to=" + LAST_TIME)) {
      assertThat(sendRequest(http, url + parameters, token).statusCode())
          .as(parameters)
          .isEqualTo(400);
    }
  }

  private static HttpResponse<String> sendRequest(HttpClient http, String url, String token)
      throws Exception {
    return http.send(
        HttpRequest.newBuilder(URI.create(url)).header("Authorization", "Bearer " + token).build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
