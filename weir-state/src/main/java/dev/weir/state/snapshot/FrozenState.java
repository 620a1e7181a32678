package dev.weir.state.snapshot;

import dev.weir.state.table.Run;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A store at a barrier or a spill, relative to its previous snapshot.
 *
 * @param isSpill whether a later snapshot replaces this one within the same checkpoint
 * @param timerStartTime no timer is earlier, so the earlier ones of all runs need no tombstones
 * @param isResident whether all rows of the key tree are in memory
 * @param rowCount see {@link SnapshotRoot}
 * @param rowBytes see {@link SnapshotRoot}
 * @param heldExpiredTimes by tree, the earlier times up to which the upload may drop entries, if it
 *     precedes due callbacks that still read them
 * @param erasedKey the erasure that a barrier applies or prepares, if any
 */
public record FrozenState(
    long checkpoint,
    boolean isSpill,
    int sequence,
    List<FrozenTree> trees,
    List<StateDescriptor> states,
    long timerStartTime,
    boolean isResident,
    long rowCount,
    long rowBytes,
    Map<Integer, Long> heldExpiredTimes,
    @Nullable ErasedKey erasedKey) {
  long getExpiredTime(int treeId) {
    Long heldTime = heldExpiredTimes.get(treeId);
    if (heldTime != null) return heldTime;
    for (StateDescriptor state : states) {
      if (state.getId() == treeId) return state.expiredTime();
    }
    return StateDescriptor.NOT_EXPIRED;
  }

  Run expireTimers(Run run) {
    return run.getTreeId() == Run.TIMER_TREE ? run.expireEntries(timerStartTime) : run;
  }

  /** Returns whether retirement or retention has made {@code run} unnecessary. */
  boolean isObsolete(Run run) {
    for (FrozenTree tree : trees) {
      if (tree.treeId() == run.getTreeId() && run.getMaxSequence() <= tree.retiredSequence()) {
        return true;
      }
    }
    if (run.getTreeId() == Run.TIMER_TREE) return run.getMaxTime() < timerStartTime;
    return StateDescriptor.isExpired(run.getMaxTime(), getExpiredTime(run.getTreeId()));
  }
}
