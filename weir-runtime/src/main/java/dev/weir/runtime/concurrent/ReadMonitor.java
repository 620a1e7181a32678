package dev.weir.runtime.concurrent;

import dev.weir.runtime.platform.Scheduler;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectCopy;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Notices that a read of a process's snapshot store is slow or has failed. The success of another
 * read does not reset that, because a wrong MTU drops only large responses. Reports an outage if no
 * read succeeds meanwhile.
 */
public final class ReadMonitor implements ObjectStore {
  private static final Duration OVERDUE_THRESHOLD = Duration.ofSeconds(4);

  /** Longer than the period of the leader's probes, so that one of them follows each failure. */
  private static final Duration FAILURE_RETENTION = Duration.ofSeconds(8);

  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(8);

  private final ObjectStore store;
  private final Scheduler scheduler;

  /** The start of each active read, oldest first. */
  private final Deque<Long> activeStartNanos = new ArrayDeque<>();

  private long failureExpiryNanos;
  private long lastSuccessNanos;

  public ReadMonitor(ObjectStore store, Scheduler scheduler) {
    this.store = store;
    this.scheduler = scheduler;
    failureExpiryNanos = scheduler.getNanos();
    lastSuccessNanos = failureExpiryNanos;
  }

  @Override
  public synchronized boolean hasOverdueRead() {
    return scheduler.getNanos() - failureExpiryNanos < 0 || hasReadOlderThan(OVERDUE_THRESHOLD);
  }

  /** S3's client repeats a read for minutes before its caller sees a failure. */
  private synchronized Optional<String> findStall() {
    return hasReadOlderThan(STALL_TIMEOUT)
            && scheduler.getNanos() - lastSuccessNanos > STALL_TIMEOUT.toNanos()
        ? Optional.of(
            "The snapshot store has completed no read for over %d s"
                .formatted(STALL_TIMEOUT.toSeconds()))
        : Optional.empty();
  }

  private boolean hasReadOlderThan(Duration age) {
    return !activeStartNanos.isEmpty()
        && scheduler.getNanos() - activeStartNanos.getFirst() > age.toNanos();
  }

  private byte[] monitorRead(Retrier.IoCall<byte[]> read) throws IOException {
    long startNanos = recordStart();
    boolean hasFailed = false;
    try {
      byte[] bytes = read.call();
      recordSuccess();
      return bytes;
    } catch (IOException failure) {
      hasFailed =
          !(failure instanceof ObjectNotFoundException
              || failure instanceof CorruptObjectException);
      throw failure;
    } finally {
      recordEnd(startNanos, hasFailed);
    }
  }

  private synchronized long recordStart() {
    long nowNanos = scheduler.getNanos();
    activeStartNanos.addLast(nowNanos);
    return nowNanos;
  }

  private synchronized void recordSuccess() {
    lastSuccessNanos = scheduler.getNanos();
  }

  private synchronized void recordEnd(long startNanos, boolean hasFailed) {
    activeStartNanos.removeFirstOccurrence(startNanos);
    if (hasFailed) failureExpiryNanos = scheduler.getNanos() + FAILURE_RETENTION.toNanos();
  }

  @Override
  public byte[] getObject(String name) throws IOException {
    return monitorRead(() -> store.getObject(name));
  }

  @Override
  public byte[] getRange(String name, long offset, int length) throws IOException {
    return monitorRead(() -> store.getRange(name, offset, length));
  }

  @Override
  public void putObject(String name, byte[] bytes, int offset, int length) throws IOException {
    store.putObject(name, bytes, offset, length);
  }

  @Override
  public String uploadObject(Supplier<String> names, byte[] bytes, int length) throws IOException {
    return store.uploadObject(names, bytes, length);
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix) throws IOException {
    return store.listObjects(prefix);
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix, List<String> splitNames) throws IOException {
    return store.listObjects(prefix, splitNames);
  }

  @Override
  public List<String> copyObjects(List<ObjectCopy> copies) throws IOException {
    return store.copyObjects(copies);
  }

  @Override
  public void deleteObjects(Collection<String> names) throws IOException {
    store.deleteObjects(names);
  }

  @Override
  public Optional<String> findOutage() {
    return store.findOutage().or(this::findStall);
  }

  @Override
  public void close() {
    store.close();
  }
}
