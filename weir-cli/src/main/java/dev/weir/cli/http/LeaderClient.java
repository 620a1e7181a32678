package dev.weir.cli.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.console.Failures;
import dev.weir.cli.http.ApiMessages.Failure;
import dev.weir.cli.http.ApiMessages.Leadership;
import dev.weir.runtime.security.ClusterCredentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to whichever coordinator leads. Not thread-safe.
 *
 * <p>A request may take as long as its leader stays the leader. It is sent again after a failover,
 * which the coordinator's operations tolerate, and fails once no leader has answered for {@code
 * leaderTimeout}.
 *
 * <p>After an unanswered attempt, a change is repeated only if both leaders deduplicate requests,
 * and a failure is certain only if it returns the request's id.
 *
 * <p>An unconfirmed leader is used only if no confirmed one answers, and no later term is known.
 * The search is repeated at intervals, because such a leader may have been replaced.
 */
final class LeaderClient implements AutoCloseable {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration SEARCH_INTERVAL = Duration.ofSeconds(3);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  /** What the attempts of one request have shown. */
  private static final class AttemptHistory {
    /** Null if the request is safe to repeat on any leader. */
    final @Nullable String requestId;

    /** The coordinators that have ended a download of this request. */
    final Set<String> truncatingUrls = new HashSet<>();

    /** The attempts that may have reached a leader, and whose outcome is unknown. */
    int unansweredCount;

    int badGatewayCount;

    AttemptHistory(@Nullable String requestId) {
      this.requestId = requestId;
    }

    boolean hasUnansweredChange() {
      return requestId != null && unansweredCount > 0;
    }
  }

  private final HttpClient http;
  private final Supplier<List<String>> urlSource;
  private final String token;
  private final Duration leaderTimeout;
  private final AtomicLong highestTerm = new AtomicLong();
  private final Map<String, Boolean> deduplicationByUrl = new ConcurrentHashMap<>();
  private @Nullable String leaderUrl;
  private long searchEndNanos;
  private volatile String hintedUrl = "";
  private volatile String lastFailure = "no coordinator is running";

  LeaderClient(
      Supplier<List<String>> urlSource, ClusterCredentials credentials, Duration leaderTimeout)
      throws IOException {
    this.http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .connectTimeout(PROBE_TIMEOUT)
            .sslContext(createSslContext(urlSource.get(), credentials))
            .build();
    this.urlSource = urlSource;
    this.token = credentials.getApiToken();
    this.leaderTimeout = leaderTimeout;
  }

