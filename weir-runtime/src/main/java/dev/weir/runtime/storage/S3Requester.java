package dev.weir.runtime.storage;

import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.StoreRefusedException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Spreads requests over the endpoints of one store, hedges those that are slow, and repeats those
 * that fail or hang. The first attempt has a short timeout, so that a hung server costs seconds;
 * the time doubles after each failure, so that a slow server still succeeds.
 *
 * <p>Invariant: a request has at most two attempts in flight. A hedge replaces the previous hedge
 * and never the first attempt, which a slow store completes first. It sends its bytes only after
 * its probe is answered, so a store that is slow for all requests gets few further bytes.
 */
final class S3Requester implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(S3Requester.class);
  private static final int MAX_ATTEMPTS = 5;
  private static final Duration BASE_TIMEOUT = Duration.ofSeconds(3);
  private static final long MIN_BYTES_PER_MILLI = 4 << 10;
  private static final long BASE_BACKOFF_MILLIS = 50;

  /** Enough for the slowest of hundreds of uploads if half of all names are on frozen servers. */
  static final int MAX_HEDGE_COUNT = 16;

  /** MinIO answers a probe for a name on a frozen server after 1 s, and then holds the upload. */
  private static final long MAX_PROBE_NANOS = Duration.ofMillis(250).toNanos();

  /** A hedge deals with a hang, and a timeout would discard the progress of an overloaded store. */
  private static final int MIN_HEDGED_TIMEOUT_DOUBLINGS = 2;

  /** One attempt of a request; {@code index} counts the failures before it. */
  record Attempt(S3Client client, int index, int timeoutDoublingCount) {
    Duration computeTimeout(long byteCount) {
      return BASE_TIMEOUT
          .plusMillis(byteCount / MIN_BYTES_PER_MILLI)
          .multipliedBy(1L << timeoutDoublingCount);
    }

    AwsRequestOverrideConfiguration limitTime(long byteCount) {
      return AwsRequestOverrideConfiguration.builder()
          .apiCallAttemptTimeout(computeTimeout(byteCount))
          .build();
    }
  }

  /** An idempotent request. */
  interface Request<T> {
    T sendAttempt(Attempt attempt) throws IOException;

    /** Returns once the servers that this request needs have answered something small. */
    default void sendProbe(Attempt attempt) throws IOException {}
  }

  private record Hedging(HedgePolicy policy, long byteCount) {}

  private final S3Clients clients;
  private final S3EndpointMonitor monitor;

  /** {@code probe} is a small request whose response shows that an endpoint works. */
  S3Requester(S3Clients clients, Request<?> probe) {
    this.clients = clients;
    monitor = new S3EndpointMonitor(clients.endpoints(), endpoint -> sendProbe(endpoint, probe));
  }

  Optional<String> findOutage() {
    return monitor.findOutage();
  }

  /** Returns the first successful result. A failure has a one-line message. */
  <T> T sendRequest(String description, Request<T> request) throws IOException {
    return sendAttempts(description, MAX_ATTEMPTS, null, () -> request);
  }

  /** Like {@link #sendRequest}, for a request that must not be repeated. */
  <T> T sendOnce(String description, Request<T> request) throws IOException {
    return sendAttempts(description, 1, null, () -> request);
  }

  /**
   * Like {@link #sendRequest}, with hedges. The caller's thread takes one of {@code requests} for
   * each attempt.
   */
  <T> T sendHedged(
      String description, HedgePolicy policy, long byteCount, Supplier<Request<T>> requests)
      throws IOException {
    return sendAttempts(description, MAX_ATTEMPTS, new Hedging(policy, byteCount), requests);
  }

  private <T> T sendAttempts(
      String description,
      int maxAttemptCount,
      @Nullable Hedging hedging,
      Supplier<Request<T>> requests)
      throws IOException {
    try {
      for (int attemptIndex = 0; ; attemptIndex++) {
        RunningAttempt<T> attempt = raceAttempts(attemptIndex, hedging, requests);
        try {
          return attempt.getResult();
        } catch (ObjectNotFoundException e) {
          throw e;
        } catch (SdkException | IOException e) {
          String message =
              "Cannot %s at %s: %s"
                  .formatted(description, attempt.endpoint.getName(), describeFailure(e));
          if (!isTransient(e)) throw new StoreRefusedException(message, e);
          if (attemptIndex + 1 == maxAttemptCount) throw new IOException(message, e);
          LOG.debug("{}; retrying after attempt {}", message, attemptIndex + 1);
        }
        Thread.sleep(ThreadLocalRandom.current().nextLong(BASE_BACKOFF_MILLIS << attemptIndex));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while trying to " + description);
    }
  }

  /** Runs an attempt and its hedges. Returns the first that succeeds, or the last that fails. */
  private <T> RunningAttempt<T> raceAttempts(
      int attemptIndex, @Nullable Hedging hedging, Supplier<Request<T>> requests)
      throws InterruptedException {
    BlockingQueue<RunningAttempt<T>> endedAttempts = new LinkedBlockingQueue<>();
    List<RunningAttempt<T>> attempts = new ArrayList<>();
    long delayNanos =
        hedging == null ? Long.MAX_VALUE : hedging.policy().computeDelayNanos(hedging.byteCount());
    int doublingCount = Math.max(attemptIndex, hedging == null ? 0 : MIN_HEDGED_TIMEOUT_DOUBLINGS);
    BiFunction<S3Endpoint, Boolean, RunningAttempt<T>> starter =
        (endpoint, isHedge) ->
            RunningAttempt.startAttempt(
                endpoint,
                new Attempt(endpoint.getClient(), attemptIndex, doublingCount),
                requests.get(),
                isHedge,
                endedAttempts);
    RunningAttempt<T> first = starter.apply(monitor.selectEndpoint(), false);
    attempts.add(first);
    RunningAttempt<T> hedge = null;
    try {
      for (int hedgeCount = 0, tokenCount = 0; ; ) {
        long waitNanos = hedge == null ? delayNanos : Math.min(delayNanos, MAX_PROBE_NANOS);
        RunningAttempt<T> ended = endedAttempts.poll(waitNanos, TimeUnit.NANOSECONDS);
        if (ended == null && hedging != null && hedgeCount < MAX_HEDGE_COUNT) {
          if (hedge == null || hedge.hasPassedProbe()) {
            if ((hedge != null && hedge.getLatencyNanos() < delayNanos)
                || !hedging.policy().tryTakeToken()) continue;
            tokenCount++;
          }
          if (hedge != null && attempts.remove(hedge)) hedge.abandonAttempt();
          hedge = starter.apply(monitor.selectOtherEndpoint(first.endpoint), true);
          attempts.add(hedge);
          hedgeCount++;
        } else if (ended != null && attempts.remove(ended)) {
          boolean isSuccess = ended.isSuccess();
          if (isSuccess && hedging != null) {
            hedging
                .policy()
                .recordSuccess(
                    hedging.byteCount(),
                    ended.getLatencyNanos(),
                    ended.equals(hedge) ? tokenCount : 0);
          }
          if (isSuccess || attempts.isEmpty() || ended.isRefused()) return ended;
        }
      }
    } finally {
      attempts.forEach(RunningAttempt::abandonAttempt);
    }
  }

  @Override
  public void close() {
    monitor.close();
    clients.close();
  }

  private static void sendProbe(S3Endpoint endpoint, Request<?> probe) {
    try {
      var _ = sendAndRecord(endpoint, new Attempt(endpoint.getClient(), 0, 0), probe, () -> false);
    } catch (IOException | RuntimeException _) {
      // The endpoint has recorded the outcome, or its client is closed.
    }
  }

  static <T> T sendAndRecord(
      S3Endpoint endpoint, Attempt attempt, Request<T> request, BooleanSupplier isAbandoned)
      throws IOException {
    try {
      T result = request.sendAttempt(attempt);
      endpoint.recordResponse();
      return result;
    } catch (SdkException | IOException e) {
      if (!isTransient(e)) {
        endpoint.recordResponse();
      } else if (!isAbandoned.getAsBoolean()) {
        endpoint.recordFailure();
      }
      throw e;
    }
  }

  static boolean isTransient(Throwable failure) {
    if (!(failure instanceof S3Exception response)) {
      return !(failure instanceof ObjectNotFoundException);
    }
    return response.statusCode() >= 500
        || response.statusCode() == HttpStatusCode.REQUEST_TIMEOUT
        || response.isThrottlingException()
        || response.isClockSkewException() // The SDK has adjusted its clock to the response.
        || switch (String.valueOf(response.awsErrorDetails().errorCode())) {
          case "RequestTimeout", "IncompleteBody", "OperationAborted" -> true;
          case "InternalError", "ServiceUnavailable" -> true; // A copy reports them with HTTP 200.
          case "BadDigest", "XAmzContentChecksumMismatch" -> true; // Damage in transit.
          default -> false;
        };
  }

  private static String describeFailure(Exception failure) {
    String text =
        failure instanceof S3Exception response
            ? "%s (%s, HTTP %d)"
                .formatted(
                    response.awsErrorDetails().errorMessage(),
                    response.awsErrorDetails().errorCode(),
                    response.statusCode())
            : String.valueOf(failure.getMessage());
    return text.replaceAll("\\s+", " ").replaceFirst(" \\(SDK Attempt Count: \\d+\\)", "");
  }
}
