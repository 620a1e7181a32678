package dev.weir.runtime.operator;

import dev.weir.api.Summation;
import dev.weir.api.graph.SummationNode;
import dev.weir.runtime.exchange.RecordPosition;
import dev.weir.runtime.spill.BufferBudget;
import java.util.Arrays;
import java.util.Objects;

/**
 * Runs a {@link Summation}. The groups are dense and in order of appearance, so that those of one
 * time share cache lines; a slot holds a group's offset, or 0.
 */
public final class SummationOperator<T> extends GroupingOperator<T> {
  /** A record of the run and a group are both a key, a time and a value. */
  private static final int FIELD_COUNT = 3;

  private static final int LINE_BITS = 4;
  private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  private final Summation<T> summation;
  private final long[] run = new long[RUN_LENGTH * FIELD_COUNT];
  private final int[] runGroups = new int[RUN_LENGTH];
  private int[] slots = new int[INITIAL_SLOT_COUNT];
  private long[] groups = new long[INITIAL_SLOT_COUNT];
  private int groupsEnd = FIELD_COUNT;

  public SummationOperator(
      SummationNode<T> node,
      RecordPosition position,
      Operator<Object> consumer,
      BufferBudget budget,
      NewGroupLimit newGroupLimit) {
    super(
        node.name(),
        position,
        consumer,
        budget,
        newGroupLimit,
        Integer.BYTES + Long.BYTES,
        /* maxShareCount= */ 1);
    summation = node.summation();
  }

  @Override
  public void processRecord(T record) {
    int offset = runLength * FIELD_COUNT;
    try {
      run[offset] = summation.getKey(record);
      run[offset + 1] = summation.getTime(record);
      run[offset + 2] = summation.getValue(record);
    } catch (Exception exception) {
      throw OperatorException.attributeTo(name, exception);
    }
    extendRun();
  }

  /** Gives neighboring keys of one time the slots of one cache line. */
  private static int hashGroup(long key, long time) {
    long hash = ((key >>> LINE_BITS) * MULTIPLIER + time) * MULTIPLIER;
    return (int)
        ((((hash ^ (hash >>> Integer.SIZE)) * MULTIPLIER) >>> Integer.SIZE)
            ^ (key & ((1 << LINE_BITS) - 1)));
  }

  @Override
  void mergeRun() {
    // The first pass has no branch, so that its cache misses overlap.
    for (int index = 0; index < runLength; index++) {
      int offset = index * FIELD_COUNT;
      runGroups[index] = slots[hashGroup(run[offset], run[offset + 1]) & (slots.length - 1)];
    }
    int remainingCount = addToFirstGroups();
    for (int index = 0; index < remainingCount; index++) {
      int offset = runGroups[index];
      addValue(run[offset], run[offset + 1], run[offset + 2]);
    }
  }

  /**
   * Adds each record whose group is in its first slot, and lists the others in {@link #runGroups}.
   */
  private int addToFirstGroups() {
    int remainingCount = 0;
    for (int index = 0; index < runLength; index++) {
      int offset = index * FIELD_COUNT;
      int group = runGroups[index];
      if (group != 0
          && groups[group] == run[offset]
          && groups[group + 1] == run[offset + 1]
          && canAdd(groups[group + 2], run[offset + 2])) {
        groups[group + 2] += run[offset + 2];
      } else {
        runGroups[remainingCount++] = offset;
      }
    }
    return remainingCount;
  }

  private void addValue(long key, long time, long value) {
    int mask = slots.length - 1;
    int hash = hashGroup(key, time);
    int slot = hash & mask;
    for (int group; (group = slots[slot]) != 0; slot = (slot + (1 << LINE_BITS) + 1) & mask) {
      if (groups[group] == key && groups[group + 1] == time) {
        if (!canAdd(groups[group + 2], value)) {
          emitGroup(group);
          groups[group + 2] = 0;
        }
        groups[group + 2] += value;
        return;
      }
    }
    slots[slot] = groupsEnd;
    groups[groupsEnd++] = key;
    groups[groupsEnd++] = time;
    groups[groupsEnd++] = value;
    countNewGroup(hash);
  }

  @Override
  void emitGroups(int newSlotCount) {
    for (int group = FIELD_COUNT; group < groupsEnd; group += FIELD_COUNT) emitGroup(group);
    groupsEnd = FIELD_COUNT;
    Arrays.fill(slots, 0);
    if (newSlotCount != slots.length) {
      slots = new int[newSlotCount];
      groups = new long[newSlotCount]; // At most a quarter of the slots are used.
    }
  }

  private void emitGroup(int group) {
    consumer.processRecord(
        Objects.requireNonNull(
            summation.createRecord(groups[group], groups[group + 1], groups[group + 2])));
  }

  /** Returns whether {@code sum + value} does not overflow. */
  private static boolean canAdd(long sum, long value) {
    long result = sum + value;
    return ((sum ^ result) & (value ^ result)) >= 0;
  }
}
