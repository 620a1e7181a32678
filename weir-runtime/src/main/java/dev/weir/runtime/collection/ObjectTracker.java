package dev.weir.runtime.collection;

import dev.weir.runtime.platform.Scheduler;
import dev.weir.state.storage.ObjectCopy;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A job's objects as one process uses them. It records the writes and counts the requests. */
public final class ObjectTracker implements ObjectStore {
  /** An outage fails tries without end. The leader's next listing finds what further ones left. */
  static final int MAX_FAILED_NAME_COUNT = 10_000;

  private static final int MAX_UNCONFIRMED_NAME_COUNT = 1000;

  /** From the end of the attempt. No server completes a request much later than its timeout. */
  private static final List<Duration> TRY_DELETION_DELAYS =
      List.of(Duration.ofSeconds(10), Duration.ofSeconds(40), Duration.ofMinutes(3));

  private final ObjectStore store;

  /** The latest tries that failed or lost to a hedge. No checkpoint references them. */
  private final Deque<String> unconfirmedNames = new ArrayDeque<>();

  private final List<String> writtenNames = new ArrayList<>();
  private final Map<String, Long> requestCounts = new TreeMap<>();
  private final AtomicLong storedObjectCount = new AtomicLong();
  private Set<String> previousReferences = Set.of();
  private int failedNameCount;
  private volatile boolean hasEnded;

  /** The later tries that the store has confirmed since the previous {@link #takeChanges}. */
  private final List<String> newRetryNames = new ArrayList<>();

  /** The earlier ones that a running compaction step may have stored. */
  private final List<String> retryNames = new ArrayList<>();

  public ObjectTracker(ObjectStore store) {
    this.store = store;
  }

  /** Returns the changes since the previous call, given all names that are now referenced. */
  public synchronized ObjectChanges takeChanges(Set<String> snapshotNames) {
    Set<String> referencedNames = addConfirmedRetries(snapshotNames);
    ObjectChanges changes =
        new ObjectChanges(
            List.copyOf(writtenNames),
            subtractNames(referencedNames, previousReferences),
            subtractNames(previousReferences, referencedNames));
    writtenNames.clear();
    failedNameCount = 0;
    previousReferences = referencedNames;
    return changes;
  }

  /**
   * Returns {@code snapshotNames} with the confirmed try of each reserved name, so that the leader
   * knows each table by its stored name. A new name remains for one more call in any case, because
   * a spill may start a step before the previous checkpoint is acknowledged.
   */
  private Set<String> addConfirmedRetries(Set<String> snapshotNames) {
    Predicate<String> isReserved = name -> snapshotNames.contains(UploadNames.getFirstName(name));
    retryNames.removeIf(isReserved.negate());
    retryNames.addAll(newRetryNames);
    newRetryNames.clear();
    Set<String> names = new HashSet<>(snapshotNames);
    retryNames.stream().filter(isReserved).forEach(names::add);
    return names;
  }

  /**
   * Deletes the objects that {@link #takeChanges} has not reported, once it is no longer called. No
   * checkpoint can reference them, not even one of a copy of the job's record. Each write that ends
   * later deletes its own objects, because the job may be deleted by then. Blocks.
   */
  public void deleteUnreportedObjects() throws IOException {
    hasEnded = true;
    List<String> names = takeChanges(Set.of()).writtenNames();
    if (!names.isEmpty()) store.deleteObjects(names);
  }

  /**
   * Returns the calls since the previous call, by method. Each try of a write counts, and so does
   * each name of a deletion.
   */
  public synchronized Map<String, Long> takeRequestCounts() {
    Map<String, Long> counts = new TreeMap<>(requestCounts);
    requestCounts.replaceAll((_, _) -> 0L);
    return counts;
  }

  /** Returns the number of all writes that have succeeded. */
  public long getStoredObjectCount() {
    return storedObjectCount.get();
  }

  private static List<String> subtractNames(Set<String> names, Set<String> excludedNames) {
    return names.stream().filter(name -> !excludedNames.contains(name)).sorted().toList();
  }

