package dev.weir.state.snapshot;

import dev.weir.state.StateHandle;
import dev.weir.state.StoreSpec;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The roots that this worker wrote or restored for the latest checkpoints of each job. A task that
 * rolls back therefore sends no request for its root, and keeps the cached indexes and blocks of
 * its tables. Thread-safe. A root is immutable and its location is never reused, so no entry can be
 * stale.
 */
public final class RootCache {
  /** Covers the saved checkpoint and those in flight. An older root is read from the store. */
  private static final int CHECKPOINT_COUNT = 4;

  private record Location(@Nullable String objectName, int offset) {
    Location(StateHandle handle) {
      this(handle.rootObject(), handle.rootOffset());
    }
  }

  private record Entry(long checkpoint, SnapshotRoot root) {}

  private final Map<String, Map<Location, Entry>> entriesByJob = new HashMap<>();
  private final Map<String, Long> latestCheckpointsByJob = new HashMap<>();

  /** Returns the result of {@link SnapshotRoot#loadRoot}, from memory if possible. */
  public SnapshotRoot loadRoot(StoreSpec spec, StateHandle handle) throws IOException {
    SnapshotRoot root = findRoot(spec.jobId(), handle);
    if (root == null) root = SnapshotRoot.loadRoot(spec.objects(), handle);
    putRoot(spec.jobId(), spec.firstCheckpoint(), handle, root);
    return root;
  }

  /** Adds the root of a new snapshot, with all of its runs, and evicts older checkpoints. */
  synchronized void addRoot(String jobId, long checkpoint, StateHandle handle, SnapshotRoot root) {
    Map<Location, Entry> entries = putRoot(jobId, checkpoint, handle, root);
    // Once for each checkpoint, and not for each of its tasks.
    if (!Objects.equals(latestCheckpointsByJob.put(jobId, checkpoint), checkpoint))
      entries.values().removeIf(entry -> entry.checkpoint() <= checkpoint - CHECKPOINT_COUNT);
  }

  /** Removes the roots of a job, and returns them. */
  public synchronized List<SnapshotRoot> removeRoots(String jobId) {
    latestCheckpointsByJob.remove(jobId);
    Map<Location, Entry> entries = entriesByJob.remove(jobId);
    return entries == null ? List.of() : entries.values().stream().map(Entry::root).toList();
  }

  /** Returns null instead of reading the snapshot store. */
  public synchronized @Nullable SnapshotRoot findRoot(String jobId, StateHandle handle) {
    Entry entry = entriesByJob.getOrDefault(jobId, Map.of()).get(new Location(handle));
    return entry == null ? null : entry.root();
  }

  /** Returns the entries of the job. */
  private synchronized Map<Location, Entry> putRoot(
      String jobId, long checkpoint, StateHandle handle, SnapshotRoot root) {
    Map<Location, Entry> entries = entriesByJob.computeIfAbsent(jobId, _ -> new HashMap<>());
    entries.put(new Location(handle), new Entry(checkpoint, root));
    return entries;
  }
}
