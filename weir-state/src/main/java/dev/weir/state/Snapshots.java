package dev.weir.state;

import dev.weir.state.snapshot.RunSet;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.snapshot.StateDescriptor;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.store.EntryCounter;
import dev.weir.state.table.Run;
import dev.weir.state.table.TableReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** Reads stored snapshots without opening a store. */
public final class Snapshots {
  private Snapshots() {}

  /**
   * Returns all names that a snapshot references or has reserved, relative to {@code objects}. A
   * reserved name may not exist, a restore never reads it, and it also covers its later tries; see
   * {@link dev.weir.state.storage.UploadNames#containsAnyTry}.
   */
  public static SortedSet<String> listReferencedObjects(ObjectStore objects, StateHandle handle)
      throws IOException {
    String rootName = handle.rootObject();
    return rootName == null
        ? new TreeSet<>()
        : new TreeSet<>(SnapshotRoot.loadRoot(objects, handle).listReferencedObjects(rootName));
  }

  /**
   * Reads all of a snapshot's entries, checks every checksum on the way, and summarizes each state.
   * Timers, if any are stored, are listed as {@link StateSummary#TIMERS_NAME}.
   */
  public static List<StateSummary> verifySnapshot(ObjectStore objects, StateHandle handle)
      throws IOException {
    if (handle.rootObject() == null) return List.of();
    SnapshotRoot root = SnapshotRoot.loadRoot(objects, handle);
    RunSet runSet = new RunSet(0, root.runs());
    EntryCounter counter = new EntryCounter(TableReader.createUncachedReader(objects));
    counter.countKeyTree(
        runSet.getRuns(Run.KEY_TREE),
        root.states().stream()
            .filter(state -> state.kind() == StateDescriptor.Kind.MAP)
            .map(StateDescriptor::getId)
            .toList());
    long keyTreeBytes =
        root.states().stream().mapToLong(state -> counter.getEntryBytes(state.getId())).sum();
    List<StateSummary> summaries = new ArrayList<>();
    for (StateDescriptor state : root.states()) {
      int id = state.getId();
      boolean isTimeMap = state.kind() == StateDescriptor.Kind.TIME_MAP;
      List<Run> runs = runSet.getRuns(isTimeMap ? id : Run.KEY_TREE);
      if (isTimeMap) counter.countTimeTree(id, runs, state.expiredTime());
      double share =
          isTimeMap ? 1 : counter.getEntryBytes(id) / Math.max(1.0, (double) keyTreeBytes);
      summaries.add(summarizeState(state.name(), runs, share, counter.getEntryCount(id)));
    }
    List<Run> timerRuns = runSet.getRuns(Run.TIMER_TREE);
    if (!timerRuns.isEmpty()) {
      counter.countTimeTree(Run.TIMER_TREE, timerRuns, StateDescriptor.NOT_EXPIRED);
      long timerCount = counter.getEntryCount(Run.TIMER_TREE);
      summaries.add(summarizeState(StateSummary.TIMERS_NAME, timerRuns, 1, timerCount));
    }
    return summaries;
  }

  private static StateSummary summarizeState(
      String name, List<Run> runs, double share, long entryCount) {
    long byteCount = Math.round((double) RunSet.estimateOwnBytes(runs) * share);
    return new StateSummary(name, byteCount, entryCount, RunSet.listTables(runs).size());
  }
}
