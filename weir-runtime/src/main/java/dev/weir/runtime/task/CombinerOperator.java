package dev.weir.runtime.task;

import dev.weir.api.Combiner;
import dev.weir.api.graph.CombinerNode;
import dev.weir.runtime.exchange.RecordPosition;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Merges records by group in a bounded hash table, which is flushed when it is full and before each
 * watermark or barrier.
 */
final class CombinerOperator<T> implements Operator<T> {
  private static final int INITIAL_SLOT_COUNT = 64;
  private static final int MAX_SLOT_COUNT = 1 << 16;

  private final String name;
  private final Combiner<T> combiner;
  private final RecordPosition position;
  private final Operator<Object> consumer;
  private @Nullable Object[] slots = new Object[INITIAL_SLOT_COUNT];
  private long[] hashes = new long[INITIAL_SLOT_COUNT];
  private int groupCount;
  private long lowestWatermark = Long.MAX_VALUE;

  CombinerOperator(CombinerNode<T> node, RecordPosition position, Operator<Object> consumer) {
    name = node.name();
    combiner = node.combiner();
    this.position = position;
    this.consumer = consumer;
  }

  @Override
  public void processRecord(T record) {
    try {
      mergeRecord(record);
    } catch (RuntimeException exception) {
      throw OperatorException.attributeTo(name, exception);
    }
  }

  @SuppressWarnings({"unchecked", "ReferenceEquality"})
  private void mergeRecord(T record) {
    lowestWatermark = Math.min(lowestWatermark, position.watermark);
    long hash = combiner.hashGroup(record) * 0x9E3779B97F4A7C15L;
    int mask = slots.length - 1;
    int slot = (int) (hash >>> Long.numberOfLeadingZeros(mask));
    for (T accumulated = (T) slots[slot];
        accumulated != null;
        slot = (slot + 1) & mask, accumulated = (T) slots[slot]) {
      if (hashes[slot] == hash && combiner.isSameGroup(accumulated, record)) {
        T merged = combiner.mergeRecords(accumulated, record);
        if (merged != accumulated) slots[slot] = Objects.requireNonNull(merged);
        return;
      }
    }
    slots[slot] = record;
    hashes[slot] = hash;
    if (++groupCount > slots.length / 3) {
      flushGroups();
      if (slots.length < MAX_SLOT_COUNT) {
        slots = new Object[slots.length * 4];
        hashes = new long[slots.length];
      }
    }
  }

  void flushGroups() {
    if (groupCount == 0) return;
    int partition = position.partition;
    long offset = position.offset;
    long watermark = position.watermark;
    position.moveTo(RecordPosition.NONE, RecordPosition.NONE, lowestWatermark);
    for (Object group : slots) {
      if (group != null) consumer.processRecord(group);
    }
    position.moveTo(partition, offset, watermark);
    Arrays.fill(slots, null);
    groupCount = 0;
    lowestWatermark = Long.MAX_VALUE;
  }
}
