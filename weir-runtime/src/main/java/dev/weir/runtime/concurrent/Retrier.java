package dev.weir.runtime.concurrent;

import dev.weir.api.JobHaltedException;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats blocking calls through an outage, and tells why they wait. Thread-safe. */
public final class Retrier {
  private static final Logger LOG = LoggerFactory.getLogger(Retrier.class);
  private static final Duration MAX_DELAY = Duration.ofSeconds(1);

  /** About a minute of consecutive reports; object stores give false ones during faults. */
  private static final int MAX_NOT_FOUND_COUNT = 65;

  /** A call that may be repeated. */
  @FunctionalInterface
  public interface IoCall<T> {
    T call() throws IOException;
  }

  private final Scheduler scheduler;
  private final AtomicInteger failingCallCount = new AtomicInteger();
  private volatile String latestOutage = "";
  private volatile boolean isCancelled;

  public Retrier(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Calls until there is no {@link IOException}.
   *
   * @param action completes the sentence "Cannot ..."
   * @throws JobHaltedException if an object stays damaged or missing
   * @throws CancellationException after {@link #cancelCalls}
   */
  public <T> T callUntilSuccess(String action, IoCall<T> call) throws InterruptedIOException {
    int failureCount = 0;
    int notFoundCount = 0;
    Set<String> damageMessages = new HashSet<>();
    try {
      while (!isCancelled) {
        IOException failure;
        try {
          return call.call();
        } catch (IOException exception) {
          failure = exception;
        } catch (UncheckedIOException exception) {
          failure = Objects.requireNonNull(exception.getCause());
        }
        notFoundCount = failure instanceof ObjectNotFoundException ? notFoundCount + 1 : 0;
        String message = "Cannot %s: %s".formatted(action, failure.getMessage());
        // One response may be damaged in transit, so only a second equal report counts.
        boolean isDamaged =
            failure instanceof CorruptObjectException && !damageMessages.add(message);
        if (isDamaged || notFoundCount == MAX_NOT_FOUND_COUNT) {
          throw new JobHaltedException(
              message + ". Restore the object from a backup, then resume the job.", failure);
        }
        latestOutage = message;
        if (failureCount++ == 0) failingCallCount.incrementAndGet();
        if (failureCount % 60 == 3) LOG.warn("{}; retrying", message);
        scheduler.sleepFor(Backoff.computeDelay(failureCount, MAX_DELAY));
      }
      throw new CancellationException("Cancelled: " + action);
    } finally {
      if (failureCount > 0) failingCallCount.decrementAndGet();
    }
  }

  /** Stores an object, however long the store is down, and returns the name of the last try. */
  public String uploadObject(ObjectStore objects, String firstName, byte[] bytes)
      throws InterruptedIOException {
    UploadNames names = new UploadNames(firstName);
    return callUntilSuccess(
        "write to the snapshot store", () -> objects.uploadObject(names, bytes));
  }

  /** Returns the latest failure of a call that has not succeeded yet. */
  public Optional<String> findOutage() {
    return failingCallCount.get() > 0 ? Optional.of(latestOutage) : Optional.empty();
  }

  public void cancelCalls() {
    isCancelled = true;
  }
}
