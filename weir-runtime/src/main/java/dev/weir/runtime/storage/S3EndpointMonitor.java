package dev.weir.runtime.storage;

import dev.weir.runtime.platform.ThreadScheduler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes a silent endpoint from a slow request by background probes. See
 * journal/partial-cuts.md.
 *
 * <p>Invariant: an attempt with index {@code n} is aborted only if its endpoint has responded to
 * nothing during {@code n + 1} consecutive probes, and another endpoint then responds within {@link
 * #PROBE_DELAY}. A store that is slow on all endpoints therefore keeps its attempts.
 */
final class S3EndpointMonitor implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /** An endpoint is probed once an attempt has waited this long, if it has sent no response. */
  private static final Duration PROBE_DELAY = Duration.ofSeconds(1);

  private record Outage(long startNanos, String endpointName) {}

  private final List<S3Endpoint> endpoints;
  private final Consumer<S3Endpoint> prober;
  private final List<Thread> threads;
  private final S3Router router;
  private volatile @Nullable Outage latestOutage;
  private volatile boolean isClosed;

  /** {@code prober} sends one small request with a timeout, and records its outcome. */
  S3EndpointMonitor(List<S3Endpoint> endpoints, S3Router router, Consumer<S3Endpoint> prober) {
    this.router = router;
    this.endpoints = endpoints;
    this.prober = prober;
    ThreadFactory factory = ThreadScheduler.createThreadFactory("weir-s3-monitor-");
    threads =
        endpoints.stream()
            .map(endpoint -> factory.newThread(() -> monitorEndpoint(endpoint)))
            .toList();
    threads.forEach(Thread::start);
  }

  /** Returns a message if no endpoint has responded since a probe for a waiting attempt failed. */
  Optional<String> findOutage() {
    Outage outage = latestOutage;
    return outage == null
            || endpoints.stream().anyMatch(other -> other.hasRespondedSince(outage.startNanos()))
        ? Optional.empty()
        : Optional.of("Cannot reach the snapshot store at " + outage.endpointName());
  }

  @Override
  public void close() {
    isClosed = true;
    threads.forEach(Thread::interrupt);
  }

  private void monitorEndpoint(S3Endpoint endpoint) {
    int failedProbeCount = 0;
    long probeNanos = System.nanoTime();
    while (!isClosed) {
      try {
        Thread.sleep(CHECK_INTERVAL);
      } catch (InterruptedException _) {
        return;
      }
      endpoint.getConnections().closeExpiredConnections();
      if (endpoint.hasRespondedSince(probeNanos)) failedProbeCount = 0;
      probeNanos = System.nanoTime();
      boolean isOverdue = endpoint.isOverdueSince(probeNanos - PROBE_DELAY.toNanos());
      if (!isOverdue && !endpoint.isFailing() && !endpoint.isSuspected()) continue;
      prober.accept(endpoint);
      if (endpoint.hasRespondedSince(probeNanos)) continue;
      failedProbeCount++;
      if (endpoint.hasAttempts()) handleFailedProbe(endpoint, probeNanos, failedProbeCount);
    }
  }

  private void handleFailedProbe(S3Endpoint endpoint, long probeNanos, int failedProbeCount) {
    S3Endpoint control = router.selectEndpoint(null, endpoint, null);
    if (control.equals(endpoint) || !respondsPromptly(control)) {
      latestOutage = new Outage(probeNanos, endpoint.getName());
    } else if (!endpoint.hasRespondedSince(probeNanos)) {
      endpoint.abortAttempts(failedProbeCount);
    }
  }

  private boolean respondsPromptly(S3Endpoint endpoint) {
    long startNanos = System.nanoTime();
    prober.accept(endpoint);
    return endpoint.hasRespondedSince(startNanos)
        && System.nanoTime() - startNanos < PROBE_DELAY.toNanos();
  }
}
