package dev.weir.runtime.concurrent;

import dev.weir.runtime.concurrent.Retrier.IoCall;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectCopy;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.StoreRefusedException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The snapshot store as an operator's request sees it: each call is repeated through an outage.
 * Unlike an attempt, a request has a caller who waits, so it fails after {@link #TIMEOUT}.
 */
public record RetryingObjectStore(ObjectStore store, Scheduler scheduler) implements ObjectStore {
  private static final Logger LOG = LoggerFactory.getLogger(RetryingObjectStore.class);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration MAX_DELAY = Duration.ofSeconds(1);

  /** Bounds the copies that one failure repeats. */
  private static final int COPIES_PER_CALL = 256;

  /**
   * Repeats a call that uses the snapshot store or another server. A refusal, and a missing or
   * damaged object, are answers and are thrown at once.
   */
  public static <T> T callThroughOutage(Scheduler scheduler, IoCall<T> call) throws IOException {
    return repeatCall(scheduler, call, /* hasTimeout= */ true);
  }

  /** Is like {@link #callThroughOutage}, but only logs the failure after each {@link #TIMEOUT}. */
  public static <T> T callUntilAnswered(Scheduler scheduler, IoCall<T> call) throws IOException {
    return repeatCall(scheduler, call, /* hasTimeout= */ false);
  }

  private static <T> T repeatCall(Scheduler scheduler, IoCall<T> call, boolean hasTimeout)
      throws IOException {
    long deadlineNanos = 0;
    for (int failureCount = 1; ; failureCount++) {
      try {
        return call.call();
      } catch (StoreRefusedException
          | AccessDeniedException
          | ObjectNotFoundException
          | CorruptObjectException answer) {
        throw answer;
      } catch (IOException failure) {
        if (failureCount == 1) {
          deadlineNanos = scheduler.getNanos() + TIMEOUT.toNanos();
          LOG.warn("{}; retrying for {} s", failure.getMessage(), TIMEOUT.toSeconds());
        }
        if (scheduler.getNanos() - deadlineNanos >= 0) {
          if (hasTimeout) throw new OutageException(failure);
          deadlineNanos = scheduler.getNanos() + TIMEOUT.toNanos();
          LOG.error("{}; still retrying", failure.getMessage());
        }
      }
      scheduler.sleepFor(Backoff.computeDelay(failureCount, MAX_DELAY));
    }
  }

  /** Tries once, because {@code name} must not be written again. */
  @Override
  public void putObject(String name, byte[] bytes, int offset, int length) throws IOException {
    store.putObject(name, bytes, offset, length);
  }

  @Override
  public String uploadObject(Supplier<String> names, byte[] bytes, int length) throws IOException {
    return callThroughOutage(scheduler, () -> store.uploadObject(names, bytes, length));
  }

  @Override
  public byte[] getObject(String name) throws IOException {
    return callThroughOutage(scheduler, () -> store.getObject(name));
  }

  @Override
  public byte[] getRange(String name, long offset, int length) throws IOException {
    return callThroughOutage(scheduler, () -> store.getRange(name, offset, length));
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix) throws IOException {
    return callThroughOutage(scheduler, () -> store.listObjects(prefix));
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix, List<String> splitNames) throws IOException {
    return callThroughOutage(scheduler, () -> store.listObjects(prefix, splitNames));
  }

  @Override
  public List<String> copyObjects(List<ObjectCopy> copies) throws IOException {
    List<String> names = new ArrayList<>();
    for (List<ObjectCopy> batch :
        copies.stream().gather(Gatherers.windowFixed(COPIES_PER_CALL)).toList()) {
      names.addAll(callThroughOutage(scheduler, () -> store.copyObjects(batch)));
    }
    return names;
  }

  @Override
  public void deleteObjects(Collection<String> names) throws IOException {
    callThroughOutage(
        scheduler,
        () -> {
          store.deleteObjects(names);
          return true;
        });
  }

  @Override
  public void close() {
    store.close();
  }
}
