package dev.weir.runtime.storage;

import java.net.URI;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.regions.Region;

/** One server of a store: its connections, its attempts and their outcomes. Thread-safe. */
final class S3Endpoint implements AutoCloseable {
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

  private final String name;
  private final S3Signer signer;

  /** Each endpoint has its own pool, so that a silent one cannot hold all connections. */
  private final ConnectionPool connections;

  private final UploadLimit uploadLimit = new UploadLimit();
  private final Set<S3Attempt> attempts = ConcurrentHashMap.newKeySet();
  private volatile long lastResponseNanos = System.nanoTime();
  private volatile long lastFailureNanos = lastResponseNanos - EXCLUSION.toNanos();
  private volatile long suspicionNanos = lastFailureNanos;

  S3Endpoint(String name, URI bucketUri, Region region, AwsCredentialsProvider credentials) {
    this.name = name;
    signer = new S3Signer(bucketUri, region, credentials);
    connections = new ConnectionPool(bucketUri);
  }

  /** Returns the name for error messages. */
  String getName() {
    return name;
  }

  S3Signer getSigner() {
    return signer;
  }

  ConnectionPool getConnections() {
    return connections;
  }

  UploadLimit getUploadLimit() {
    return uploadLimit;
  }

  /** Subjects {@code attempt} to {@link #abortAttempts} until {@link #endAttempt}. */
  void beginAttempt(S3Attempt attempt) {
    attempts.add(attempt);
  }

  void endAttempt(S3Attempt attempt) {
    attempts.remove(attempt);
  }

  boolean hasAttempts() {
    return !attempts.isEmpty();
  }

  /**
   * Returns whether an attempt has been in flight since {@code startNanos} without any response.
   */
  boolean isOverdueSince(long startNanos) {
    return !hasRespondedSince(startNanos)
        && attempts.stream().anyMatch(attempt -> attempt.isCreatedBefore(startNanos));
  }

  /** Closes the connection of each attempt whose index is below {@code indexLimit}. */
  void abortAttempts(int indexLimit) {
    for (S3Attempt attempt : attempts) {
      if (attempt.getIndex() < indexLimit) attempt.abortRequests("The endpoint answers no probe");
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
    connections.close();
  }
}
