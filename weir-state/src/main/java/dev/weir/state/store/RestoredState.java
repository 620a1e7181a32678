package dev.weir.state.store;

import dev.weir.state.KeyGroupRange;
import dev.weir.state.StateHandle;
import dev.weir.state.StoreSpec;
import dev.weir.state.snapshot.SharedResources;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.snapshot.StateDescriptor;
import dev.weir.state.table.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * The part of the saved snapshots that belongs to one task's key groups.
 *
 * @param rowCount an estimate of the key tree's rows
 * @param rowBytes an estimate of their size in memory, without the index
 */
record RestoredState(List<StateDescriptor> states, List<Run> runs, long rowCount, long rowBytes) {
  private static final int ROW_OVERHEAD_BYTES = 24;

  /** The index's size for each row when it is a third full. */
  private static final int INDEX_BYTES_PER_ROW = 24;

  /** A timer's row is this header and its entry key, which contains the record's key. */
  private static final int TIMER_HEADER_BYTES = 16;

  /** Returns the size of the key tree in memory, with its index. */
  long estimateKeyBytes() {
    return rowBytes + rowCount * INDEX_BYTES_PER_ROW;
  }

  long estimateTimerCount() {
    return sumTimerRuns(Run::getEntryCount);
  }

  private long estimateTimerRowBytes() {
    return sumTimerRuns(Run::getEntryBytes) + estimateTimerCount() * TIMER_HEADER_BYTES;
  }

  long estimateTimerBytes() {
    return estimateTimerRowBytes() + estimateTimerCount() * INDEX_BYTES_PER_ROW;
  }

  private long sumTimerRuns(ToLongFunction<Run> total) {
    return runs.stream()
        .filter(run -> run.getTreeId() == Run.TIMER_TREE)
        .mapToLong(run -> run.estimateOwnShare(total.applyAsLong(run)))
        .sum();
  }

  static RestoredState loadRoots(StoreSpec spec, SharedResources resources) throws IOException {
    List<StateHandle> handles =
        spec.restoredHandles().stream()
            .filter(h -> h.rootObject() != null && h.keyGroups().overlapsRange(spec.keyGroups()))
            .sorted(Comparator.comparingInt(handle -> handle.keyGroups().start()))
            .toList();
    List<ReadAhead.SizedRead<SnapshotRoot>> reads = new ArrayList<>();
    for (StateHandle handle : handles) {
      reads.add(
          new ReadAhead.SizedRead<>(
              handle.rootLength(), () -> resources.rootCache().loadRoot(spec, handle)));
    }
    ReadAhead<SnapshotRoot> roots =
        new ReadAhead<>(reads, Long.MAX_VALUE, resources.restoreExecutor());
    List<StateDescriptor> states = new ArrayList<>();
    Map<String, List<Run>> runsByObject = new LinkedHashMap<>();
    long rowCount = 0;
    long rowBytes = 0;
    for (StateHandle handle : handles) {
      SnapshotRoot root = roots.takeResult();
      states.addAll(root.states());
      int sharedGroupCount = handle.keyGroups().intersectRange(spec.keyGroups()).getGroupCount();
      rowCount += root.rowCount() * sharedGroupCount / handle.keyGroups().getGroupCount();
      rowBytes += root.rowBytes() * sharedGroupCount / handle.keyGroups().getGroupCount();
      for (Run savedRun : root.runs()) {
        if (!savedRun.getKeyGroups().overlapsRange(spec.keyGroups())) continue;
        Run run = savedRun.withKeyGroups(savedRun.getKeyGroups().intersectRange(spec.keyGroups()));
        String objectName = run.getTables().getFirst().getName();
        addRun(runsByObject.computeIfAbsent(objectName, _ -> new ArrayList<>()), run);
        if (run.getTreeId() == Run.KEY_TREE && root.rowCount() == 0) {
          long entryCount = run.estimateOwnShare(run.getEntryCount());
          rowCount += entryCount;
          rowBytes += run.estimateOwnShare(run.getEntryBytes()) + entryCount * ROW_OVERHEAD_BYTES;
        }
      }
    }
    List<Run> runs = runsByObject.values().stream().flatMap(List::stream).toList();
    return new RestoredState(states, runs, rowCount, rowBytes);
  }

  /** Adds a part of a run, and joins it with the adjacent part that another task held. */
  private static void addRun(List<Run> parts, Run run) {
    if (!parts.isEmpty()
        && parts.getLast().getKeyGroups().end() == run.getKeyGroups().start()
        && parts.getLast().getStartTime() == run.getStartTime()) {
      int start = parts.removeLast().getKeyGroups().start();
      parts.add(run.withKeyGroups(new KeyGroupRange(start, run.getKeyGroups().end())));
    } else {
      parts.add(run);
    }
  }
}
