package dev.weir.runtime.exchange;

import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import dev.weir.runtime.spill.SpillQueue;
import dev.weir.runtime.spill.SpillStore;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Holds the records of one task of an ordered function, and returns them by sequence. Equal
 * sequences keep the order of their arrival, and therefore that of each sender. What exceeds the
 * heap limit spills. Not thread-safe; methods may block for the snapshot store.
 */
public final class SequenceMerger {
  private static final int BATCH_BYTES = 16 << 10;
  private static final int RUN_OVERHEAD_BYTES = 128;

  /** So many spilled runs of one size are merged, because each may hold a block on the heap. */
  private static final int MERGE_WIDTH = 4;

  /** A task with fewer bytes does not spill, however small its share is. */
  private static final int MIN_LIMIT_BYTES = 32 << 10;

  private final SpillStore spills;
  private final int task;
  private final PriorityQueue<SortedRun> runs = new PriorityQueue<>();
  private long runCount;
  private long heapByteCount;
  private long lastSequence;

  public SequenceMerger(SpillStore spills, int task) {
    this.spills = spills;
    this.task = task;
    spills.getBudget().registerBuffer();
  }

  /** Returns the heap above which records spill. */
  public long getLimitBytes() {
    return Math.max(MIN_LIMIT_BYTES, spills.getBudget().getShareBytes());
  }

  /** Returns the highest sequence that was polled since the last {@link #resetSequence}. */
  public long getLastSequence() {
    return lastSequence;
  }

  /** Allows lower sequences again, which the records after a barrier may have. */
  public void resetSequence() {
    lastSequence = 0;
  }

  /** Adds the records of {@code batch}, and returns the heap that they take. */
  public long addBatch(Batch batch) {
    long previousByteCount = heapByteCount;
    // A batch from another worker shares its array with the rest of its frame.
    long unusedByteCount = batch.offset() == 0 ? batch.bytes().length - batch.length() : 0;
    SortedRun run =
        new SortedRun(batch.bytes(), batch.offset(), batch.offset() + batch.length(), runCount);
    while (run != null) {
      SortedRun rest = run.splitRun();
      run.retainedByteCount =
          run.getLength() + RUN_OVERHEAD_BYTES + (rest == null ? unusedByteCount : 0);
      heapByteCount += run.retainedByteCount;
      runs.add(run);
      runCount++;
      run = rest;
    }
    return heapByteCount - previousByteCount;
  }

  /** Removes some of the first records below {@code frontier}, or returns null if there is none. */
  public @Nullable Batch pollBatch(long frontier) {
    if (runs.isEmpty() || runs.element().getSequence() >= frontier) return null;
    BatchWriter writer =
        new BatchWriter(task, new byte[(int) Math.min(heapByteCount, BATCH_BYTES + 256)]);
    lastSequence = mergeRecords(runs, frontier, lastSequence, writer, BATCH_BYTES);
    return new Batch(task, writer.getArray(), 0, writer.getLength());
  }

  /** Returns a watermark that no waiting record is below. */
  public long findMinWatermark() {
    return findMinWatermark(runs);
  }

  private static long findMinWatermark(Iterable<SortedRun> candidates) {
    long watermark = Long.MAX_VALUE;
    for (SortedRun run : candidates) watermark = Math.min(watermark, run.minWatermark);
    return watermark;
  }

  /** Spills the records on the heap, as part of {@code checkpoint}, if they exceed the limit. */
  public void applyHeapLimit(long checkpoint) {
    if (heapByteCount <= getLimitBytes()) return;
    spillRuns(0, checkpoint);
    for (int spillCount = 1; listRuns(spillCount).size() >= MERGE_WIDTH; spillCount++)
      spillRuns(spillCount, checkpoint);
  }

  private List<SortedRun> listRuns(int spillCount) {
    return runs.stream().filter(run -> run.spillCount == spillCount).toList();
  }

  /** Merges the runs with {@code spillCount} into one. All others have arrived before them. */
  private void spillRuns(int spillCount, long checkpoint) {
    PriorityQueue<SortedRun> sources = new PriorityQueue<>(listRuns(spillCount));
    runs.removeIf(run -> run.spillCount == spillCount);
    SpillQueue batches = new SpillQueue(spills, checkpoint, "unordered");
    SortedRun merged =
        new SortedRun(batches, sources.element().getSequence(), runCount++, spillCount + 1);
    merged.minWatermark = findMinWatermark(sources);
    while (!sources.isEmpty()) {
      BatchWriter writer = new BatchWriter(task, new byte[BATCH_BYTES]);
      mergeRecords(sources, Progress.MAX_FRONTIER, 0, writer, BATCH_BYTES / 2);
      batches.appendEntry(writer.getArray(), 0, writer.getLength());
    }
    batches.spillTail();
    runs.add(merged);
  }

  /**
   * Moves records below {@code frontier} to {@code writer}, and returns the last sequence. A record
   * of a timer or a combiner may arrive below {@code minSequence}. It is raised to that, so that
   * what the task emits for it does not overtake its earlier output.
   */
  private long mergeRecords(
      PriorityQueue<SortedRun> sources,
      long frontier,
      long minSequence,
      BatchWriter writer,
      int maxBytes) {
    long sequence = minSequence;
    while (writer.getLength() < maxBytes
        && !sources.isEmpty()
        && sources.element().getSequence() < frontier) {
      SortedRun run = sources.remove();
      long endSequence =
          sources.isEmpty() ? frontier : Math.min(frontier, sources.element().getSequence());
      boolean hasRecords;
      do {
        sequence = Math.max(sequence, run.getSequence());
        hasRecords = run.copyRecord(writer, sequence);
      } while (hasRecords && run.getSequence() < endSequence && writer.getLength() < maxBytes);
      if (hasRecords) {
        sources.add(run);
      } else {
        heapByteCount -= run.retainedByteCount;
      }
    }
    return sequence;
  }
}
