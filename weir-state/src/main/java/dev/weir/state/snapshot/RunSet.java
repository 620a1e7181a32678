package dev.weir.state.snapshot;

import dev.weir.state.table.Run;
import dev.weir.state.table.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The runs of a store as of one uploaded snapshot. Immutable. */
public final class RunSet {
  private final int sequence;
  private final List<Run> allRuns;
  private final SortedMap<Integer, List<Run>> runsByTree = new TreeMap<>();

  public RunSet(int sequence, List<Run> runs) {
    this.sequence = sequence;
    allRuns =
        runs.stream().sorted(Comparator.comparingInt(Run::getMaxSequence).reversed()).toList();
    for (Run run : allRuns) {
      runsByTree.computeIfAbsent(run.getTreeId(), _ -> new ArrayList<>()).add(run);
    }
  }

  /** Returns the sequence number up to which all changes are in the runs. */
  public int getSequence() {
    return sequence;
  }

  /** Returns all runs, newest first. */
  public List<Run> getAllRuns() {
    return allRuns;
  }

  /** Returns the runs of one tree, newest first. */
  public List<Run> getRuns(int treeId) {
    return runsByTree.getOrDefault(treeId, List.of());
  }

  /** Returns the earliest time in a time map's {@code runs}, or {@link Long#MAX_VALUE}. */
  public static long computeMinTime(List<Run> runs) {
    long minTime = Long.MAX_VALUE;
    for (Run run : runs) minTime = Math.min(minTime, run.getMinTime());
    return minTime;
  }

  public Iterable<Integer> getTreeIds() {
    return runsByTree.keySet();
  }

  public static List<Table> listTables(List<Run> runs) {
    List<Table> tables = new ArrayList<>(runs.size());
    for (Run run : runs) tables.addAll(run.getTables());
    return tables;
  }

  /** Estimates the stored bytes that belong to the key groups of {@code runs}. */
  public static long estimateOwnBytes(List<Run> runs) {
    return runs.stream().mapToLong(run -> run.estimateOwnShare(run.getObjectBytes())).sum();
  }
}
