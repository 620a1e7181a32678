package dev.weir.state.snapshot;

import dev.weir.state.KeyGroupRange;
import dev.weir.state.KeyGroups;
import dev.weir.state.table.Run;
import dev.weir.state.table.TableSizes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Chooses the runs of one tree to merge. All lists are newest first; empty means no merge. */
final class CompactionPolicy {
  static final int MIN_MERGED_RUN_COUNT = 4;

  /** Only a restore reads the runs of a tree that is all in memory, so it may have more. */
  private static final int MIN_RESIDENT_RUN_COUNT = 8;

  /**
   * The same while few entries are obsolete. If the rows change within fewer snapshots than this,
   * retirement drops every run, and nothing is merged (journal/short-checkpoints.md).
   */
  private static final int MIN_CURRENT_RUN_COUNT = 40;

  /**
   * After a lower parallelism a task has the runs of many. Those of timers and time maps overlap in
   * key order, so a merge has buffers for all of its inputs at once.
   */
  private static final int MAX_OVERLAPPING_RUN_COUNT = 256;

  /**
   * If all rows change in each round, in any order, a tree has two entries for each row until
   * retirement drops the earlier round. A merge then leaves a run that makes the next round merge
   * too.
   */
  private static final double MAX_CURRENT_ENTRIES_PER_ROW = 2.75;

  /** The restore of a smaller tree costs the store far more in requests than in bytes. */
  private static final int MAX_SMALL_TREE_BYTES = 1 << 20;

  /** Writing this much again costs the store less than one request. */
  private static final int MAX_SMALL_MERGE_BYTES = 96 << 10;

  /** With this many tasks, all of their restores together need only a few hundred requests. */
  private static final int MAX_PARALLELISM_WITHOUT_SMALL_MERGES = 16;

  private static final int MAX_RUN_COUNT = 16;
  private static final int PACKED_RUN_COUNT = 16;
  private static final int MAX_RUNS_PER_DENSE_TIME = 8;

  private CompactionPolicy() {}

  /** Returns the number of runs below which a tree is not merged. */
  static int computeMinRunCount(int treeId, List<Run> runs, FrozenState state) {
    if (treeId == Run.TIMER_TREE) return MIN_RESIDENT_RUN_COUNT;
    if (treeId != Run.KEY_TREE || !state.isResident()) return MIN_MERGED_RUN_COUNT;
    long entryCount =
        runs.stream().mapToLong(run -> run.estimateOwnShare(run.getEntryCount())).sum();
    return (double) entryCount < MAX_CURRENT_ENTRIES_PER_ROW * (double) state.rowCount()
        ? MIN_CURRENT_RUN_COUNT
        : MIN_RESIDENT_RUN_COUNT;
  }

  /**
   * Size-tiered merging: a run is rewritten once the newer ones have twice its size. So an entry is
   * written about log3(tree size / snapshot size) times, and the runs take at most three times the
   * space of the oldest. The result is always the newest runs, which keeps each key's entries in
   * the order of their runs.
   */
  static List<Run> selectTieredRuns(List<Run> runs, Set<Run> busyRuns, int minRunCount) {
    List<Run> candidates =
        runs.stream()
            .filter(run -> !run.isDense())
            .takeWhile(run -> !busyRuns.contains(run))
            .toList();
    if (candidates.size() < minRunCount) return List.of();
    int count = Math.max(0, candidates.size() - MAX_RUN_COUNT + MIN_MERGED_RUN_COUNT - 1);
    long newerBytes = 0;
    for (int i = 0; i < candidates.size(); i++) {
      Run run = candidates.get(i);
      long bytes = run.estimateOwnShare(run.getObjectBytes());
      if (newerBytes >= 2 * bytes) count = Math.max(count, i + 1);
      newerBytes += bytes;
    }
    if (candidates.getFirst().getTreeId() != Run.KEY_TREE)
      count = Math.min(count, MAX_OVERLAPPING_RUN_COUNT);
    return count < MIN_MERGED_RUN_COUNT ? List.of() : candidates.subList(0, count);
  }

  /**
   * Merges the newest runs of a small tree early, because a task that moves needs a request for
   * each run (journal/store-load.md). As in {@link #selectTieredRuns}, an older run joins only once
   * the newer ones have twice its size.
   */
  static List<Run> selectSmallRuns(List<Run> runs, Set<Run> busyRuns, KeyGroupRange keyGroups) {
    if (keyGroups.getGroupCount() * MAX_PARALLELISM_WITHOUT_SMALL_MERGES >= KeyGroups.COUNT
        || runs.stream().mapToLong(Run::getObjectBytes).sum() > MAX_SMALL_TREE_BYTES)
      return List.of();
    int count = 0;
    long newerBytes = 0;
    for (int index = 0; index < runs.size(); index++) {
      Run run = runs.get(index);
      if (run.isDense() || busyRuns.contains(run)) break;
      long bytes = run.getObjectBytes();
      if (newerBytes + bytes > MAX_SMALL_MERGE_BYTES) break;
      if (newerBytes >= 2 * bytes) count = index + 1;
      newerBytes += bytes;
    }
    return count < MIN_MERGED_RUN_COUNT ? List.of() : runs.subList(0, count);
  }

  /**
   * Packs 16 small dense runs of similar size into one, and merges the runs of a time that many
   * snapshots rewrote. Large dense runs are otherwise uploaded once and dropped by retention.
   */
  static List<Run> selectDenseRuns(List<Run> runs, Set<Run> busyRuns, TableSizes sizes) {
    List<Run> candidates =
        runs.stream().filter(run -> run.isDense() && !busyRuns.contains(run)).toList();
    if (candidates.size() < MAX_RUNS_PER_DENSE_TIME) return List.of();
    Run newest = candidates.getFirst();
    List<Run> overlappingRuns =
        candidates.stream()
            .filter(run -> run.getKeyGroups().containsGroup(newest.getKeyGroups().start()))
            .filter(run -> run.hasDenseTime(newest.getMinTime()))
            .toList();
    if (overlappingRuns.size() >= MAX_RUNS_PER_DENSE_TIME) return overlappingRuns;
    SortedMap<Integer, List<Run>> runsByTier = new TreeMap<>();
    for (Run run : candidates.reversed()) {
      int tier = 0;
      for (long bytes = run.getObjectBytes();
          bytes < sizes.getPackedRunBytes();
          bytes *= PACKED_RUN_COUNT) {
        tier++;
      }
      if (tier == 0) continue;
      List<Run> tierRuns = runsByTier.computeIfAbsent(tier, _ -> new ArrayList<>());
      tierRuns.addFirst(run);
      if (tierRuns.size() == PACKED_RUN_COUNT) return tierRuns;
    }
    return List.of();
  }
}
