package dev.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * An object store in memory that counts requests, injects faults and refuses a second write of a
 * name.
 */
public final class MemoryObjectStore implements ObjectStore {
  final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
  final Set<String> triedNames = ConcurrentHashMap.newKeySet();
  final AtomicLong readCount = new AtomicLong();
  final AtomicLong readBytes = new AtomicLong();
  final AtomicLong maxReadLength = new AtomicLong();
  final AtomicLong writtenBytes = new AtomicLong();

  /** Asked before and after the effect of each put. */
  volatile BooleanSupplier failsPut = () -> false;

  /** Runs at the start of each put, where another thread could run. */
  volatile Runnable beforePut = () -> {};

  @Override
  public void putObject(String name, byte[] bytes, int offset, int length) throws IOException {
    assertThat(triedNames.add(name)).as("the first write of %s", name).isTrue();
    beforePut.run();
    if (failsPut.getAsBoolean()) throw new IOException("Injected failure before storing " + name);
    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
    objects.put(name, copy);
    writtenBytes.addAndGet(length);
    if (failsPut.getAsBoolean()) throw new IOException("Injected failure after storing " + name);
  }

  @Override
  public byte[] getObject(String name) throws IOException {
    return getRange(name, 0, findObject(name).length);
  }

  @Override
  public byte[] getRange(String name, long offset, int length) throws IOException {
    byte[] bytes = findObject(name);
    if (offset + length > bytes.length) throw new CorruptObjectException(name, "it is too short");
    readCount.incrementAndGet();
    readBytes.addAndGet(length);
    maxReadLength.accumulateAndGet(length, Math::max);
    return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
  }

  private byte[] findObject(String name) throws ObjectNotFoundException {
    byte[] bytes = objects.get(name);
    if (bytes == null) throw new ObjectNotFoundException(name);
    return bytes;
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix) {
    return objects.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(prefix))
        .map(entry -> new ObjectInfo(entry.getKey(), entry.getValue().length))
        .toList();
  }

  @Override
  public void deleteObjects(Collection<String> names) {
    names.forEach(objects::remove);
  }

  /** Deletes all that the rule in {@link ObjectNames} permits once {@code checkpoint} is saved. */
  void collectGarbage(long checkpoint, List<StateHandle> handles) throws IOException {
    Set<String> referencedNames = new HashSet<>();
    for (StateHandle handle : handles) {
      referencedNames.addAll(Snapshots.listReferencedObjects(this, handle));
    }
    objects
        .keySet()
        .removeIf(
            name ->
                ObjectNames.parseCheckpoint(name).orElseThrow() <= checkpoint
                    && !UploadNames.containsAnyTry(referencedNames, name));
  }
}
