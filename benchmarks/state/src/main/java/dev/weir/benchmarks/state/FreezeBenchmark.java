package dev.weir.benchmarks.state;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.weir.state.KeyGroups;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Compares two ways to freeze rows, on a plain array of them. {@code unitRows = 0} copies the dirty
 * rows at the barrier, as the store does. Otherwise rows are copied on write, in units of that many
 * rows: a background thread copies the frozen units, and the task first copies any that it changes.
 */
@Command(name = "freeze", description = "Compares a copy at the barrier with copy-on-write.")
final class FreezeBenchmark implements Runnable {
  private static final int ROW_BYTES = 96;
  private static final int BATCH_SIZE = 256;
  private static final int CHECKPOINT_COUNT = 40;
  private static final int WRITABLE = 0;
  private static final int FROZEN = 1;
  private static final int COPYING = 2;

  @Option(names = "--keys", description = "The number of rows.")
  int rowCount = 187_500;

  @Option(names = "--records-per-checkpoint", description = "The updates between barriers.")
  int recordsPerCheckpoint = 200_000;

  @Override
  public void run() {
    for (int round = 0; round < 3; round++) {
      for (int unitRows : new int[] {0, 1, 42, 682}) {
        try (Arena arena = Arena.ofShared()) {
          new Trial(arena, unitRows).measureCheckpoints();
        }
      }
    }
  }

  private final class Trial {
    private final int unitRows;
    private final MemorySegment rows;
    private final MemorySegment snapshot;
    private final AtomicIntegerArray unitStates;
    private BitSet dirtyUnits = new BitSet();
    private long recordCount;

    Trial(Arena arena, int unitRows) {
      this.unitRows = unitRows;
      rows = arena.allocate((long) (rowCount + unitRows) * ROW_BYTES, 64);
      snapshot = arena.allocate(rows.byteSize(), 64);
      unitStates = new AtomicIntegerArray(rowCount);
    }

    void measureCheckpoints() {
      List<Long> pauseNanos = new ArrayList<>();
      List<Long> worstBatchNanos = new ArrayList<>();
      long taskNanos = 0;
      for (int checkpoint = 0; checkpoint < CHECKPOINT_COUNT; checkpoint++) {
        long frozenRecordCount = recordCount;
        long startNanos = System.nanoTime();
        CompletableFuture<?> copy = freezeRows();
        pauseNanos.add(System.nanoTime() - startNanos);
        worstBatchNanos.add(updateRows());
        if (checkpoint >= CHECKPOINT_COUNT / 2) taskNanos += System.nanoTime() - startNanos;
        copy.join();
        verifySnapshot(frozenRecordCount);
      }
      System.out.printf(
          "%s: median ms: pause=%.2f worst batch=%.3f; task ns/record=%.1f%n",
          unitRows == 0 ? "copy at the barrier" : "copy on write, bytes=" + unitRows * ROW_BYTES,
          Measurements.getPercentileMillis(pauseNanos, 50),
          Measurements.getPercentileMillis(worstBatchNanos, 50),
          2.0 * (double) taskNanos / CHECKPOINT_COUNT / recordsPerCheckpoint);
    }

    private CompletableFuture<?> freezeRows() {
      BitSet frozenUnits = dirtyUnits;
      dirtyUnits = new BitSet(rowCount);
      if (unitRows == 0) {
        frozenUnits.stream().forEach(this::copyUnit);
        return CompletableFuture.completedFuture(null);
      }
      frozenUnits.stream().forEach(unit -> unitStates.setPlain(unit, FROZEN));
      return CompletableFuture.runAsync(() -> frozenUnits.stream().forEach(this::copyIfFrozen));
    }

    private void copyUnit(int unit) {
      long unitBytes = (long) Math.max(1, unitRows) * ROW_BYTES;
      MemorySegment.copy(rows, unit * unitBytes, snapshot, unit * unitBytes, unitBytes);
    }

    private void copyIfFrozen(int unit) {
      while (unitStates.get(unit) != WRITABLE) {
        if (unitStates.compareAndSet(unit, FROZEN, COPYING)) {
          copyUnit(unit);
          unitStates.setRelease(unit, WRITABLE);
        } else {
          Thread.onSpinWait();
        }
      }
    }

    /** Counts one interval's records in their rows, and returns the time of the slowest batch. */
    private long updateRows() {
      long worstNanos = 0;
      for (int done = 0; done < recordsPerCheckpoint; done += BATCH_SIZE) {
        long startNanos = System.nanoTime();
        for (int i = 0; i < BATCH_SIZE; i++) {
          long random = KeyGroups.hashLongKey(recordCount++);
          long range = (random & 1023) < 102 ? rowCount / 1000 + 1 : rowCount;
          int row = (int) (((random >>> Integer.SIZE) * range) >>> Integer.SIZE);
          int unit = unitRows <= 1 ? row : row / unitRows;
          if (unitRows > 0) copyIfFrozen(unit);
          long offset = (long) row * ROW_BYTES;
          rows.set(JAVA_LONG, offset, rows.get(JAVA_LONG, offset) + 1);
          dirtyUnits.set(unit);
        }
        worstNanos = Math.max(worstNanos, System.nanoTime() - startNanos);
      }
      return worstNanos;
    }

    private void verifySnapshot(long expectedSum) {
      long sum = 0;
      for (long row = 0; row < rowCount; row++) sum += snapshot.get(JAVA_LONG, row * ROW_BYTES);
      if (sum != expectedSum) {
        throw new IllegalStateException(
            "The snapshot has %d updates, expected %d".formatted(sum, expectedSum));
      }
    }
  }
}
