package dev.weir.cli;

import static dev.weir.cli.testing.CountingJobFiles.waitForProgress;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.weir.cli.testing.ProcessTest;
import dev.weir.cli.testing.Weir;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A proxy completes a rescale after {@code weir upgrade} has read the job's submission. */
class ConcurrentChangeTest extends ProcessTest {
  private final HttpClient http =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
  private final AtomicBoolean isRescaleDue = new AtomicBoolean(true);
  private volatile byte[] lastPostBody;

  @Test
  void upgradeKeepsParallelismOfConcurrentRescale() throws Exception {
    weir.runCommand("cluster start --directory cluster --workers 1 --coordinators 1");
    weir.runCommand("submit " + COUNTING_JOB + " --cluster cluster --parallelism 1");
    waitForProgress(output);
    String leaderUrl =
        Files.readString(directory.resolve("cluster/pids/coordinator-1.url")).strip();
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      proxy.setExecutor(executor);
      proxy.createContext("/", exchange -> forwardRequest(exchange, leaderUrl));
      proxy.start();
      String upgradeCommand =
          "upgrade counting --json --credentials cluster/credentials --coordinator http://127.0.0.1:"
              + proxy.getAddress().getPort();
      JsonNode settings =
          runWithPipedFile(
                  upgradeCommand + " --checkpoint-interval 300ms --label-file /dev/stdin",
                  "second",
                  "second")
              .get("settings");
      assertThat(settings.get("checkpoint_interval_millis").asInt()).isEqualTo(300);
      assertThat(settings.get("parallelism").asInt()).isEqualTo(2);
      runWithPipedFile(upgradeCommand + " --label-file /dev/stdin", "third", "third");
      // A command that does not name the flag must not take its own standard input for the file.
      runWithPipedFile(upgradeCommand, "", "third");
      runWithPipedFile(upgradeCommand, "fourth", "third");
    } finally {
      proxy.stop(0);
    }
  }

  /**
   * Checks that the command's last submission has {@code expectedContent} for its standard input.
   */
  private JsonNode runWithPipedFile(String arguments, String content, String expectedContent)
      throws Exception {
    Weir.Command command = weir.startCommand(arguments);
    try (OutputStream input = command.process().getOutputStream()) {
      input.write(content.getBytes(UTF_8));
    }
    Weir.Outcome outcome = command.waitForExit();
    assertThat(outcome.exitCode()).as(outcome.error()).isZero();
    JsonNode files = Weir.JSON.readTree(lastPostBody).at("/definition/files");
    assertThat(files.get("/dev/stdin").binaryValue()).asString(UTF_8).isEqualTo(expectedContent);
    return Weir.JSON.readTree(outcome.output());
  }

  private void forwardRequest(HttpExchange exchange, String leaderUrl) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      if (exchange.getRequestMethod().equals("POST")) lastPostBody = body;
      if (exchange.getRequestMethod().equals("POST") && isRescaleDue.getAndSet(false))
        weir.runCommand("rescale counting --cluster cluster --parallelism 2");
      HttpResponse<byte[]> response =
          http.send(
              HttpRequest.newBuilder(URI.create(leaderUrl + exchange.getRequestURI()))
                  .header("Authorization", exchange.getRequestHeaders().getFirst("Authorization"))
                  .method(exchange.getRequestMethod(), BodyPublishers.ofByteArray(body))
                  .build(),
              BodyHandlers.ofByteArray());
      exchange.sendResponseHeaders(response.statusCode(), response.body().length);
      exchange.getResponseBody().write(response.body());
    } catch (Exception exception) {
      throw new IOException(exception);
    }
  }
}
