package dev.weir.client;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Reads the published state of one job from its workers, and repeats a read through failures until
 * its timeout. Thread-safe; an application needs one for each job.
 *
 * <p>Invariant: an answer's checkpoint is at least that of every answer that this client had
 * returned when the read began.
 */
public final class StateClient implements AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  /**
   * A silent worker's keys have moved by then. It doubles at each try, for reads that take longer.
   */
  private static final Duration FIRST_TRY_TIMEOUT = Duration.ofSeconds(1);

  private record Position(String jobId, long checkpoint) {}

  private final HttpGetter http;
  private final RouteCache routes;
  private final String jobPath;
  private final Duration timeout;
  private final AtomicReference<@Nullable Position> position = new AtomicReference<>();

  /**
   * Creates a client without connecting.
   *
   * @param token that of {@code weir credentials token --read}
   * @param caFile the cluster's {@code ca.pem}; null if all processes are on loopback
   * @param timeout for each read, with its repetitions
   */
  public StateClient(
      List<URI> coordinatorUrls,
      String jobName,
      String token,
      @Nullable Path caFile,
      Duration timeout)
      throws IOException {
    if (coordinatorUrls.isEmpty()) throw new IllegalArgumentException("coordinatorUrls is empty");
    jobPath = "/api/v1/jobs/" + StateQuery.encodeText(jobName);
    List<String> routeUrls =
        coordinatorUrls.stream()
            .map(url -> HttpGetter.checkUrl(url).resolve(jobPath + "/read-routes").toString())
            .toList();
    http = new HttpGetter(token, caFile);
    routes = new RouteCache(http, routeUrls);
    this.timeout = timeout;
  }

  /**
   * Returns the job's answer.
   *
   * @throws ReadException at once for a refusal, such as 429 above the workers' rate
   */
  public StateAnswer readState(StateQuery query) throws IOException, InterruptedException {
    return readState(query, 0);
  }

  /**
   * Like {@link #readState(StateQuery)}, and waits for at least {@code minCheckpoint}, such as the
   * checkpoint of a commit record or of another client's answer.
   */
  public StateAnswer readState(StateQuery query, long minCheckpoint)
      throws IOException, InterruptedException {
    Position seen = position.get();
    String target =
        jobPath
            + query.getTarget()
            + "&min_checkpoint="
            + Math.max(minCheckpoint, seen == null ? 0 : seen.checkpoint())
            + (seen == null ? "" : "&job_id=" + StateQuery.encodeText(seen.jobId()));
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    long tryNanos = FIRST_TRY_TIMEOUT.toNanos();
    while (true) {
      long startNanos = System.nanoTime();
      try {
        return recordAnswer(tryRead(query.getKeyHash(), target, tryNanos, deadlineNanos));
      } catch (ReadException failure) {
        if (!HttpGetter.isTransient(failure)
            && !hasRouteChanged(failure, query.getKeyHash(), deadlineNanos)) throw failure;
        if (deadlineNanos - System.nanoTime() < 2 * RETRY_DELAY.toNanos())
          throw new ReadException(
              HttpURLConnection.HTTP_UNAVAILABLE, String.valueOf(failure.getMessage()));
      }
      if (System.nanoTime() - startNanos >= tryNanos) tryNanos *= 2;
      else Thread.sleep(RETRY_DELAY);
      // Half of the remaining time stays for a try with the old routes.
      routes.refreshRoutes(deadlineNanos - (deadlineNanos - System.nanoTime()) / 2);
    }
  }

  /** A process of another cluster may have taken the address of the key's worker. */
  private boolean hasRouteChanged(ReadException failure, long keyHash, long deadlineNanos)
      throws IOException, InterruptedException {
    if (failure.getStatus() != HttpURLConnection.HTTP_UNAUTHORIZED
        && failure.getStatus() != HttpURLConnection.HTTP_NOT_FOUND) return false;
    String url = routes.getRoutes(deadlineNanos).findWorkerUrl(keyHash);
    routes.refreshRoutes(Math.min(deadlineNanos, System.nanoTime() + FIRST_TRY_TIMEOUT.toNanos()));
    return !routes.getRoutes(deadlineNanos).findWorkerUrl(keyHash).equals(url);
  }

  private StateAnswer tryRead(long keyHash, String target, long tryNanos, long deadlineNanos)
      throws IOException, InterruptedException {
    String url = routes.getRoutes(deadlineNanos).findWorkerUrl(keyHash) + target;
    HttpResponse<byte[]> response =
        http.sendRequest(url, computeTryTimeout(tryNanos, deadlineNanos));
    if (HttpGetter.isRedirect(response)) {
      routes.startFetch();
      response = http.followRedirect(response, computeTryTimeout(tryNanos, deadlineNanos));
    }
    return HttpGetter.parseBody(response, StateAnswer.class);
  }

  private static Duration computeTryTimeout(long tryNanos, long deadlineNanos) {
    return Duration.ofNanos(Math.min(tryNanos, deadlineNanos - System.nanoTime()));
  }

  private StateAnswer recordAnswer(StateAnswer answer) {
    position.updateAndGet(
        seen ->
            seen == null
                    || (seen.jobId().equals(answer.jobId())
                        && seen.checkpoint() < answer.checkpoint())
                ? new Position(answer.jobId(), answer.checkpoint())
                : seen);
    return answer;
  }

  @Override
  public void close() {
    http.close();
  }
}
