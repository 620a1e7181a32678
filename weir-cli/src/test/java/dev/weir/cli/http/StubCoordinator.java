package dev.weir.cli.http;

import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.ClusterStatus.CoordinatorStatus;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.control.RequestTag;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The real HTTP server and routes, in front of a coordinator whose answers a test sets. */
final class StubCoordinator implements AutoCloseable {
  private final ApiServer server;
  private final Map<String, Long> generations = new ConcurrentHashMap<>();
  private final Map<String, RequestTag> tagsById = new ConcurrentHashMap<>();
  private volatile ClusterStatus status = createStatus(false, false, 0);
  private volatile RequestException readFailure =
      RequestException.createFailure(true, "No worker can answer reads yet");
  private volatile Supplier<CompletableFuture<?>> submitHandler =
      () -> CompletableFuture.completedFuture(status);

  StubCoordinator(ClusterCredentials credentials, ObjectStore objects) throws IOException {
    this(credentials, objects, ApiRoutes.ADMISSION_TIMEOUT);
  }

  StubCoordinator(ClusterCredentials credentials, ObjectStore objects, Duration admissionTimeout)
      throws IOException {
    ApiRoutes routes = new ApiRoutes(objects, "snapshots", admissionTimeout);
    routes.attachControl(
        (ClusterControl)
            Proxy.newProxyInstance(
                ClusterControl.class.getClassLoader(),
                new Class<?>[] {ClusterControl.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "submitJob", "upgradeJob" -> {
                        if (arguments[1] instanceof RequestTag tag && tag.id() != null)
                          tagsById.put(tag.id(), tag);
                        yield submitHandler.get();
                      }
                      case "stopJob", "cancelJob" ->
                          CompletableFuture.completedFuture(
                              generations.merge((String) arguments[0], 1L, Long::sum));
                      case "getReadRoutes" ->
                          CompletableFuture.failedFuture(
                              status.isLeader()
                                  ? readFailure
                                  : new RequestException(
                                      RequestException.Reason.NOT_LEADER, "This is a standby"));
                      case "getGenerations" ->
                          CompletableFuture.completedFuture(Map.copyOf(generations));
                      default -> CompletableFuture.completedFuture(status);
                    }));
    server =
        new ApiServer(
            new ApiServer.Binding("127.0.0.1", "127.0.0.1", 0, null),
            new ApiTokens(credentials),
            routes);
  }

  void setLeader(long term, boolean isUnconfirmed) {
    status = createStatus(true, isUnconfirmed, term);
  }

  void setSubmitHandler(Supplier<CompletableFuture<?>> handler) {
    submitHandler = handler;
  }

  void setStandby(long term) {
    status = createStatus(false, false, term);
  }

  void setReadFailure(RequestException failure) {
    readFailure = failure;
  }

  void setStandbyOf(StubCoordinator leader) {
    List<CoordinatorStatus> coordinators =
        List.of(new CoordinatorStatus("leader", 1, "", leader.getUrl(), true));
    status =
        new ClusterStatus(
            false, false, 1, 0, coordinators, List.of(), List.of(), List.of(), Map.of(), Map.of());
  }

  /** Returns the tag with which the submission or upgrade {@code requestId} has arrived. */
  RequestTag getTag(String requestId) {
    return tagsById.get(requestId);
  }

  String getUrl() {
    return server.getUrl();
  }

  private static ClusterStatus createStatus(boolean isLeader, boolean isUnconfirmed, long term) {
    return new ClusterStatus(
        isLeader,
        isUnconfirmed,
        term,
        0,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        Map.of(),
        Map.of());
  }

  @Override
  public void close() {
    server.close();
  }
}