  @Override
  public void putObject(String name, byte[] bytes, int offset, int length) throws IOException {
    String storedName = null;
    try {
      store.putObject(name, bytes, offset, length);
      storedName = name;
    } finally {
      recordTries(List.of(name), storedName);
      deleteLateObjects();
    }
  }

  /** Records the names when their tries have ended, so that no deletion precedes its write. */
  @Override
  public String uploadObject(Supplier<String> names, byte[] bytes, int length) throws IOException {
    List<String> triedNames = new ArrayList<>();
    String name = null;
    try {
      name =
          store.uploadObject(
              () -> {
                triedNames.add(names.get());
                return triedNames.getLast();
              },
              bytes,
              length);
      if (!name.equals(UploadNames.getFirstName(name))) recordConfirmedRetry(name);
      return name;
    } finally {
      recordTries(triedNames, name);
      deleteLateObjects();
    }
  }

  @Override
  public byte[] getObject(String name) throws IOException {
    countRequests("get", 1);
    return store.getObject(name);
  }

  @Override
  public byte[] getRange(String name, long offset, int length) throws IOException {
    countRequests("get", 1);
    return store.getRange(name, offset, length);
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix) throws IOException {
    countRequests("list", 1);
    return store.listObjects(prefix);
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix, List<String> splitNames) throws IOException {
    countRequests("list", 1);
    return store.listObjects(prefix, splitNames);
  }

  @Override
  public List<String> copyObjects(List<ObjectCopy> copies) throws IOException {
    List<String> names = store.copyObjects(copies);
    recordWrites(names);
    return names;
  }

  @Override
  public Optional<String> findOutage() {
    return store.findOutage();
  }

  @Override
  public void deleteObjects(Collection<String> names) throws IOException {
    countRequests("delete", names.size());
    store.deleteObjects(names);
  }

  /** The store may complete a try after its deletion, and after that of the job. */
  public void scheduleTryDeletions(Scheduler scheduler) {
    for (Duration delay : TRY_DELETION_DELAYS)
      scheduler.scheduleAction(
          delay, () -> scheduler.getBlockingExecutor().execute(this::deleteUnconfirmedTries));
  }

  void deleteUnconfirmedTries() {
    List<String> names;
    synchronized (this) {
      names = List.copyOf(unconfirmedNames);
    }
    try {
      if (!names.isEmpty()) store.deleteObjects(names);
    } catch (IOException | RuntimeException _) {
      // A sweep finds them, unless the job is deleted.
    }
  }

  private void deleteLateObjects() {
    try {
      if (hasEnded) deleteUnreportedObjects();
    } catch (IOException _) {
      // The caller gets the outcome of its write. A sweep finds the objects.
    }
  }

  private synchronized void recordConfirmedRetry(String name) {
    newRetryNames.add(name);
  }

  private synchronized void recordTries(List<String> names, @Nullable String storedName) {
    if (storedName != null) storedObjectCount.incrementAndGet();
    for (String name : names) {
      boolean isStored = name.equals(storedName);
      if (isStored || failedNameCount < MAX_FAILED_NAME_COUNT) recordWrites(List.of(name));
      else countRequests("put", 1);
      if (isStored) continue;
      failedNameCount = Math.min(failedNameCount + 1, MAX_FAILED_NAME_COUNT);
      if (name.startsWith(ObjectNames.DATA_PREFIX)) unconfirmedNames.addLast(name);
      if (unconfirmedNames.size() > MAX_UNCONFIRMED_NAME_COUNT) unconfirmedNames.removeFirst();
    }
  }

  private synchronized void recordWrites(List<String> names) {
    names.stream()
        .filter(name -> name.startsWith(ObjectNames.DATA_PREFIX))
        .forEach(writtenNames::add);
    countRequests("put", names.size());
  }

  private synchronized void countRequests(String method, long count) {
    requestCounts.merge(method, count, Long::sum);
  }
}
