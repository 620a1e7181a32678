package dev.weir.runtime.operator;

import dev.weir.runtime.exchange.RecordPosition;
import java.util.Arrays;

/**
 * The input position of the first record of each group in a combiner's table. The length of a key
 * is known only when its group is emitted, and the failure must name a record.
 *
 * <p>Groups are listed in the order of their creation, so adding one costs no cache miss.
 */
final class GroupOrigins {
  private final RecordPosition position;
  private final int[] runPartitions = new int[GroupingOperator.RUN_LENGTH];
  private final long[] runOffsets = new long[GroupingOperator.RUN_LENGTH];

  /** The length is a power of two plus one, as is the number of groups that overflows a table. */
  private int[] slots = new int[GroupingOperator.INITIAL_SLOT_COUNT + 1];

  private int[] partitions = new int[slots.length];
  private long[] offsets = new long[slots.length];
  private int groupCount;

  GroupOrigins(RecordPosition position) {
    this.position = position;
  }

  /** Takes the current position as that of the record at {@code runIndex}. */
  void addRecord(int runIndex) {
    runPartitions[runIndex] = position.partition;
    runOffsets[runIndex] = position.offset;
  }

  void addGroup(int slot, int runIndex) {
    if (groupCount == slots.length) {
      slots = Arrays.copyOf(slots, 2 * groupCount - 1);
      partitions = Arrays.copyOf(partitions, slots.length);
      offsets = Arrays.copyOf(offsets, slots.length);
    }
    slots[groupCount] = slot;
    partitions[groupCount] = runPartitions[runIndex];
    offsets[groupCount++] = runOffsets[runIndex];
  }

  /** Moves the task's position to the first record of the group in {@code slot}. */
  void moveToGroup(int slot) {
    for (int index = 0; index < groupCount; index++) {
      if (slots[index] == slot)
        position.moveTo(partitions[index], offsets[index], position.watermark);
    }
  }

  void clearGroups() {
    groupCount = 0;
  }
}
