package dev.weir.state.store;

import dev.weir.state.KeyGroupRange;
import dev.weir.state.StoreSpec;
import dev.weir.state.snapshot.SharedResources;
import dev.weir.state.table.DiskCache;
import dev.weir.state.table.Run;
import java.io.IOException;

/**
 * Restores a bounded sample of a snapshot and discards it, so that the JIT has compiled the restore
 * for the job's own rows before a recovery needs it (journal/rollback.md).
 */
public final class RestoreRehearsal {
  /** Several times the calls after which the JIT compiles a method. */
  private static final long MAX_ROW_COUNT = 50_000;

  /** The sample takes at most this fraction of the memory budget, so that it evicts no rows. */
  private static final int BUDGET_DIVISOR = 64;

  private RestoreRehearsal() {}

  /** Does nothing if one key group exceeds the bounds, or if a table has no local copy. */
  public static void loadSample(StoreSpec spec, SharedResources resources) throws IOException {
    RestoredState state = RestoredState.loadRoots(spec, resources);
    long rowCount = Math.max(state.rowCount(), state.estimateTimerCount());
    if (rowCount == 0 || !hasLocalCopies(spec, state, resources)) return;
    long maxBytes = resources.memoryBudget().getLimitBytes() / BUDGET_DIVISOR;
    double fraction =
        Math.min(
            (double) MAX_ROW_COUNT / (double) rowCount,
            (double) maxBytes / (double) (state.estimateKeyBytes() + state.estimateTimerBytes()));
    int groupCount = (int) (Math.min(1, fraction) * spec.keyGroups().getGroupCount());
    if (groupCount == 0) return;
    int startGroup = spec.keyGroups().start();
    // The sample's key groups may have far more than their share.
    TieredStore.loadAndDiscardRows(
        spec.withKeyGroups(new KeyGroupRange(startGroup, startGroup + groupCount)),
        resources,
        2 * maxBytes);
  }

  private static boolean hasLocalCopies(
      StoreSpec spec, RestoredState state, SharedResources resources) {
    DiskCache.JobFiles files = resources.diskCache().getJobFiles(spec.jobId());
    return state.runs().stream()
        .filter(run -> run.getTreeId() == Run.KEY_TREE || run.getTreeId() == Run.TIMER_TREE)
        .flatMap(run -> run.getTables().stream())
        .allMatch(table -> files.hasFile(table.getName()));
  }
}
