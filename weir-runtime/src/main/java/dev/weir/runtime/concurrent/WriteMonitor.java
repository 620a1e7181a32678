package dev.weir.runtime.concurrent;

import dev.weir.runtime.platform.Scheduler;
import dev.weir.state.storage.ObjectCopy;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Reports an outage of a process's snapshot store if none of its writes succeeds, although reads
 * may. That happens with a wrong MTU, or with credentials that allow only reads.
 */
public final class WriteMonitor implements ObjectStore {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(8);

  private final ObjectStore store;
  private final Scheduler scheduler;
  private int activeWriteCount;
  private boolean hasLastWriteFailed;
  private long lastEndNanos;

  /** The later of the last success and the start of the present period with writes. */
  private long progressNanos;

  public WriteMonitor(ObjectStore store, Scheduler scheduler) {
    this.store = store;
    this.scheduler = scheduler;
  }

  @Override
  public Optional<String> findOutage() {
    return store.findOutage().or(this::findStall);
  }

  private synchronized Optional<String> findStall() {
    long nowNanos = scheduler.getNanos();
    return isWriting(nowNanos) && nowNanos - progressNanos > STALL_TIMEOUT.toNanos()
        ? Optional.of(
            "The snapshot store has confirmed no write for over %d s"
                .formatted(STALL_TIMEOUT.toSeconds()))
        : Optional.empty();
  }

  /** The pause before a failed write is repeated counts as writing. */
  private boolean isWriting(long nowNanos) {
    return activeWriteCount > 0
        || (hasLastWriteFailed && nowNanos - lastEndNanos < STALL_TIMEOUT.toNanos());
  }

  private <T> T monitorWrite(Retrier.IoCall<T> write) throws IOException {
    recordStart();
    boolean isSuccess = false;
    try {
      T result = write.call();
      isSuccess = true;
      return result;
    } finally {
      recordEnd(isSuccess);
    }
  }

  private synchronized void recordStart() {
    long nowNanos = scheduler.getNanos();
    if (!isWriting(nowNanos)) progressNanos = nowNanos;
    activeWriteCount++;
  }

  private synchronized void recordEnd(boolean isSuccess) {
    activeWriteCount--;
    hasLastWriteFailed = !isSuccess;
    lastEndNanos = scheduler.getNanos();
    if (isSuccess) progressNanos = lastEndNanos;
  }

  @Override
  public void putObject(String name, byte[] bytes, int offset, int length) throws IOException {
    var _ =
        monitorWrite(
            () -> {
              store.putObject(name, bytes, offset, length);
              return name;
            });
  }

  @Override
  public String uploadObject(Supplier<String> names, byte[] bytes, int length) throws IOException {
    return monitorWrite(() -> store.uploadObject(names, bytes, length));
  }

  @Override
  public byte[] getObject(String name) throws IOException {
    return store.getObject(name);
  }

  @Override
  public byte[] getRange(String name, long offset, int length) throws IOException {
    return store.getRange(name, offset, length);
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
  public void close() {
    store.close();
  }
}
