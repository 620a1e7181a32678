package dev.weir.client;

import dev.weir.client.internal.ReadRoutes;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The routes of one job. They are fetched again only after a read has missed its worker, so the
 * coordinators get no request while the placement is stable. Thread-safe.
 */
final class RouteCache {
  private static final Duration MIN_FETCH_INTERVAL = Duration.ofMillis(100);
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(1);

  private final HttpGetter http;
  private final List<String> routeUrls;
  private volatile @Nullable ReadRoutes routes;
  private volatile @Nullable ReadException fetchFailure;
  private volatile long nextFetchNanos = System.nanoTime();

  /** The latest fetch. It has a thread of its own, so that no read waits beyond its timeout. */
  private volatile Future<?> fetch = CompletableFuture.completedFuture(null);

  private int leaderIndex;

  RouteCache(HttpGetter http, List<String> routeUrls) {
    this.http = http;
    this.routeUrls = routeUrls;
  }

  /** Fetches the routes if there are none. */
  ReadRoutes getRoutes(long deadlineNanos) throws IOException, InterruptedException {
    if (routes == null) refreshRoutes(deadlineNanos);
    ReadRoutes current = routes;
    if (current != null) return current;
    ReadException failure = fetchFailure;
    throw failure != null
        ? new ReadException(failure.getStatus(), String.valueOf(failure.getMessage()))
        : new ReadException(HttpURLConnection.HTTP_UNAVAILABLE, "No coordinator has answered");
  }

  /** Waits for a fetch, unless one has just ended. A failure keeps the old routes. */
  void refreshRoutes(long deadlineNanos) throws IOException, InterruptedException {
    startFetch();
    try {
      fetch.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException _) {
      // The fetch continues for later reads.
    } catch (ExecutionException exception) {
      throw new IOException("Cannot fetch the routes: " + exception.getCause(), exception);
    }
  }

  /** Starts a fetch, unless one is running or has just ended. */
  synchronized void startFetch() {
    if (!fetch.isDone() || System.nanoTime() - nextFetchNanos < 0) return;
    FutureTask<Boolean> task = new FutureTask<>(this::tryFetchRoutes);
    fetch = task;
    Thread.startVirtualThread(task);
  }

  private boolean tryFetchRoutes() throws IOException, InterruptedException {
    try {
      for (int count = 0; count < routeUrls.size(); count++) {
        try {
          HttpResponse<byte[]> response =
              http.sendRequest(routeUrls.get(leaderIndex), FETCH_TIMEOUT);
          if (HttpGetter.isRedirect(response))
            response = http.followRedirect(response, FETCH_TIMEOUT);
          routes = HttpGetter.parseBody(response, ReadRoutes.class);
          return true;
        } catch (ReadException failure) {
          fetchFailure = failure;
          if (!HttpGetter.isTransient(failure)) break;
          leaderIndex = (leaderIndex + 1) % routeUrls.size();
        }
      }
      return false;
    } finally {
      nextFetchNanos = System.nanoTime() + MIN_FETCH_INTERVAL.toNanos();
    }
  }
}
