package dev.weir.testkit.simulation;

import dev.weir.runtime.platform.MetadataStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** A linearizable metadata store whose calls may fail with an unknown outcome. */
public final class SimulatedMetadataStore implements MetadataStore {
  /** Is told of each write at the moment at which it takes effect. */
  @FunctionalInterface
  public interface WriteObserver {
    void observeWrite(SimulatedProcess writer, String key, byte[] value);
  }

  private final EventLoop loop;
  private final RemoteService service;
  private final SortedMap<String, Entry> entries = new TreeMap<>();
  private final List<WriteObserver> writeObservers = new ArrayList<>();

  SimulatedMetadataStore(EventLoop loop, RemoteService service) {
    this.loop = loop;
    this.service = service;
  }

  RemoteService getService() {
    return service;
  }

  public void addWriteObserver(WriteObserver observer) {
    writeObservers.add(observer);
  }

  public Map<String, Entry> createBackup() {
    return Map.copyOf(entries);
  }

  /** Loses every write since {@code backup} was created, which breaks the store's contract. */
  public void restoreBackup(Map<String, Entry> backup) {
    entries.clear();
    entries.putAll(backup);
  }

  public void removeWriteObservers() {
    writeObservers.clear();
  }

  @Override
  public Optional<Entry> readEntry(String key) throws IOException {
    return service.callServer("read", key, () -> Optional.ofNullable(entries.get(key)));
  }

  @Override
  public boolean compareAndSet(String key, long expectedVersion, byte[] value) throws IOException {
    SimulatedProcess writer = loop.getCurrentProcess();
    byte[] copy = value.clone();
    return service.callServer(
        "write",
        key,
        () -> {
          Entry current = entries.get(key);
          if (expectedVersion != (current == null ? ABSENT : current.version())) {
            loop.getTrace().countEvent("metadata version conflict", key);
            return false;
          }
          if (loop.getTrace().isPrinted()) {
            loop.getTrace().logEvent("%s = %s", key, Trace.describeBytes(copy));
          }
          entries.put(key, new Entry(copy, expectedVersion + 1, writer.getEpochMillis()));
          writeObservers.forEach(observer -> observer.observeWrite(writer, key, copy));
          return true;
        });
  }

  @Override
  public List<String> listChildren(String parentKey) throws IOException {
    String prefix = parentKey + "/";
    return service.callServer(
        "list",
        parentKey,
        () ->
            entries.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
                .map(key -> key.substring(prefix.length()).split("/", 2)[0])
                .distinct()
                .sorted()
                .toList());
  }
}
