package dev.weir.runtime.coordinator.attempt;

import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** A read-only view that increments {@code readCount} after each successful read or listing. */
record ReadCountingObjectStore(ObjectStore store, AtomicLong readCount) implements ObjectStore {
  @Override
  public byte[] getObject(String name) throws IOException {
    return countRead(store.getObject(name));
  }

  @Override
  public byte[] getRange(String name, long offset, int length) throws IOException {
    return countRead(store.getRange(name, offset, length));
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix) throws IOException {
    return countRead(store.listObjects(prefix));
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix, List<String> splitNames) throws IOException {
    return countRead(store.listObjects(prefix, splitNames));
  }

  private <T> T countRead(T result) {
    readCount.incrementAndGet();
    return result;
  }

  @Override
  public void putObject(String name, byte[] bytes, int offset, int length) {
    throw new UnsupportedOperationException("Cannot write to a read-only view: name=" + name);
  }

  @Override
  public void deleteObjects(Collection<String> names) {
    throw new UnsupportedOperationException("Cannot delete from a read-only view: names=" + names);
  }
}
