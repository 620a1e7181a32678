package dev.weir.cli.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.cli.console.CommandException;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An unconfirmed leader is the source of the status only while there is no better one. */
final class UnconfirmedLeaderTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final ClusterCredentials credentials;
  private final StubCoordinator first;
  private final StubCoordinator second;

  UnconfirmedLeaderTest(@TempDir Path directory) throws IOException {
    credentials = ClusterCredentials.createCredentials(directory.resolve("credentials"));
    ObjectStore objects = new DirectoryObjectStore(directory.resolve("snapshots"));
    first = new StubCoordinator(credentials, objects);
    second = new StubCoordinator(credentials, objects);
  }

  @AfterEach
  void closeServers() {
    first.close();
    second.close();
  }

  @Test
  void failsLeaderHealthCheck() throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(first.getUrl() + "/health/leader")).build();
    try (HttpClient http = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      first.setLeader(1, false);
      assertThat(http.send(request, BodyHandlers.discarding()).statusCode()).isEqualTo(200);
      first.setLeader(1, true);
      assertThat(http.send(request, BodyHandlers.discarding()).statusCode()).isEqualTo(503);
    }
  }

  @Test
  void pollingClientChangesToNewLeader() throws Exception {
    first.setLeader(1, true);
    try (ApiClient client = connectClient(TIMEOUT)) {
      assertThat(client.getStatus().isUnconfirmed()).isTrue();
      second.setLeader(2, false);

      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      while (client.getStatus().term() == 1 && System.nanoTime() - deadlineNanos < 0)
        Thread.sleep(100);
      assertThat(client.getStatus().term()).isEqualTo(2);
    }
  }

  @Test
  void clientIgnoresLeaderOfEarlierTerm() throws Exception {
    first.setLeader(1, true);
    second.setLeader(2, true);
    try (ApiClient client = connectClient(TIMEOUT)) {
      assertThat(client.getStatus().term()).isEqualTo(2);
    }
    second.setStandby(2);
    try (ApiClient client = connectClient(Duration.ofMillis(300))) {
      assertThatThrownBy(client::getStatus)
          .isInstanceOf(CommandException.class)
          .hasMessageContaining("No leader answered");
    }
  }

  private ApiClient connectClient(Duration leaderTimeout) throws IOException {
    return new ApiClient(
        () -> List.of(first.getUrl(), second.getUrl()), credentials.getDirectory(), leaderTimeout);
  }
}
