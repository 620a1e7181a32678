package dev.weir.state.snapshot;

import dev.weir.state.KeyGroupRange;
import dev.weir.state.KeyGroups;
import dev.weir.state.table.TableSizes;
import java.util.Arrays;

/**
 * The bytes that one store's compactions may upload after each checkpoint, so that all tasks of the
 * operator together upload at most 1.5 times what they changed (journal/state-uploads.md).
 *
 * <p>One store's share is often less than a table of useful size. The stores then take turns, in
 * the order of their key groups: each spends the shares of several checkpoints in one of them.
 */
final class CompactionBudget {
  private static final double MAX_UPLOAD_RATIO = 1.5;

  /** The rest is a margin for uneven tasks. */
  private static final double USED_FRACTION = 0.5;

  /** Steps count towards the next checkpoint, which may change as little as any recent one. */
  private static final int RECENT_CHECKPOINT_COUNT = 4;

  private final int tableBytes;
  private final int taskCount;
  private final int taskIndex;
  private final long[] recentSpareBytes = new long[RECENT_CHECKPOINT_COUNT];
  private long checkpoint;
  private long shareBytes;

  CompactionBudget(KeyGroupRange keyGroups, TableSizes sizes) {
    tableBytes = sizes.tableBytes();
    // At a high parallelism these are estimates, because the ranges differ by one key group.
    taskCount = Math.round((float) KeyGroups.COUNT / keyGroups.getGroupCount());
    taskIndex = (keyGroups.start() + keyGroups.end()) * taskCount / (2 * KeyGroups.COUNT);
  }

  /** Replaces the budget by that of a checkpoint whose snapshot has {@code snapshotBytes}. */
  void startCheckpoint(long newCheckpoint, long changedBytes, long snapshotBytes) {
    checkpoint = newCheckpoint;
    recentSpareBytes[(int) (checkpoint % RECENT_CHECKPOINT_COUNT)] =
        (long) (MAX_UPLOAD_RATIO * (double) changedBytes) - snapshotBytes;
    double spareBytes = (double) Arrays.stream(recentSpareBytes).min().orElseThrow();
    // However little an operator changes, one of its tasks may write half a table.
    long minBytes = Math.ceilDiv(tableBytes / 2, taskCount);
    shareBytes = Math.max(minBytes, (long) (USED_FRACTION * spareBytes));
  }

  /**
   * Returns how much a compaction that has about {@code remainingBytes} to write may write now: 0,
   * a limit, or {@code Long.MAX_VALUE} for all. Call it for the smallest compaction first.
   */
  long takeBytes(long remainingBytes) {
    if (remainingBytes <= shareBytes) {
      shareBytes -= remainingBytes;
      return Long.MAX_VALUE;
    }
    long totalBytes = shareBytes * taskCount;
    shareBytes = 0;
    int tasksPerTurn = taskCount;
    while (tasksPerTurn > 1 && totalBytes / tasksPerTurn < Math.min(remainingBytes, tableBytes)) {
      tasksPerTurn = Math.ceilDiv(tasksPerTurn, 2);
    }
    if (!hasTurn(tasksPerTurn)) return 0;
    long turnBytes = totalBytes / tasksPerTurn;
    return remainingBytes <= turnBytes ? Long.MAX_VALUE : turnBytes;
  }

  /** Returns whether this checkpoint is the store's turn, if {@code tasksPerTurn} share a turn. */
  boolean hasTurn(int tasksPerTurn) {
    return checkpoint % Math.ceilDiv(taskCount, tasksPerTurn) == taskIndex / tasksPerTurn;
  }

  /**
   * Returns whether this checkpoint is the store's turn, if it has one in {@code checkpointCount}.
   */
  boolean hasPeriodicTurn(int checkpointCount) {
    return (checkpoint + taskIndex) % checkpointCount == 0;
  }
}
