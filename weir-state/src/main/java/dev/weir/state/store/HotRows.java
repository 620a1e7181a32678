package dev.weir.state.store;

import dev.weir.state.DetachedRows;
import dev.weir.state.KeyGroupRange;
import dev.weir.state.StoreSpec;
import dev.weir.state.memory.MemoryBudget;
import dev.weir.state.memory.RowTable;
import dev.weir.state.snapshot.DroppedStates;
import dev.weir.state.snapshot.SharedResources;
import dev.weir.state.table.Run;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The tables of a store's key tree and timers, which can pass from one store to the next.
 *
 * <p>Invariant: while no store has them, the tables hold exactly the entries of their runs.
 */
record HotRows(
    MemoryBudget.Account account,
    RowTable keyTable,
    List<Run> keyRuns,
    RowTable timerTable,
    BulkTimers bulkTimers,
    List<Run> timerRuns)
    implements DetachedRows {

  static HotRows createEmpty(StoreSpec spec, SharedResources resources) {
    MemoryBudget.Account account =
        resources.memoryBudget().openAccount(spec.jobId(), spec.namer().epoch());
    return new HotRows(
        account,
        new RowTable(account),
        List.of(),
        new RowTable(account),
        new BulkTimers(account),
        List.of());
  }

  /**
   * Returns these rows without each table that the newer runs of a later snapshot cannot bring up
   * to date. The result names, as its runs, those of {@code later} that are loaded already.
   */
  HotRows advanceTo(StoreSpec spec, RestoredState later) {
    account.reopenAccount(spec.namer().epoch());
    List<Run> laterRuns = later.runs();
    boolean keepsKeyTable =
        !new DroppedStates(later.states(), spec.schemas().droppedNames()).isInKeyTree();
    Optional<List<Run>> loadedKeyRuns =
        findLoadedKeyRuns(selectTree(laterRuns, Run.KEY_TREE)).filter(_ -> keepsKeyTable);
    Optional<List<Run>> loadedTimerRuns =
        findLoadedTimerRuns(selectTree(laterRuns, Run.TIMER_TREE));
    if (loadedTimerRuns.isEmpty()) bulkTimers.closeTimers();
    return new HotRows(
        account,
        loadedKeyRuns.isPresent() ? keyTable : replaceTable(keyTable),
        loadedKeyRuns.orElse(List.of()),
        loadedTimerRuns.isPresent() ? timerTable : replaceTable(timerTable),
        bulkTimers,
        loadedTimerRuns.orElse(List.of()));
  }

  private RowTable replaceTable(RowTable table) {
    table.closeTable();
    return new RowTable(account);
  }

  private static List<Run> selectTree(List<Run> runs, int treeId) {
    return runs.stream().filter(run -> run.getTreeId() == treeId).toList();
  }

  /**
   * A tombstone is dropped only together with all older runs, or in a merge with them. So the newer
   * runs have all later changes if each key group still has its newest loaded run. Its sequence
   * number is no proof, because a merged run has those of its remaining entries.
   */
  private Optional<List<Run>> findLoadedKeyRuns(List<Run> laterRuns) {
    int[] groups =
        IntStream.concat(streamStartGroups(keyRuns), streamStartGroups(laterRuns))
            .distinct()
            .toArray();
    List<Run> loadedRuns = new ArrayList<>();
    List<Run> newRuns = new ArrayList<>();
    for (int group : groups) {
      Optional<Run> newest =
          keyRuns.stream()
              .filter(run -> run.getKeyGroups().containsGroup(group))
              .max(Comparator.comparingInt(Run::getMaxSequence));
      if (newest.isPresent()
          && laterRuns.stream().noneMatch(run -> hasSameEntries(run, newest.get())))
        return Optional.empty();
      int loadedSequence = newest.map(Run::getMaxSequence).orElse(-1);
      for (Run run : laterRuns) {
        if (!run.getKeyGroups().containsGroup(group)) continue;
        (run.getMaxSequence() > loadedSequence ? newRuns : loadedRuns).add(run);
      }
    }
    return loadedRuns.stream().anyMatch(newRuns::contains)
        ? Optional.empty()
        : Optional.of(loadedRuns.stream().distinct().toList());
  }

  /** Returns the key groups at which the set of runs that cover a key group changes. */
  private static IntStream streamStartGroups(List<Run> runs) {
    return runs.stream()
        .map(Run::getKeyGroups)
        .flatMapToInt((KeyGroupRange range) -> IntStream.of(range.start(), range.end()));
  }

  /** Timers that have fired leave no tombstones, so each loaded run must be there unchanged. */
  private Optional<List<Run>> findLoadedTimerRuns(List<Run> laterRuns) {
    List<Run> loadedRuns =
        laterRuns.stream()
            .filter(later -> timerRuns.stream().anyMatch(run -> hasSameEntries(run, later)))
            .toList();
    return loadedRuns.size() == timerRuns.size() ? Optional.of(loadedRuns) : Optional.empty();
  }

  private static boolean hasSameEntries(Run first, Run second) {
    return first.getStartTime() == second.getStartTime()
        && first.getKeyGroups().equals(second.getKeyGroups())
        && first.getTables().getFirst().getName().equals(second.getTables().getFirst().getName());
  }

  @Override
  public void close() {
    keyTable.closeTable();
    timerTable.closeTable();
    bulkTimers.closeTimers();
    account.closeAccount();
    account.trimAllocator();
  }
}
