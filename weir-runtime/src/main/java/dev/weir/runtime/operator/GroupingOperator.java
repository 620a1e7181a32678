package dev.weir.runtime.operator;

import dev.weir.runtime.exchange.RecordPosition;
import dev.weir.runtime.spill.BufferBudget;

/**
 * Merges records by group in a bounded hash table, which is flushed when it is full or reaches its
 * {@link GroupLimit}, and before each watermark or barrier. Records are merged in runs, so that
 * their cache misses overlap.
 */
public abstract sealed class GroupingOperator<T> implements Operator<T>
    permits CombinerOperator, SummationOperator {
  static final int RUN_LENGTH = 256;
  static final int INITIAL_SLOT_COUNT = 64;
  private static final int MAX_SLOT_COUNT = 1 << 18;

  /**
   * The table is kept sparse, because each extra probe is a mispredicted branch and a cache miss.
   */
  private static final int SLOTS_PER_GROUP = 4;

  private static final int MIN_GROUP_COUNT = INITIAL_SLOT_COUNT / SLOTS_PER_GROUP;

  final String name;
  final Operator<Object> consumer;
  private final RecordPosition position;
  private final BufferBudget budget;
  private final GroupLimit limit;
  private final int bytesPerSlot;

  /** The number of records that are not merged yet. */
  int runLength;

  private int slotCount = INITIAL_SLOT_COUNT;
  private int groupCount;
  private int maxGroupCount = Integer.MAX_VALUE;
  private int maxRunLength = RUN_LENGTH;
  private long lowestWatermark = Long.MAX_VALUE;

  /** {@code bytesPerSlot} is the heap that a full table takes, divided by its slots. */
  GroupingOperator(
      String name,
      RecordPosition position,
      Operator<Object> consumer,
      BufferBudget budget,
      GroupLimit limit,
      int bytesPerSlot) {
    this.limit = limit;
    this.budget = budget;
    this.bytesPerSlot = bytesPerSlot;
    budget.registerBuffer();
    this.name = name;
    this.position = position;
    this.consumer = consumer;
  }

  /**
   * Merges the run into the table, and calls {@link #countNewGroup} for each group that it adds.
   */
  abstract void mergeRun();

  /** Emits all groups, and leaves an empty table of {@code newSlotCount} slots. */
  abstract void emitGroups(int newSlotCount);

  /** Counts the record that was just stored at {@link #runLength}. */
  final void extendRun() {
    position.checkBeforeBarrier();
    lowestWatermark = Math.min(lowestWatermark, position.watermark);
    if (++runLength == maxRunLength) drainRun(false);
  }

  /** Returns whether the next record completes the run. */
  final boolean isRunAlmostFull() {
    return runLength == maxRunLength - 1;
  }

  /** May empty or replace the table. */
  final void countNewGroup() {
    if (++groupCount <= Math.min(slotCount / SLOTS_PER_GROUP, maxGroupCount)) return;
    // The slots for maxGroupCount are rounded up, and those of the budget down.
    long fittingCount =
        Long.highestOneBit(
            Math.min(
                budget.getShareBytes() / bytesPerSlot, 2L * SLOTS_PER_GROUP * maxGroupCount - 1));
    slotCount =
        Math.clamp(fittingCount, INITIAL_SLOT_COUNT, Math.min(slotCount * 4, MAX_SLOT_COUNT));
    emitTable();
  }

  private void emitTable() {
    limit.measureEmission(groupCount, () -> emitGroups(slotCount));
    groupCount = 0;
  }

  public final void flushGroups() {
    if (runLength > 0 || groupCount > 0) drainRun(true);
    lowestWatermark = Long.MAX_VALUE; // Also if an overflow has just emptied the table.
  }

  private void drainRun(boolean emitsGroups) {
    int partition = position.partition;
    long offset = position.offset;
    long watermark = position.watermark;
    position.moveTo(RecordPosition.NONE, RecordPosition.NONE, lowestWatermark);
    try {
      mergeRun();
      runLength = 0;
      if (emitsGroups) emitTable();
    } catch (Exception exception) {
      throw OperatorException.attributeTo(name, exception);
    }
    position.moveTo(partition, offset, watermark);
    maxGroupCount = Math.max(MIN_GROUP_COUNT, limit.computeMaxGroupCount());
    maxRunLength = Math.min(RUN_LENGTH, maxGroupCount);
  }
}
