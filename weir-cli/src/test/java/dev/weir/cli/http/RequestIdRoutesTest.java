package dev.weir.cli.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.control.RequestTag;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The real client, server and routes, before a leader that answers each first attempt with 503. */
final class RequestIdRoutesTest {
  private static final ClusterStatus STATUS =
      new ClusterStatus(
          true, false, 1, 0, List.of(), List.of(), List.of(), List.of(), Map.of(), Map.of());

  @TempDir private Path directory;

  private final List<RequestTag> tags = new CopyOnWriteArrayList<>();

  /** If set, another request has created this job, and the leader refuses the repetition. */
  private volatile @Nullable JobSubmission otherJob;

  private volatile boolean failsFirstAttempt = true;

  @ParameterizedTest
  @ValueSource(strings = {"submit", "fork", "upgrade", "rescale", "stop", "cancel"})
  void passesOneIdForAllAttemptsOfACommand(String operation) throws IOException {
    runClient(
        client -> {
          sendRequest(client, operation);
          sendRequest(client, operation);
        });

    assertThat(tags).extracting(RequestTag::id).hasSize(4).doesNotContainNull();
    assertThat(tags.get(1)).isEqualTo(tags.get(0));
    assertThat(tags.get(3)).isEqualTo(tags.get(2));
    assertThat(tags.get(3).id()).isNotEqualTo(tags.get(0).id());
    assertThat(tags.get(3).expectedGeneration())
        .isEqualTo(List.of("submit", "fork", "upgrade").contains(operation) ? 2L : null);
  }

  @ParameterizedTest
  @CsvSource({
    "fork, , 7, false",
    "fork, other, 7, false",
    "fork, parent, 7, false",
    "fork, parent, 8, false",
    "fork, parent, 7, true",
    "submit, parent, 7, false"
  })
  void reportsRefusalForJobOfAnyOrigin(
      String operation, @Nullable String parentId, long checkpoint, boolean isInputReplaced)
      throws IOException {
    JobSubmission base = createSubmission(null);
    SavepointOrigin origin =
        parentId == null ? null : new SavepointOrigin(parentId, checkpoint, isInputReplaced, false);
    otherJob =
        new JobSubmission(
            "job",
            base.definition(),
            base.settings(),
            false,
            null,
            null,
            new JobSubmission.Stored("digest", origin),
            List.of(),
            false);

    runClient(
        client -> assertThatThrownBy(() -> sendRequest(client, operation)).hasMessage("Refused"));
    assertThat(tags).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"submit", "fork", "upgrade", "rescale"})
  void reportsRefusalOfFirstAttemptAlthoughTheJobIsAsRequested(String operation)
      throws IOException {
    otherJob = createSubmission(null);
    failsFirstAttempt = false;

    runClient(
        client -> assertThatThrownBy(() -> sendRequest(client, operation)).hasMessage("Refused"));
    assertThat(tags).hasSize(1);
  }

  private static void sendRequest(ApiClient client, String operation) {
    switch (operation) {
      case "submit" -> client.submitJob(createSubmission(null));
      case "fork" ->
          client.submitJob(createSubmission(new SavepointOrigin("parent", 7, false, false)));
      case "upgrade" -> client.upgradeJob(createSubmission(null));
      case "stop" -> client.stopJob("job");
      case "cancel" -> client.cancelJob("job");
      default -> client.rescaleJob("job", 2);
    }
  }

  private static JobSubmission createSubmission(@Nullable SavepointOrigin origin) {
    return new JobSubmission(
        "job",
        new JobDefinition("type", null, Map.of(), "/", Map.of()),
        new JobSettings(2, 1000, 1, Map.of()),
        false,
        origin);
  }

  private CompletableFuture<?> handleCall(String methodName, Object[] arguments) {
    if (methodName.equals("getStatus")) return CompletableFuture.completedFuture(STATUS);
    if (methodName.equals("getSubmission")) return CompletableFuture.completedFuture(otherJob);
    if (methodName.equals("getGenerations"))
      return CompletableFuture.completedFuture(Map.of("job", (long) tags.size()));
    tags.add((RequestTag) arguments[arguments.length - 1]);
    if (failsFirstAttempt && tags.size() % 2 == 1)
      return CompletableFuture.failedFuture(
          new RequestException(RequestException.Reason.NOT_LEADER, "The term has ended"));
    return otherJob == null
        ? CompletableFuture.completedFuture(methodName.equals("stopJob") ? 1L : null)
        : CompletableFuture.failedFuture(
            new RequestException(RequestException.Reason.REFUSED, "Refused"));
  }

  private void runClient(Consumer<ApiClient> script) throws IOException {
    ClusterCredentials credentials =
        ClusterCredentials.createCredentials(directory.resolve("credentials"));
    ClassLoader loader = getClass().getClassLoader();
    ApiRoutes routes =
        new ApiRoutes(
            (ObjectStore)
                Proxy.newProxyInstance(
                    loader, new Class<?>[] {ObjectStore.class}, (_, _, _) -> null),
            "snapshots");
    routes.attachControl(
        (ClusterControl)
            Proxy.newProxyInstance(
                loader,
                new Class<?>[] {ClusterControl.class},
                (_, method, arguments) -> handleCall(method.getName(), arguments)));
    try (ApiServer server =
            new ApiServer(
                new ApiServer.Binding("127.0.0.1", "127.0.0.1", 0, null),
                new ApiTokens(credentials),
                routes);
        ApiClient client =
            new ApiClient(
                () -> List.of(server.getUrl()),
                credentials.getDirectory(),
                Duration.ofMinutes(1))) {
      script.accept(client);
    }
  }
}
