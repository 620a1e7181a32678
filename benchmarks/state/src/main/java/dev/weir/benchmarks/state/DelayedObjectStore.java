package dev.weir.benchmarks.state;

import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Adds a fixed latency and a transfer time to each read and write, and counts the reads. */
final class DelayedObjectStore implements ObjectStore {
  final AtomicLong readCount = new AtomicLong();
  final AtomicLong readBytes = new AtomicLong();
  private final ObjectStore store;
  private final long latencyMillis;
  private final long megabytesPerSecond;

  DelayedObjectStore(ObjectStore store, long latencyMillis, long megabytesPerSecond) {
    this.store = store;
    this.latencyMillis = latencyMillis;
    this.megabytesPerSecond = megabytesPerSecond;
  }

  private void delayRequest(long byteCount) {
    long endNanos =
        System.nanoTime() + latencyMillis * 1_000_000 + byteCount * 1000 / megabytesPerSecond;
    for (long nanos; (nanos = endNanos - System.nanoTime()) > 0; ) LockSupport.parkNanos(nanos);
  }

  private byte[] delayRead(byte[] bytes) {
    delayRequest(bytes.length);
    readCount.incrementAndGet();
    readBytes.addAndGet(bytes.length);
    return bytes;
  }

  @Override
  public void putObject(String name, byte[] bytes, int offset, int length) throws IOException {
    delayRequest(length);
    store.putObject(name, bytes, offset, length);
  }

  @Override
  public byte[] getObject(String name) throws IOException {
    return delayRead(store.getObject(name));
  }

  @Override
  public byte[] getRange(String name, long offset, int length) throws IOException {
    return delayRead(store.getRange(name, offset, length));
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix) throws IOException {
    return store.listObjects(prefix);
  }

  @Override
  public void deleteObjects(Collection<String> names) throws IOException {
    store.deleteObjects(names);
  }
}
