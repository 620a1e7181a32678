package dev.weir.cli.http;

import dev.weir.cli.console.Failures;
import dev.weir.client.internal.ReadRoutes;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.ClusterStatus.CoordinatorStatus;
import dev.weir.runtime.control.RequestException;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** Leads a client that reads state from any coordinator to the leader, and on to a worker. */
final class ReadRedirects {
  private ReadRedirects() {}

  static void sendRoutes(Context context, ClusterControl control) {
    respondWithRoutes(context, control, routes -> ApiRoutes.sendJson(context, routes));
  }

  /** Only a worker has the code that encodes the key, so any of them gets the request. */
  static void redirectRead(Context context, ClusterControl control) {
    respondWithRoutes(
        context,
        control,
        routes ->
            redirectRequest(context, routes.findWorkerUrl(ThreadLocalRandom.current().nextLong())));
  }

  private static void respondWithRoutes(
      Context context, ClusterControl control, Consumer<ReadRoutes> response) {
    CompletableFuture<ReadRoutes> routes = control.getReadRoutes(context.pathParam("job"));
    context.future(
        () ->
            routes
                .thenAcceptAsync(response)
                .exceptionallyCompose(failure -> handleFailure(context, control, failure)));
  }

  /** A read has no effect, so an outage gets the status after which clients repeat it. */
  private static CompletableFuture<Void> handleFailure(
      Context context, ClusterControl control, Throwable failure) {
    if (!(Failures.unwrapFailure(failure) instanceof RequestException request))
      return CompletableFuture.failedFuture(failure);
    return switch (request.getReason()) {
      case OUTAGE ->
          CompletableFuture.failedFuture(
              new HttpResponseException(
                  HttpStatus.SERVICE_UNAVAILABLE.getCode(), String.valueOf(request.getMessage())));
      case NOT_LEADER ->
          control
              .getStatus()
              .thenAcceptAsync(
                  status ->
                      redirectRequest(context, findOtherLeader(status).orElseThrow(() -> request)));
      default -> CompletableFuture.failedFuture(failure);
    };
  }

  private static Optional<String> findOtherLeader(ClusterStatus status) {
    return status.coordinators().stream()
        .filter(coordinator -> coordinator.isLeader() && !status.isLeader())
        .map(CoordinatorStatus::httpAddress)
        .filter(url -> !url.isEmpty())
        .findFirst();
  }

  private static void redirectRequest(Context context, String url) {
    String query = context.queryString();
    context.redirect(
        url + context.req().getRequestURI() + (query == null ? "" : "?" + query),
        HttpStatus.TEMPORARY_REDIRECT);
  }
}
