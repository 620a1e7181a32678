package dev.weir.runtime.spill;

import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.platform.ThreadScheduler;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A {@link SpillStore} over objects in memory. */
public final class SpillFixture implements ObjectStore {
  private final ThreadScheduler scheduler = new ThreadScheduler(1);
  private final Map<String, byte[]> objectsByName = new HashMap<>();

  public SpillStore createStore(long limitBytes) {
    return new SpillStore(
        this,
        new Retrier(scheduler),
        new BufferBudget(limitBytes),
        new ObjectNames.Namer(1, "test"),
        0);
  }

  /** Returns the stored arrays themselves. */
  public Collection<byte[]> getContents() {
    return objectsByName.values();
  }

  @Override
  public void putObject(String name, byte[] bytes, int offset, int length) {
    objectsByName.put(name, Arrays.copyOfRange(bytes, offset, offset + length));
  }

  @Override
  public byte[] getObject(String name) {
    return Objects.requireNonNull(objectsByName.get(name));
  }

  @Override
  public byte[] getRange(String name, long offset, int length) {
    return Arrays.copyOfRange(getObject(name), (int) offset, (int) offset + length);
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void deleteObjects(Collection<String> names) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {
    scheduler.close();
  }
}
