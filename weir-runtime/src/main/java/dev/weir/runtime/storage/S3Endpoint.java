package dev.weir.runtime.storage;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import software.amazon.awssdk.http.Abortable;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache.ApacheHttpClient;
import software.amazon.awssdk.services.s3.S3Client;

/** One server of a store: its client, its attempts in flight and their outcomes. Thread-safe. */
final class S3Endpoint implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 256;
  private static final Duration EXCLUSION = Duration.ofSeconds(30);

  /**
   * The time after which the probe for a suspicion is overdue, also behind MinIO's lock timeout.
   */
  private static final Duration SILENCE = Duration.ofSeconds(2);

  /** In ascending order of the risk that a request hangs. */
  enum Health {
    HEALTHY,
    RECENTLY_FAILED,
    SUSPECTED,
    SILENT
  }

  private record ActiveAttempt(int index, Abortable request) {}

  /** Records each request of an attempt. The SDK prepares it on the thread of its caller. */
  private record TrackingHttpClient(SdkHttpClient delegate, Map<Thread, ActiveAttempt> attempts)
      implements SdkHttpClient {
    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
      ExecutableHttpRequest prepared = delegate.prepareRequest(request);
      attempts.computeIfPresent(
          Thread.currentThread(), (_, attempt) -> new ActiveAttempt(attempt.index(), prepared));
      return prepared;
    }

    @Override
    public void close() {
      delegate.close();
    }
  }

  /** Each endpoint has its own pool, so that a silent one cannot hold all connections. */
  private final SdkHttpClient httpClient =
      ApacheHttpClient.builder()
          .maxConnections(MAX_CONNECTIONS)
          .connectionTimeout(Duration.ofSeconds(2))
          .socketTimeout(Duration.ofMinutes(2)) // S3Requester's timeouts come first.
          .connectionMaxIdleTime(Duration.ofSeconds(15))
          .expectContinueEnabled(false)
          .build();

  private final String name;
  private final S3Client client;
  private final Map<Thread, ActiveAttempt> attemptsByThread = new ConcurrentHashMap<>();
  private volatile long lastResponseNanos = System.nanoTime();
  private volatile long lastFailureNanos = lastResponseNanos - EXCLUSION.toNanos();
  private volatile long suspicionNanos = lastFailureNanos;

  S3Endpoint(String name, Function<SdkHttpClient, S3Client> clientFactory) {
    this.name = name;
    client = clientFactory.apply(new TrackingHttpClient(httpClient, attemptsByThread));
  }

  /** Returns the name for error messages. */
  String getName() {
    return name;
  }

  S3Client getClient() {
    return client;
  }

  /** Makes the current thread's request abortable until {@link #endAttempt}. */
  void beginAttempt(int index) {
    attemptsByThread.put(Thread.currentThread(), new ActiveAttempt(index, () -> {}));
  }

  void endAttempt() {
    attemptsByThread.remove(Thread.currentThread());
  }

  boolean hasAttempts() {
    return !attemptsByThread.isEmpty();
  }

  /** Closes the connection of each attempt whose index is below {@code indexLimit}. */
  void abortAttempts(int indexLimit) {
    for (ActiveAttempt attempt : attemptsByThread.values()) {
      if (attempt.index() < indexLimit) attempt.request().abort();
    }
  }

  void recordResponse() {
    lastResponseNanos = System.nanoTime();
  }

  void recordFailure() {
    lastFailureNanos = System.nanoTime();
  }

  /** Records that an attempt which depends on this server is slow, so that it gets a probe. */
  void recordSuspicion() {
    if (!isSuspected()) suspicionNanos = System.nanoTime();
  }

  /** Returns whether the endpoint may be silent although none of its attempts has failed. */
  boolean isSuspected() {
    return !hasRespondedSince(suspicionNanos);
  }

  boolean isSilent() {
    long startNanos = suspicionNanos;
    return !hasRespondedSince(startNanos) && System.nanoTime() - startNanos > SILENCE.toNanos();
  }

  Health getHealth() {
    if (isSilent() || isFailing()) return Health.SILENT;
    if (isSuspected()) return Health.SUSPECTED;
    return isExcluded() ? Health.RECENTLY_FAILED : Health.HEALTHY;
  }

  boolean hasRespondedSince(long startNanos) {
    return lastResponseNanos - startNanos > 0;
  }

  /** Returns whether the latest outcome is a failure. */
  boolean isFailing() {
    return !hasRespondedSince(lastFailureNanos);
  }

  boolean isExcluded() {
    return isFailing() || System.nanoTime() - lastFailureNanos < EXCLUSION.toNanos();
  }

  /** Orders excluded endpoints: those that respond again, and then by the age of the failure. */
  boolean isPreferredTo(S3Endpoint other) {
    return isFailing() == other.isFailing()
        ? lastFailureNanos - other.lastFailureNanos < 0
        : other.isFailing();
  }

  @Override
  public void close() {
    client.close();
    httpClient.close();
  }
}
