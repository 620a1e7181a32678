package dev.weir.runtime.operator;

import dev.weir.runtime.exchange.RecordPosition;
import dev.weir.runtime.spill.BufferBudget;

/**
 * Merges records by group in a bounded hash table, which is flushed when it is full, at its {@link
 * NewGroupLimit}, and before each watermark or barrier. Records are merged in runs, so that their
 * cache misses overlap.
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

  final String name;
  final Operator<Object> consumer;
  private final RecordPosition position;
  private final BufferBudget budget;
  private final NewGroupLimit newGroupLimit;
  private final int bytesPerSlot;
  private final int maxShareCount;
  private int shareCount = 1;

  /** The number of records that are not merged yet. */
  int runLength;

  private int slotCount = INITIAL_SLOT_COUNT;
  private int groupCount;
  private long lowestWatermark = Long.MAX_VALUE;

  /**
   * {@code bytesPerSlot} is the heap that a full table takes, divided by its slots. A table that
   * overflows takes further shares of the budget, up to {@code maxShareCount}.
   */
  GroupingOperator(
      String name,
      RecordPosition position,
      Operator<Object> consumer,
      BufferBudget budget,
      NewGroupLimit newGroupLimit,
      int bytesPerSlot,
      int maxShareCount) {
    this.maxShareCount = maxShareCount;
    this.newGroupLimit = newGroupLimit;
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
    if (++runLength == RUN_LENGTH) drainRun(false);
  }

  /** May empty or replace the table. */
  final void countNewGroup(int hash) {
    boolean exceedsLimit = newGroupLimit.addGroup(hash);
    if (++groupCount > slotCount / SLOTS_PER_GROUP) {
      while (slotCount < MAX_SLOT_COUNT
          && computeMaxSlotCount() <= slotCount
          && shareCount < maxShareCount) {
        budget.registerBuffer();
        shareCount++;
      }
      slotCount = Math.min(slotCount * 4, computeMaxSlotCount());
      emitTable();
    } else if (exceedsLimit) {
      emitTable();
    }
  }

  final long getLimitBytes() {
    return shareCount * budget.getShareBytes();
  }

  private int computeMaxSlotCount() {
    long fittingCount = Long.highestOneBit(getLimitBytes() / bytesPerSlot);
    return Math.clamp(fittingCount, INITIAL_SLOT_COUNT, MAX_SLOT_COUNT);
  }

  private void emitTable() {
    newGroupLimit.recordEmission(groupCount);
    emitGroups(slotCount);
    groupCount = 0;
    updateLimit();
  }

  private void updateLimit() {
    newGroupLimit.updateLimit(computeMaxSlotCount() / SLOTS_PER_GROUP);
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
      updateLimit();
      mergeRun();
      runLength = 0;
      if (emitsGroups) emitTable();
    } catch (Exception exception) {
      throw OperatorException.attributeTo(name, exception);
    }
    position.moveTo(partition, offset, watermark);
  }
}