  /** Reading the certificate is a large part of a command's time, so plain HTTP skips it. */
  private static SSLContext createSslContext(List<String> urls, ClusterCredentials credentials)
      throws IOException {
    if (urls.stream().anyMatch(url -> url.startsWith("https:"))) {
      return credentials.getTlsIdentity().createSslContext();
    }
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(new KeyManager[0], new TrustManager[0], null);
      return context;
    } catch (GeneralSecurityException exception) {
      throw new IOException("Cannot create a TLS context: " + exception.getMessage(), exception);
    }
  }

  /** Returns the body of the leader's successful response, or throws {@link CommandException}. */
  byte[] sendRequest(String method, String path, byte[] body) {
    return sendUntilAnswered(method, path, body, new AttemptHistory(null));
  }

  /** All attempts have the same id, by which the leader recognizes one that has taken effect. */
  byte[] sendChange(String method, String path, byte[] body) {
    AttemptHistory history = new AttemptHistory(UUID.randomUUID().toString());
    try {
      return sendUntilAnswered(
          method,
          path + (path.contains("?") ? "&" : "?") + "request_id=" + history.requestId,
          body,
          history);
    } catch (CommandException failure) {
      if (!history.hasUnansweredChange()) throw failure;
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "An attempt had no answer, and may have taken effect. Check the job with weir status before you run the command again. "
              + failure.getMessage());
    }
  }

  private byte[] sendUntilAnswered(
      String method, String path, byte[] body, AttemptHistory history) {
    long deadlineNanos = System.nanoTime() + leaderTimeout.toNanos();
    try {
      while (true) {
        if (leaderUrl == null || System.nanoTime() - searchEndNanos > SEARCH_INTERVAL.toNanos()) {
          leaderUrl = findLeader().orElse(null);
          searchEndNanos = System.nanoTime();
        }
        if (leaderUrl != null) {
          long startNanos = System.nanoTime();
          boolean deduplicatesRequests = deduplicationByUrl.getOrDefault(leaderUrl, false);
          if (!deduplicatesRequests) checkNoUnansweredChange(leaderUrl, history);
          Optional<byte[]> response = sendAttempt(leaderUrl, method, path, body, history);
          if (response.isPresent()) return response.get();
          if (!deduplicatesRequests) checkNoUnansweredChange(leaderUrl, history);
          deadlineNanos += System.nanoTime() - startNanos;
          leaderUrl = null;
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new CommandException(
              ExitCode.UNAVAILABLE,
              "No leader answered within %d s: %s"
                  .formatted(leaderTimeout.toSeconds(), lastFailure));
        }
        Thread.sleep(RETRY_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CommandException(ExitCode.FAILURE, "Interrupted while waiting for the leader");
    }
  }

  private static void checkNoUnansweredChange(String url, AttemptHistory history) {
    if (history.hasUnansweredChange())
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "The leader at %s is of an earlier revision, so a repetition could be applied twice."
              .formatted(url));
  }

  /** Returns the URL of the coordinator that answered the last request. */
  Optional<String> getLeaderUrl() {
    return Optional.ofNullable(leaderUrl);
  }

  /** Returns nothing if the coordinator has failed or is no longer the leader. */
  private Optional<byte[]> sendAttempt(
      String url, String method, String path, byte[] body, AttemptHistory history)
      throws InterruptedException {
    history.unansweredCount++;
    AtomicBoolean isDownloading = new AtomicBoolean();
    CompletableFuture<HttpResponse<byte[]>> response =
        http.sendAsync(
            createRequest(url, path).method(method, BodyPublishers.ofByteArray(body)).build(),
            head -> {
              isDownloading.set(
                  method.equals("GET") && head.statusCode() == HttpURLConnection.HTTP_OK);
              return BodyHandlers.ofByteArray().apply(head);
            });
    long deadlineNanos = System.nanoTime() + leaderTimeout.toNanos();
    while (true) {
      try {
        HttpResponse<byte[]> answer = response.get(PROBE_TIMEOUT.toMillis(), MILLISECONDS);
        if (answer.statusCode() == HttpURLConnection.HTTP_OK) return Optional.of(answer.body());
        // A repetition would exceed the proxy's timeout again.
        // Some proxies report that timeout as 502, so only one 502 is followed by a repetition.
        if (isProxyTimeout(answer)
            || (answer.statusCode() == HttpURLConnection.HTTP_BAD_GATEWAY
                && ++history.badGatewayCount > 1))
          throw new CommandException(
              ExitCode.UNAVAILABLE,
              "A proxy at %s answered with HTTP status %d; the request may have taken effect"
                  .formatted(url, answer.statusCode()));
        if (parseFailure(answer).map(Failure::requestId).isPresent()) history.unansweredCount = 0;
        else if (!isOutcomeUnknown(answer)) history.unansweredCount--;
        return checkResponse(url, answer);
      } catch (ExecutionException exception) {
        if (exception.getCause() instanceof ConnectException
            || exception.getCause() instanceof HttpConnectTimeoutException)
          history.unansweredCount--;
        recordFailure(url, exception);
        if (isDownloading.get() && !history.truncatingUrls.add(url)) {
          throw new CommandException(
              ExitCode.FAILURE,
              "The download of %s was interrupted twice (%s). The leader ends a download below %d KiB/s while other requests wait. Repeat the command later, or over a faster link."
                  .formatted(path, lastFailure, TransferDeadline.MIN_BYTES_PER_SECOND >> 10));
        }
        return Optional.empty();
      } catch (TimeoutException _) {
        // A paused or cut-off leader never closes the connection.
        Optional<String> currentLeader = findLeader();
        if (currentLeader.equals(Optional.of(url))) {
          deadlineNanos = System.nanoTime() + leaderTimeout.toNanos();
        } else if (currentLeader.isPresent() && !response.isDone()) {
          response.cancel(true);
          return Optional.empty();
        } else if (System.nanoTime() - deadlineNanos > 0) {
          throw new CommandException(
              ExitCode.UNAVAILABLE,
              "The leader at %s stopped answering; the request may have taken effect"
                  .formatted(url));
        }
      }
    }
  }

  /** Asks all coordinators at once, so that a silent one delays nothing. */
  private Optional<String> findLeader() throws InterruptedException {
    Set<String> urls = new LinkedHashSet<>(urlSource.get());
    if (!hintedUrl.isEmpty()) urls.add(hintedUrl);
    CompletableFuture<Optional<String>> leader = new CompletableFuture<>();
    Map<Long, String> unconfirmedUrlsByTerm = new ConcurrentHashMap<>();
    CompletableFuture<?>[] probes =
        urls.stream()
            .map(url -> probeCoordinator(url, leader, unconfirmedUrlsByTerm))
            .toArray(CompletableFuture<?>[]::new);
    try {
      CompletableFuture.anyOf(leader, CompletableFuture.allOf(probes)).get();
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof CommandException refusal) throw refusal;
      lastFailure = Failures.describeFailure(exception);
    }
    return leader
        .getNow(Optional.empty())
        .or(() -> Optional.ofNullable(unconfirmedUrlsByTerm.get(highestTerm.get())));
  }

  private CompletableFuture<?> probeCoordinator(
      String url,
      CompletableFuture<Optional<String>> leader,
      Map<Long, String> unconfirmedUrlsByTerm) {
    HttpRequest request = createRequest(url, "/leader").timeout(PROBE_TIMEOUT).build();
    return http.sendAsync(request, BodyHandlers.ofByteArray())
        .handle(
            (response, failure) -> {
              if (failure == null) return checkResponse(url, response);
              recordFailure(url, failure);
              return Optional.<byte[]>empty();
            })
        .thenAccept(
            json -> {
              if (json.isEmpty()) return;
              Leadership answer = ApiJson.parseResponse(json.get(), Leadership.class);
              highestTerm.accumulateAndGet(answer.term(), Math::max);
              deduplicationByUrl.put(url, answer.deduplicatesRequests());
              if (answer.isLeader()) {
                leader.complete(Optional.of(url));
              } else if (answer.isUnconfirmed()) {
                unconfirmedUrlsByTerm.put(answer.term(), url);
                lastFailure = url + " cannot confirm that it is the leader";
              } else {
                lastFailure =
                    url
                        + (answer.leaderUrl().isEmpty()
                            ? " knows no leader; it may be cut off from the metadata store"
                            : " is a standby");
                hintedUrl = answer.leaderUrl();
              }
            });
  }

  private HttpRequest.Builder createRequest(String url, String path) {
    return HttpRequest.newBuilder(URI.create(url + ApiRoutes.PREFIX + path))
        .header("Authorization", "Bearer " + token);
  }

  private Optional<byte[]> checkResponse(String url, HttpResponse<byte[]> response) {
    if (response.statusCode() == HttpURLConnection.HTTP_OK) return Optional.of(response.body());
    String message =
        parseFailure(response)
            .map(Failure::error)
            .orElse("%s answered with HTTP status %d".formatted(url, response.statusCode()));
    ExitCode exitCode = HttpStatuses.getExitCode(response.statusCode());
    if (!isOutcomeUnknown(response)) throw new CommandException(exitCode, message);
    lastFailure = url + ": " + message;
    return Optional.empty();
  }

  private static boolean isOutcomeUnknown(HttpResponse<byte[]> response) {
    return response.statusCode() == HttpURLConnection.HTTP_UNAVAILABLE
        || response.statusCode() == HttpURLConnection.HTTP_BAD_GATEWAY
        || isProxyTimeout(response);
  }

  /** A coordinator's own 504 has a {@link Failure}, and means that nothing has changed. */
  private static boolean isProxyTimeout(HttpResponse<byte[]> response) {
    return response.statusCode() == HttpURLConnection.HTTP_GATEWAY_TIMEOUT
        && parseFailure(response).isEmpty();
  }

  private static Optional<Failure> parseFailure(HttpResponse<byte[]> response) {
    try {
      return Optional.ofNullable(ApiJson.parseResponse(response.body(), Failure.class))
          .filter(failure -> failure.error() != null);
    } catch (UncheckedIOException _) {
      return Optional.empty();
    }
  }

  private void recordFailure(String url, Throwable failure) {
    lastFailure =
        Failures.unwrapFailure(failure) instanceof ConnectException
            ? "cannot connect to " + url
            : url + ": " + Failures.describeFailure(failure);
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
