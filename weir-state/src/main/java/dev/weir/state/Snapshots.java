package dev.weir.state;

import dev.weir.state.snapshot.RunSet;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.snapshot.StateDescriptor;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.store.EntryScanner;
import dev.weir.state.table.Run;
import dev.weir.state.table.TableReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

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
    Map<String, Long> entryCounts = new HashMap<>();
    Map<String, Long> valueBytes = new HashMap<>();
    new EntryScanner(
            TableReader.createUncachedReader(objects),
            root,
            entry -> {
              String name = Objects.requireNonNullElse(entry.stateName(), StateSummary.TIMERS_NAME);
              entryCounts.merge(name, 1L, Long::sum);
              if (entry.time() == null)
                valueBytes.merge(
                    name, countBytes(entry.mapKey()) + countBytes(entry.value()), Long::sum);
            })
        .scanEntries();
    double keyTreeBytes =
        Math.max(1, valueBytes.values().stream().mapToLong(Long::longValue).sum());

    List<StateSummary> summaries = new ArrayList<>();
    for (StateDescriptor state : root.states()) {
      boolean isTimeMap = state.kind() == StateDescriptor.Kind.TIME_MAP;
      List<Run> runs = runSet.getRuns(isTimeMap ? state.getId() : Run.KEY_TREE);
      double share =
          isTimeMap ? 1 : (double) valueBytes.getOrDefault(state.name(), 0L) / keyTreeBytes;
      summaries.add(
          summarizeState(state.name(), runs, share, entryCounts.getOrDefault(state.name(), 0L)));
    }
    List<Run> timerRuns = runSet.getRuns(Run.TIMER_TREE);
    if (!timerRuns.isEmpty()) {
      long timerCount = entryCounts.getOrDefault(StateSummary.TIMERS_NAME, 0L);
      summaries.add(summarizeState(StateSummary.TIMERS_NAME, timerRuns, 1, timerCount));
    }
    return summaries;
  }

  /** Passes all current entries of a snapshot, and checks every checksum on the way. */
  public static void scanEntries(
      ObjectStore objects, StateHandle handle, StateEntry.Consumer consumer) throws IOException {
    if (handle.rootObject() == null) return;
    SnapshotRoot root = SnapshotRoot.loadRoot(objects, handle);
    new EntryScanner(TableReader.createUncachedReader(objects), root, consumer).scanEntries();
  }

  private static long countBytes(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
  }

  private static StateSummary summarizeState(
      String name, List<Run> runs, double share, long entryCount) {
    long byteCount = Math.round((double) RunSet.estimateOwnBytes(runs) * share);
    return new StateSummary(name, byteCount, entryCount, RunSet.listTables(runs).size());
  }
}
