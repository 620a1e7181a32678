package dev.weir.state.read;

import dev.weir.state.StateHandle;
import dev.weir.state.snapshot.RunSet;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.snapshot.StateDescriptor;
import dev.weir.state.table.Run;
import dev.weir.state.table.Table;
import dev.weir.state.table.TableReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One task's snapshot, for {@link KeyReader}s. It shares the root, the table indexes and the local
 * copies with the store that wrote it, if that is on this worker. Thread-safe.
 *
 * <p>Invariant: nothing keeps its objects from garbage collection, so a read of a missing one is an
 * {@link IOException} for that read only, and is never reported as a loss of the job's state.
 */
public final class SnapshotView {
  /** {@code isShared} tells whether a store uses the same {@link Table} instances. */
  record Content(RunSet runs, Map<Integer, Long> expiredTimesById, boolean isShared) {
    long getExpiredTime(int stateId) {
      return expiredTimesById.getOrDefault(stateId, StateDescriptor.NOT_EXPIRED);
    }

    /** Dense runs are most of a history's tables, and are rarely replaced. */
    private List<Table> listPinnedTables() {
      return RunSet.listTables(
          runs.getAllRuns().stream()
              .filter(run -> !run.isDense() && run.getTreeId() != Run.TIMER_TREE)
              .toList());
    }
  }

  private final SnapshotViews job;
  private final StateHandle handle;
  private volatile @Nullable Content content;
  private boolean isClosed;

  SnapshotView(SnapshotViews job, StateHandle handle) {
    this.job = job;
    this.handle = handle;
    if (handle.rootObject() == null)
      content = new Content(new RunSet(0, List.of()), Map.of(), true);
  }

  public StateHandle getHandle() {
    return handle;
  }

  /** Returns whether {@code other} locates the same snapshot. */
  public boolean hasRootOf(StateHandle other) {
    return Objects.equals(handle.rootObject(), other.rootObject())
        && handle.rootOffset() == other.rootOffset()
        && handle.keyGroups().equals(other.keyGroups());
  }

  TableReader getReader() {
    return job.reader;
  }

  Executor getPrefetchExecutor() {
    return job.prefetchExecutor;
  }

  /** Returns null if the root is only in the snapshot store. */
  @Nullable Content findContent() {
    Content loaded = content;
    if (loaded != null) return loaded;
    SnapshotRoot root = job.resources.rootCache().findRoot(job.jobId, handle);
    return root == null ? null : installRoot(root, /* isShared= */ true);
  }

  /** Reads the root from the snapshot store. */
  Content loadContent() throws IOException {
    return installRoot(SnapshotRoot.loadRoot(job.objects, handle), /* isShared= */ false);
  }

  private synchronized Content installRoot(SnapshotRoot root, boolean isShared) {
    Content loaded = content;
    if (loaded != null) return loaded;
    Map<Integer, Long> expiredTimes = new HashMap<>();
    root.states().forEach(state -> expiredTimes.put(state.getId(), state.expiredTime()));
    loaded = new Content(new RunSet(0, root.runs()), expiredTimes, isShared);
    if (!isClosed) loaded.listPinnedTables().forEach(table -> job.files.pinName(table.getName()));
    content = loaded;
    return loaded;
  }

  /**
   * Releases the local copies and the indexes that {@code successor}, a later snapshot of the same
   * task, does not use. Reads may continue. Does no I/O.
   */
  public void closeView(@Nullable SnapshotView successor) {
    Content loaded;
    synchronized (this) {
      loaded = isClosed ? null : content;
      isClosed = true;
    }
    if (loaded == null) return;
    Content next = successor == null ? null : successor.findContent();
    loaded.listPinnedTables().forEach(table -> job.files.unpinName(table.getName()));
    if (next == null && loaded.isShared()) return;
    Set<Table> unusedTables = new HashSet<>(RunSet.listTables(loaded.runs().getAllRuns()));
    if (next != null) RunSet.listTables(next.runs().getAllRuns()).forEach(unusedTables::remove);
    unusedTables.forEach(job.resources.tableCache()::removeIndex);
  }
}
