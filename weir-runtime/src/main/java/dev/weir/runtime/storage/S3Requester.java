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
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Spreads requests over the endpoints of one store, hedges those that are slow, and repeats those
 * that fail or hang. The first attempt has a short timeout, so that a hung server costs seconds;
 * the time doubles after each failure, so that a slow server still succeeds. A transfer that moves
 * does not time out.
 *
 * <p>Invariant: a request has at most two attempts in flight. A read has at most one hedge, because
 * all its attempts need the same drives. The hedge of an upload replaces the previous hedge and
 * never the first attempt, which a slow store completes first. It sends its bytes only after its
 * probe is answered, so a store that is slow for all requests gets few further bytes.
 */
final class S3Requester implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(S3Requester.class);
  private static final int MAX_ATTEMPTS = 5;
  private static final long BASE_BACKOFF_MILLIS = 50;

  /** Enough for the slowest of hundreds of uploads if half of all names are on frozen servers. */
  static final int MAX_HEDGE_COUNT = 16;

  /**
   * A hedge that wins ends soon, so few suffice. On a saturated store all reads are slow at once,
   * and each hedge makes them slower.
   */
  static final int MAX_HEDGED_READ_COUNT = 2;

  /** MinIO answers a probe for a name on a frozen server after 1 s, and then holds the upload. */
  private static final long MAX_PROBE_NANOS = Duration.ofMillis(250).toNanos();

  /** An attempt that takes this long has its servers probed, even if its hedge is not due. */
  private static final long MAX_SUSPICION_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A hedge deals with a hang, and a timeout would discard the progress of an overloaded store. */
  private static final int MIN_HEDGED_TIMEOUT_DOUBLINGS = 2;

  /** An idempotent request. */
  interface Request<T> {
    T sendAttempt(S3Attempt attempt) throws IOException;

    /** Returns the key of the object, or null if the request is not about a single one. */
    default @Nullable String getKey() {
      return null;
    }
  }

  /** A request that writes a key which no other attempt uses. */
  interface Upload<T> extends Request<T> {
    /** Returns once the servers that this request needs have answered something small. */
    void sendProbe(S3Attempt attempt) throws IOException;
  }

  private record Hedging(HedgePolicy policy, long byteCount) {}

  private final S3Clients clients;
  private final S3Router router;
  private final S3EndpointMonitor monitor;
  private final Semaphore readHedgePermits = new Semaphore(MAX_HEDGED_READ_COUNT);

  /** {@code probes} returns a small request whose response shows that an endpoint works. */
  S3Requester(S3Clients clients, S3Router router, Function<S3Endpoint, Request<?>> probes) {
    this.clients = clients;
    this.router = router;
    monitor =
        new S3EndpointMonitor(
            clients.endpoints(), router, endpoint -> sendProbe(endpoint, probes.apply(endpoint)));
  }

  Optional<String> findOutage() {
    return monitor.findOutage();
  }

  /** Returns the first successful result. A failure has a one-line message. */
  <T> T sendRequest(String description, Request<T> request) throws IOException {
    return sendAttempts(description, MAX_ATTEMPTS, null, () -> request);
  }

  /**
   * Like {@link #sendRequest}, for a request that must not be repeated, except after a refusal,
   * which has no effect.
   */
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
    S3Endpoint refusingEndpoint = null;
    boolean isAfterRefusal = false;
    try {
      for (int attemptIndex = 0; ; attemptIndex++) {
        RunningAttempt<T> attempt =
            new Race<>(attemptIndex, hedging, requests, isAfterRefusal ? refusingEndpoint : null)
                .runAttempts();
        try {
          T result = attempt.getResult();
          if (refusingEndpoint != null && !refusingEndpoint.equals(attempt.endpoint))
            refusingEndpoint.recordFailure();
          return result;
        } catch (ObjectNotFoundException e) {
          throw e;
        } catch (SdkException | IOException e) {
          String message =
              "Cannot %s at %s: %s"
                  .formatted(description, attempt.endpoint.getName(), describeFailure(e));
          isAfterRefusal = !isTransient(e);
          boolean isLastAttempt = attemptIndex + 1 >= maxAttemptCount;
          if (isAfterRefusal) {
            // One server may be misconfigured, so a second one must agree.
            if ((refusingEndpoint != null && !refusingEndpoint.equals(attempt.endpoint))
                || clients.endpoints().size() == 1) throw new StoreRefusedException(message, e);
            if (refusingEndpoint == null) isLastAttempt = false;
            refusingEndpoint = attempt.endpoint;
          }
          if (isLastAttempt) throw new IOException(message, e);
          LOG.debug("{}; retrying after attempt {}", message, attemptIndex + 1);
        }
        Thread.sleep(ThreadLocalRandom.current().nextLong(BASE_BACKOFF_MILLIS << attemptIndex));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while trying to " + description);
    }
  }

  /** One attempt and its hedges. Only the caller's thread uses it. */
  private final class Race<T> {
    private final int attemptIndex;
    private final @Nullable Hedging hedging;
    private final Supplier<Request<T>> requests;
    private final BlockingQueue<RunningAttempt<T>> endedAttempts = new LinkedBlockingQueue<>();
    private final List<RunningAttempt<T>> attempts = new ArrayList<>();
    private final long delayNanos;
    private final @Nullable S3Endpoint refusingEndpoint;
    private final RunningAttempt<T> first;
    private @Nullable RunningAttempt<T> hedge;
    private int hedgeCount;
    private int tokenCount;
    private boolean hasReadHedgePermit;

    Race(
        int attemptIndex,
        @Nullable Hedging hedging,
        Supplier<Request<T>> requests,
        @Nullable S3Endpoint refusingEndpoint) {
      this.refusingEndpoint = refusingEndpoint;
      this.attemptIndex = attemptIndex;
      this.hedging = hedging;
      this.requests = requests;
      delayNanos =
          hedging == null
              ? Long.MAX_VALUE
              : hedging.policy().computeDelayNanos(hedging.byteCount());
      first = startAttempt(null);
    }

    /** Returns the first attempt that succeeds, or the last that fails. */
    RunningAttempt<T> runAttempts() throws InterruptedException {
      try {
        long waitNanos =
            hedging == null ? delayNanos : Math.min(delayNanos, MAX_SUSPICION_DELAY_NANOS);
        for (boolean isSuspected = false; ; ) {
          RunningAttempt<T> ended = endedAttempts.poll(waitNanos, TimeUnit.NANOSECONDS);
          if (ended == null && hedging != null) {
            if (!isSuspected) router.getSet(first.endpoint).forEach(S3Endpoint::recordSuspicion);
            isSuspected = true;
            waitNanos = Math.min(delayNanos, MAX_PROBE_NANOS);
            if (tryPermitHedge(hedging.policy())) replaceHedge();
          } else if (ended != null && attempts.remove(ended)) {
            if (ended.isSuccess() && hedging != null) {
              int returnedTokenCount = ended.equals(hedge) ? tokenCount : 0;
              hedging
                  .policy()
                  .recordSuccess(hedging.byteCount(), ended.getLatencyNanos(), returnedTokenCount);
            }
            if (ended.isSuccess() || attempts.isEmpty() || ended.isRefused()) return ended;
          }
        }
      } finally {
        if (hasReadHedgePermit) readHedgePermits.release();
        attempts.forEach(RunningAttempt::abandonAttempt);
      }
    }

    /** Returns whether a new hedge is due, and takes its token if it needs one. */
    private boolean tryPermitHedge(HedgePolicy policy) {
      if (hedgeCount == (first.isUpload() ? MAX_HEDGE_COUNT : 1)) return false;
      // Such a hedge has sent no bytes. With a layout, its name is not a guess.
      if (hedge != null && !hedge.hasPassedProbe()) {
        return !router.hasLayout() || hedge.getLatencyNanos() >= delayNanos;
      }
      // No upload to a set with a silent server can succeed, whatever the load is.
      if (hedge == null
          && first.isUpload()
          && router.getSet(first.endpoint).stream().anyMatch(S3Endpoint::isSilent)) return true;
      RunningAttempt<T> latest = hedge == null ? first : hedge;
      if (latest.getLatencyNanos() < delayNanos) return false;
      if (!first.isUpload() && !hasReadHedgePermit) {
        hasReadHedgePermit = readHedgePermits.tryAcquire();
        if (!hasReadHedgePermit) return false;
      }
      if (!policy.tryTakeToken()) return false;
      tokenCount++;
      return true;
    }

    private void replaceHedge() {
      if (hedge != null && attempts.remove(hedge)) hedge.abandonAttempt();
      hedge = startAttempt(first.endpoint);
      hedgeCount++;
    }

    /** {@code slowEndpoint} is null unless the attempt is a hedge. */
    private RunningAttempt<T> startAttempt(@Nullable S3Endpoint slowEndpoint) {
      Request<T> request = requests.get();
      S3Endpoint endpoint = router.selectEndpoint(request.getKey(), slowEndpoint, refusingEndpoint);
      int doublingCount =
          Math.max(attemptIndex, hedging == null ? 0 : MIN_HEDGED_TIMEOUT_DOUBLINGS);
      S3Attempt attempt = new S3Attempt(endpoint, attemptIndex, doublingCount);
      if (slowEndpoint != null && first.getIdleNanos() >= delayNanos / 2) attempt.markUrgent();
      attempts.add(
          RunningAttempt.startAttempt(
              endpoint, attempt, request, slowEndpoint != null, endedAttempts));
      return attempts.getLast();
    }
  }

  @Override
  public void close() {
    monitor.close();
    clients.close();
  }

  private static void sendProbe(S3Endpoint endpoint, Request<?> probe) {
    try {
      var _ = sendAndRecord(endpoint, new S3Attempt(endpoint, 0, 0), probe, () -> false);
    } catch (IOException | RuntimeException _) {
      // The endpoint has recorded the outcome, or its client is closed.
    }
  }

  static <T> T sendAndRecord(
      S3Endpoint endpoint, S3Attempt attempt, Request<T> request, BooleanSupplier isAbandoned)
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
    if (isFromProxy(response)) return true;
    return response.statusCode() >= 500
        || response.statusCode() == HttpStatusCode.REQUEST_TIMEOUT
        || response.isThrottlingException()
        || response.isClockSkewException() // The signer has adjusted its clock.
        || switch (String.valueOf(response.awsErrorDetails().errorCode())) {
          case "RequestTimeout", "IncompleteBody", "OperationAborted" -> true;
          case "InternalError", "ServiceUnavailable" -> true; // A copy reports them with HTTP 200.
          case "BadDigest", "XAmzContentChecksumMismatch" -> true; // Damage in transit.
          default -> false;
        };
  }

  /** S3 names an error's code in the body, and a response without a body still has a request id. */
  private static boolean isFromProxy(S3Exception response) {
    return response.awsErrorDetails().errorCode() == null && response.requestId() == null;
  }

  private static String describeFailure(Exception failure) {
    if (failure instanceof S3Exception response && isFromProxy(response))
      return "HTTP %d without an S3 error".formatted(response.statusCode());
    String text =
        failure instanceof S3Exception response
            ? "%s (%s, HTTP %d)"
                .formatted(
                    response.awsErrorDetails().errorMessage(),
                    response.awsErrorDetails().errorCode(),
                    response.statusCode())
            : String.valueOf(failure.getMessage());
    return text.replaceAll("\\s+", " ");
  }
}
