package dev.weir.runtime.operator;

import dev.weir.api.Combiner;
import dev.weir.api.graph.CombinerNode;
import dev.weir.runtime.exchange.KeyTooLongException;
import dev.weir.runtime.exchange.RecordPosition;
import dev.weir.runtime.spill.BufferBudget;
import dev.weir.state.KeyGroups;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Combiner} on a table of records. */
public final class CombinerOperator<T> extends GroupingOperator<T> {
  /**
   * A reference, and a quarter of a group of four small objects and its origin. The sampler counts
   * their content.
   */
  private static final int BYTES_PER_SLOT = 8 + 64;

  /** Other buffers can spill, but a table with too few slots merges nothing. */
  private static final int MAX_SHARE_COUNT = 8;

  private final Combiner<T> combiner;
  private final @Nullable RecordSizeSampler<T> sampler;
  private final GroupOrigins origins;
  private final @Nullable Object[] run = new Object[RUN_LENGTH];
  private final long[] runHashes = new long[RUN_LENGTH];
  private @Nullable Object[] slots = new Object[INITIAL_SLOT_COUNT];

  /** Consumes prefetch loads, which the compiler would otherwise remove. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSink;

  /**
   * Creates a table that is also flushed when {@code sampler} finds its input too large. The
   * sampler is null if no shuffle follows directly, so that the records have no codec; the table is
   * then flushed after each run.
   */
  public CombinerOperator(
      CombinerNode<T> node,
      RecordPosition position,
      Operator<Object> consumer,
      BufferBudget budget,
      NewGroupLimit newGroupLimit,
      @Nullable RecordSizeSampler<T> sampler) {
    super(node.name(), position, consumer, budget, newGroupLimit, BYTES_PER_SLOT, MAX_SHARE_COUNT);
    combiner = node.combiner();
    this.sampler = sampler;
    origins = new GroupOrigins(position);
  }

  @Override
  public void processRecord(T record) {
    boolean isFull;
    try {
      isFull =
          sampler == null
              ? runLength == RUN_LENGTH - 1
              : sampler.addRecord(record) && sampler.getByteCount() > getLimitBytes();
    } catch (Exception exception) {
      throw OperatorException.attributeTo(name, exception);
    }
    run[runLength] = record;
    origins.addRecord(runLength);
    extendRun();
    if (isFull) flushGroups();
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

  @Override
  @SuppressWarnings({"unchecked", "ReferenceEquality"})
  void mergeRun() {
    prefetchGroups();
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
        slots[slot] = record;
        origins.addGroup(slot, index);
        countNewGroup((int) runHashes[index]);
      } else if (combiner.isFull(accumulated)) {
        slots[slot] = record;
        emitGroup(accumulated, slot);
      } else {
        T merged = combiner.mergeRecords(accumulated, record);
        if (merged != accumulated) slots[slot] = Objects.requireNonNull(merged);
      }
    }
    Arrays.fill(run, 0, runLength, null);
  }

  @Override
  void emitGroups(int newSlotCount) {
    for (int slot = 0; slot < slots.length; slot++) {
      Object group = slots[slot];
      if (group != null) emitGroup(group, slot);
    }
    Arrays.fill(slots, null);
    origins.clearGroups();
    if (sampler != null) sampler.resetCount();
    if (newSlotCount != slots.length) slots = new Object[newSlotCount];
  }

  private void emitGroup(Object group, int slot) {
    try {
      consumer.processRecord(group);
    } catch (OperatorException failure) {
      if (failure.getCause() instanceof KeyTooLongException) origins.moveToGroup(slot);
      throw failure;
    }
  }
}
