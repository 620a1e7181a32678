package dev.weir.runtime.task;

import dev.weir.api.Combiner;
import dev.weir.api.graph.CombinerNode;
import dev.weir.runtime.exchange.RecordPosition;
import dev.weir.state.KeyGroups;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Merges records by group in a bounded hash table, which is flushed when it is full and before each
 * watermark or barrier. Records are merged in runs, so that their cache misses overlap.
 */
final class CombinerOperator<T> implements Operator<T> {
  private static final int RUN_LENGTH = 128;
  private static final int INITIAL_SLOT_COUNT = 64;
  private static final int MAX_SLOT_COUNT = 1 << 18;

  /**
   * The table is kept sparse, because each extra probe is a mispredicted branch and a cache miss.
   */
  private static final int SLOTS_PER_GROUP = 4;

  private final String name;
  private final Combiner<T> combiner;
  private final RecordPosition position;
  private final Operator<Object> consumer;
  private final @Nullable Object[] run = new Object[RUN_LENGTH];
  private final long[] runHashes = new long[RUN_LENGTH];
  private int runLength;
  private @Nullable Object[] slots = new Object[INITIAL_SLOT_COUNT];
  private int groupCount;
  private long lowestWatermark = Long.MAX_VALUE;

  /** Consumes prefetch loads, which the compiler would otherwise remove. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSink;

  CombinerOperator(CombinerNode<T> node, RecordPosition position, Operator<Object> consumer) {
    name = node.name();
    combiner = node.combiner();
    this.position = position;
    this.consumer = consumer;
  }

  @Override
  public void processRecord(T record) {
    lowestWatermark = Math.min(lowestWatermark, position.watermark);
    run[runLength++] = record;
    if (runLength == RUN_LENGTH) drainRun(false);
  }

  void flushGroups() {
    if (runLength > 0 || groupCount > 0) drainRun(true);
  }

  private void drainRun(boolean emitsGroups) {
    int partition = position.partition;
    long offset = position.offset;
    long watermark = position.watermark;
    position.moveTo(RecordPosition.NONE, RecordPosition.NONE, lowestWatermark);
    try {
      prefetchGroups();
      mergeRun();
      if (emitsGroups) {
        emitGroups();
        lowestWatermark = Long.MAX_VALUE;
      }
    } catch (RuntimeException exception) {
      throw OperatorException.attributeTo(name, exception);
    }
    position.moveTo(partition, offset, watermark);
  }

  @SuppressWarnings("unchecked")
  private void prefetchGroups() {
    for (int index = 0; index < runLength; index++) {
      runHashes[index] =
          KeyGroups.hashLongKey(combiner.hashGroup((T) Objects.requireNonNull(run[index])));
    }
    int sink = 0;
    for (int index = 0; index < runLength; index++) {
      if (slots[(int) runHashes[index] & (slots.length - 1)] instanceof Long)
        sink++; // Reads the object's header.
    }
    prefetchSink = sink;
  }

  @SuppressWarnings({"unchecked", "ReferenceEquality"})
  private void mergeRun() {
    for (int index = 0; index < runLength; index++) {
      T record = (T) Objects.requireNonNull(run[index]);
      int mask = slots.length - 1;
      int slot = (int) runHashes[index] & mask;
      T accumulated = (T) slots[slot];
      while (accumulated != null && !combiner.isSameGroup(accumulated, record)) {
        slot = (slot + 1) & mask;
        accumulated = (T) slots[slot];
      }
      if (accumulated == null) {
        addGroup(slot, record);
      } else {
        T merged = combiner.mergeRecords(accumulated, record);
        if (merged != accumulated) slots[slot] = Objects.requireNonNull(merged);
      }
    }
    runLength = 0;
  }

  private void addGroup(int slot, T record) {
    slots[slot] = record;
    if (++groupCount <= slots.length / SLOTS_PER_GROUP) return;
    emitGroups();
    if (slots.length < MAX_SLOT_COUNT) slots = new Object[slots.length * 4];
  }

  private void emitGroups() {
    for (Object group : slots) {
      if (group != null) consumer.processRecord(group);
    }
    Arrays.fill(slots, null);
    groupCount = 0;
  }
}
