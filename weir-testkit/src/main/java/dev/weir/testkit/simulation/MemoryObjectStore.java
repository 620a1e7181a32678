package dev.weir.testkit.simulation;

import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The content of the simulated snapshot store. Calls take no time and never fail at random. */
public final class MemoryObjectStore implements ObjectStore {
  private final SortedMap<String, byte[]> objects = new TreeMap<>();
  private final Set<String> writtenNames = new HashSet<>();
  private final Set<String> requestedDeletions = new HashSet<>();
  private Consumer<String> deletionObserver = _ -> {};
  private final Map<String, Integer> requestCounts = new TreeMap<>();

  /** The number of each object's last write, which serves as the store's clock. */
  private final Map<String, Long> writeNumbers = new HashMap<>();

  private long writeCount;
  private Consumer<String> writeObserver = _ -> {};
  private BiConsumer<String, Long> rangeReadObserver = (_, _) -> {};
  private long rangeReadCount;
  private long quotaBytes = Long.MAX_VALUE;
  private boolean refusesDeletions;
  private boolean returnsEmptyListings;

  /** Adds one who is told the name of each object that a deletion removes. */
  public void addDeletionObserver(Consumer<String> observer) {
    deletionObserver = deletionObserver.andThen(observer);
  }

  /** Sets who is told the name of each object after its write. */
  public void setWriteObserver(Consumer<String> observer) {
    writeObserver = observer;
  }

  /** Sets who is told the name and the offset of each range read. */
  public void setRangeReadObserver(BiConsumer<String, Long> observer) {
    rangeReadObserver = observer;
  }

  /** While this is set, each deletion by a simulated process fails. Other requests succeed. */
  public void setRefusesDeletions(boolean refusesDeletions) {
    this.refusesDeletions = refusesDeletions;
  }

  boolean refusesDeletions() {
    return refusesDeletions;
  }

  /** A write by a simulated process fails if the store would then exceed {@code quotaBytes}. */
  public void setQuota(long quotaBytes) {
    this.quotaBytes = quotaBytes;
  }

  public long countStoredBytes() {
    return objects.values().stream().mapToLong(content -> content.length).sum();
  }

  void checkQuota(int byteCount) throws IOException {
    if (quotaBytes < Long.MAX_VALUE && countStoredBytes() + byteCount > quotaBytes)
      throw new IOException("Simulated lack of space");
  }

  /** While this is set, each listing is empty. The objects stay readable. */
  public void setReturnsEmptyListings(boolean returnsEmptyListings) {
    this.returnsEmptyListings = returnsEmptyListings;
  }

  MemoryObjectStore createCopy() {
    MemoryObjectStore copy = new MemoryObjectStore();
    objects.forEach((name, bytes) -> copy.putObject(name, bytes, 0, bytes.length));
    return copy;
  }

  public long getRangeReadCount() {
    return rangeReadCount;
  }

  /** Returns the requests of simulated processes since the previous call, by method. */
  public Map<String, Integer> takeRequestCounts() {
    Map<String, Integer> counts = new TreeMap<>(requestCounts);
    requestCounts.clear();
    return counts;
  }

  void countRequest(String method) {
    requestCounts.merge(method, 1, Integer::sum);
  }

  public boolean containsObject(String name) {
    return objects.containsKey(name);
  }

  /** Damages an object by inverting its bits. A second call repairs it. */
  public void invertContent(String name) {
    invertRange(name, 0, Objects.requireNonNull(objects.get(name)).length);
  }

  public void replaceContent(String name, byte[] content) {
    objects.replace(name, content.clone());
    writeNumbers.put(name, ++writeCount);
  }

  public void invertRange(String name, int offset, int length) {
    invertRangeSilently(name, offset, length);
    writeNumbers.put(name, ++writeCount);
  }

  /** Damages an object as a faulty disk does, which leaves its modification time unchanged. */
  public void invertRangeSilently(String name, int offset, int length) {
    byte[] content = Objects.requireNonNull(objects.get(name));
    for (int index = offset; index < offset + length; index++) content[index] ^= (byte) -1;
  }

  @Override
  public void putObject(String name, byte[] bytes, int offset, int length) {
    // A replicated store may lose the second write of a name, although it confirms it.
    if (!writtenNames.add(name))
      throw new AssertionError("The name " + name + " was written twice");
    objects.put(name, Arrays.copyOfRange(bytes, offset, offset + length));
    writeNumbers.put(name, ++writeCount);
    writeObserver.accept(name);
  }

  @Override
  public byte[] getObject(String name) throws IOException {
    return findContent(name).clone();
  }

  @Override
  public byte[] getRange(String name, long offset, int length) throws IOException {
    rangeReadCount++;
    rangeReadObserver.accept(name, offset);
    byte[] content = findContent(name);
    if (offset + length > content.length) {
      throw new CorruptObjectException(name, "it ends before byte " + (offset + length));
    }
    return Arrays.copyOfRange(content, (int) offset, (int) offset + length);
  }

  private byte[] findContent(String name) throws ObjectNotFoundException {
    byte[] content = objects.get(name);
    if (content == null) throw new ObjectNotFoundException(name);
    return content;
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix) {
    if (returnsEmptyListings) return List.of();
    return objects.subMap(prefix, prefix + Character.MAX_VALUE).entrySet().stream()
        .map(
            entry ->
                new ObjectInfo(
                    entry.getKey(),
                    entry.getValue().length,
                    writeNumbers.getOrDefault(entry.getKey(), 0L)))
        .toList();
  }

  /** Records that a deletion was sent, which may take effect at any later time. */
  void recordDeletionRequest(Collection<String> names) {
    requestedDeletions.addAll(names);
  }

  public boolean isDeletionRequested(String name) {
    return requestedDeletions.contains(name);
  }

  @Override
  public void deleteObjects(Collection<String> names) {
    for (String name : names) {
      if (objects.remove(name) != null) deletionObserver.accept(name);
    }
  }
}
