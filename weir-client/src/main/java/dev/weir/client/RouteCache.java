package dev.weir.client;

import dev.weir.client.internal.ReadRoutes;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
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
  private final ReentrantLock fetchLock = new ReentrantLock();
  private volatile @Nullable ReadRoutes routes;
  private int leaderIndex;
  private long nextFetchNanos = System.nanoTime();
  private @Nullable ReadException fetchFailure;

  RouteCache(HttpGetter http, List<String> routeUrls) {
    this.http = http;
    this.routeUrls = routeUrls;
  }

  /** Fetches the routes if there are none. */
  ReadRoutes getRoutes() throws IOException, InterruptedException {
    ReadRoutes current = routes;
    if (current != null) return current;
    fetchLock.lockInterruptibly();
    try {
      if (routes == null) fetchIfDue();
      current = routes;
      if (current != null) return current;
      throw fetchFailure != null
          ? new ReadException(fetchFailure.getStatus(), String.valueOf(fetchFailure.getMessage()))
          : new ReadException(HttpURLConnection.HTTP_UNAVAILABLE, "No coordinator has answered");
    } finally {
      fetchLock.unlock();
    }
  }

  /** Fetches the routes, unless another thread does or just did. A failure keeps the old ones. */
  void refreshRoutes() throws IOException, InterruptedException {
    if (!fetchLock.tryLock()) return;
    try {
      fetchIfDue();
    } finally {
      fetchLock.unlock();
    }
  }

  private void fetchIfDue() throws IOException, InterruptedException {
    if (System.nanoTime() - nextFetchNanos < 0) return;
    for (int count = 0; count < routeUrls.size(); count++) {
      try {
        HttpResponse<byte[]> response = http.sendRequest(routeUrls.get(leaderIndex), FETCH_TIMEOUT);
        if (HttpGetter.isRedirect(response))
          response = http.followRedirect(response, FETCH_TIMEOUT);
        routes = HttpGetter.parseBody(response, ReadRoutes.class);
        break;
      } catch (ReadException failure) {
        fetchFailure = failure;
        if (!HttpGetter.isTransient(failure)) break;
        leaderIndex = (leaderIndex + 1) % routeUrls.size();
      }
    }
    nextFetchNanos = System.nanoTime() + MIN_FETCH_INTERVAL.toNanos();
  }
}
