package dev.weir.cli.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.client.StateClient;
import dev.weir.client.StateQuery;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.runtime.storage.DirectoryObjectStore;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReadRedirectTest {
  @Test
  void answersReadWith503WhileNoWorkerCanAnswer(@TempDir Path directory) throws Exception {
    ClusterCredentials credentials =
        ClusterCredentials.createCredentials(directory.resolve("credentials"));
    try (StubCoordinator leader =
            new StubCoordinator(
                credentials, new DirectoryObjectStore(directory.resolve("snapshots")));
        HttpClient http = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      leader.setLeader(1, false);
      HttpResponse<String> response =
          http.send(
              HttpRequest.newBuilder(
                      URI.create(leader.getUrl() + "/api/v1/jobs/job/reads/total?key=1"))
                  .header("Authorization", "Bearer " + new ApiTokens(credentials).getReadToken())
                  .build(),
              BodyHandlers.ofString());

      assertThat(response.statusCode()).isEqualTo(503);
      assertThat(response.body()).contains("No worker can answer reads yet");
    }
  }

  @Test
  void leadsClientFromStandbyToLeader(@TempDir Path directory) throws Exception {
    ClusterCredentials credentials =
        ClusterCredentials.createCredentials(directory.resolve("credentials"));
    DirectoryObjectStore objects = new DirectoryObjectStore(directory.resolve("snapshots"));
    try (StubCoordinator leader = new StubCoordinator(credentials, objects);
        StubCoordinator standby = new StubCoordinator(credentials, objects);
        StateClient client =
            new StateClient(
                List.of(URI.create(standby.getUrl())),
                "job",
                new ApiTokens(credentials).getReadToken(),
                null,
                Duration.ofSeconds(10))) {
      leader.setLeader(1, false);
      leader.setReadFailure(new RequestException(RequestException.Reason.NOT_FOUND, "No such job"));
      standby.setStandbyOf(leader);

      assertThatThrownBy(() -> client.readState(StateQuery.forKey("total", 1L)))
          .hasMessage("No such job");
    }
  }
}
