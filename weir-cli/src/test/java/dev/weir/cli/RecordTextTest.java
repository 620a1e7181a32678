package dev.weir.cli;

import static dev.weir.cli.testing.Weir.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.testing.ProcessTest;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Where the text of a record may appear, once an exception has quoted it. */
class RecordTextTest extends ProcessTest {
  @Test
  void isHiddenFromTheViewerTokenAndEscapedInLogs() throws Exception {
    weir.runCommand("cluster start --directory cluster --workers 1");
    weir.runCommand("submit " + COUNTING_JOB + " --cluster cluster");
    Files.createFile(directory.resolve("fail"));
    waitUntil(
        () -> weir.readJson("status --cluster cluster").at("/jobs/0/halts").size(),
        count -> count == 1);

    for (String path : List.of("/api/v1/status", "/api/v1/jobs/counting")) {
      assertThat(fetchDocument(path, ""))
          .contains("has halted at partition=")
          .doesNotContain("injected");
      assertThat(fetchDocument(path, " --dashboard")).contains("injected");
    }
    assertThat(fetchDocument("/metrics", "")).doesNotContain("injected");
    assertThat(Files.readString(directory.resolve("cluster/logs/worker-1.log")))
        .contains("12\\u001b[2K\\u000aforged\\u2028line", "\n\tat ")
        .doesNotContain("\u001b", "\nforged", "\r");
  }

  private String fetchDocument(String path, String tokenFlags) throws Exception {
    String url = Files.readString(directory.resolve("cluster/pids/coordinator-1.url")).strip();
    String token =
        weir.runCommand("credentials token --directory cluster/credentials" + tokenFlags);
    try (HttpClient http = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(url + path))
              .header("Authorization", "Bearer " + token)
              .build();
      return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }
}
