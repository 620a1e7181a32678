package dev.weir.cli;

import static dev.weir.cli.testing.CountingJobFiles.waitForProgress;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.testing.ProcessTest;
import java.io.ByteArrayInputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HttpApiTest extends ProcessTest {
  private static final String JAR_PATH = "/api/v1/jars/" + "0".repeat(64) + ".jar";
  private static final List<String> VIEWER_ROUTES =
      List.of(
          "GET /metrics", "GET /api/v1/leader", "GET /api/v1/status", "GET /api/v1/jobs/counting");
  private static final List<String> OPERATOR_ROUTES =
      List.of(
          "POST /api/v1/jobs",
          "GET /api/v1/jobs/counting/submission",
          "GET /api/v1/jobs/counting/latest-checkpoint",
          "POST /api/v1/jobs/counting/savepoints",
          "DELETE /api/v1/jobs/counting/savepoints/1",
          "POST /api/v1/jobs/counting/stop",
          "POST /api/v1/jobs/counting/cancel",
          "POST /api/v1/jobs/counting/rescale",
          "POST /api/v1/workers/worker/drain",
          "PUT " + JAR_PATH,
          "GET " + JAR_PATH);

  private final HttpClient http =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
  private String url;
  private String operatorToken;

  @Test
  void authenticatesValidatesAndReportsMetrics() throws Exception {
    weir.startCommand("run " + COUNTING_JOB + " --directory state --http-port 0");
    waitForProgress(output);
    url = Files.readString(directory.resolve("state/pids/run.url")).strip();
    operatorToken = weir.runCommand("credentials token --directory state/credentials --operator");
    String viewerToken = weir.runCommand("credentials token --directory state/credentials");

    checkTokens(viewerToken);
    checkInvalidRequests();
    checkUnknownFields();
    waitForProgress(output);
    checkMetrics(sendRequest("GET /metrics", viewerToken, BodyPublishers.noBody()).body());
  }

  private void checkTokens(String viewerToken) throws Exception {
    for (String route : List.of("GET /health", "GET /health/leader")) {
      assertThat(sendRequest(route, "", BodyPublishers.noBody()).body()).isEqualTo("{}");
    }
    assertThat(getStatusCode("HEAD /health/leader", "")).isEqualTo(200);
    assertThat(getStatusCode("HEAD /api/v1/jobs/absent", viewerToken)).isEqualTo(404);
    for (String route : VIEWER_ROUTES) {
      assertThat(getStatusCode(route, "")).as(route).isEqualTo(401);
      assertThat(getStatusCode(route, viewerToken)).as(route).isEqualTo(200);
    }
    for (String route : OPERATOR_ROUTES) {
      assertThat(getStatusCode(route, "")).as(route).isEqualTo(401);
      assertThat(getStatusCode(route, "0".repeat(64))).as(route).isEqualTo(401);
      assertThat(getStatusCode(route, viewerToken)).as(route).isEqualTo(403);
    }
  }

  /** A route that ignored the field would stop or delete the job, which the caller then misses. */
  private void checkUnknownFields() throws Exception {
    for (String route :
        Stream.concat(OPERATOR_ROUTES.stream(), Stream.of("DELETE /api/v1/jobs/counting"))
            .toList()) {
      assertRefused(route + "?generaton=999", BodyPublishers.noBody(), 400, "parameter generaton");
      assertRefused(
          route + "?request_id=a&request_id=b",
          BodyPublishers.noBody(),
          400,
          "parameter request_id");
      assertRefused(route, BodyPublishers.ofString("{\"generation\": 999}"), 400, "");
    }
    assertRefused(
        "POST /api/v1/jobs/counting/savepoints?generation=999",
        BodyPublishers.noBody(),
        400,
        "parameter generation");
    assertRefused(
        "POST /api/v1/jobs/counting/stop?generation=999",
        BodyPublishers.ofString("{}"),
        409,
        "changed the job");
  }

  private void checkInvalidRequests() throws Exception {
    for (String body :
        List.of(
            "", "null", "{", "[".repeat(5000), "{}", "{\"name\": \"a\"}", "{\"nmae\": \"a\"}")) {
      assertRefused(
          "POST /api/v1/jobs", BodyPublishers.ofString(body), 400, "Invalid request body");
    }
    assertRefused(
        "POST /api/v1/jobs/counting/rescale",
        BodyPublishers.ofString("{\"parallelism\": 5000}"),
        400,
        "4096");
    String submission =
        sendRequest("GET /api/v1/jobs/counting/submission", operatorToken, BodyPublishers.noBody())
            .body();
    assertRefused(
        "POST /api/v1/jobs",
        BodyPublishers.ofString(
            submission.replace("_decisions\":{}", "_decisions\":{\"0-1200\":false}")),
        400,
        "0-1200: expected PARTITION:OFFSET");
    assertRefused("POST /api/v1/jobs/absent/stop", BodyPublishers.noBody(), 404, "absent");
    assertRefused("PUT " + JAR_PATH, BodyPublishers.ofString("content"), 400, "SHA-256");
    assertRefused("GET /api/v1/jars/other.jar", BodyPublishers.noBody(), 400, "Invalid jar name");
    assertRefused(
        "POST /api/v1/jobs",
        BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(new byte[(32 << 20) + 1])),
        413,
        "32 MiB");
  }

  private static void checkMetrics(String metrics) throws Exception {
    assertThat(metrics)
        .contains("weir_job_state{job_name=\"counting\",state=\"running\"} 1.0")
        .containsPattern("weir_stage_watermark_seconds\\{.*partition=\"\\d+\",source=\"numbers\"")
        .containsPattern("weir_stage_events_total\\{event=\"first_number\",.*counter\"} [1-9]")
        .containsPattern("weir_worker_used_bytes\\{resource=\"state_memory\".*} [1-9]")
        .contains("weir_job_degraded{job_name=\"counting\"}")
        .contains("weir_stale_writes_total{boundary=\"sink\"} 0.0");
    String rules = Files.readString(Path.of("../deploy/prometheus/alerts.yaml"));
    assertThat(Pattern.compile("weir_\\w+").matcher(rules).results())
        .isNotEmpty()
        .allSatisfy(name -> assertThat(metrics).contains("# TYPE " + name.group() + " "));
  }

  private void assertRefused(
      String route, BodyPublisher body, int expectedStatus, String expectedText) throws Exception {
    HttpResponse<String> response = sendRequest(route, operatorToken, body);
    assertThat(response.body()).startsWith("{\"error\":").contains(expectedText);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
  }

  private int getStatusCode(String route, String token) throws Exception {
    return sendRequest(route, token, BodyPublishers.noBody()).statusCode();
  }

  private HttpResponse<String> sendRequest(String route, String token, BodyPublisher body)
      throws Exception {
    String[] methodAndPath = route.split(" ", 2);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + methodAndPath[1])).method(methodAndPath[0], body);
    if (!token.isEmpty()) request.header("Authorization", "Bearer " + token);
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
