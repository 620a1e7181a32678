package dev.weir.runtime.exchange;

import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Merges the watermarks and barriers of several inputs into one sequence. Thread-safe. A sending
 * worker merges its tasks, and a receiving worker merges the sending workers, so the cost grows
 * with worker pairs, not task pairs.
 *
 * <p>Invariant: the merged barrier follows every input's barrier, and no watermark that an input
 * sent after its barrier precedes it.
 */
final class ProgressMerger {
  /** Receives merged progress, in order. */
  @FunctionalInterface
  interface Output {
    void acceptProgress(Progress progress, boolean isUrgent);
  }

  private final Output output;
  private final long[] watermarks;
  private final long[] latestWatermarks;
  private final long[] paceWatermarks;
  private final BitSet inputsAtBarrier = new BitSet();
  private long mergedWatermark = Long.MIN_VALUE;
  private long mergedPaceWatermark = Long.MAX_VALUE;

  ProgressMerger(int inputCount, Output output) {
    this.output = output;
    watermarks = new long[inputCount];
    Arrays.fill(watermarks, Long.MIN_VALUE);
    latestWatermarks = watermarks.clone();
    paceWatermarks = new long[inputCount];
    Arrays.fill(paceWatermarks, Long.MAX_VALUE);
  }

  synchronized void acceptProgress(int inputIndex, Progress progress, boolean isUrgent) {
    latestWatermarks[inputIndex] = progress.watermark();
    paceWatermarks[inputIndex] = progress.paceWatermark();
    if (!inputsAtBarrier.get(inputIndex)) watermarks[inputIndex] = progress.watermark();
    if (progress.barrier() != Progress.NO_BARRIER) {
      if (inputsAtBarrier.get(inputIndex)) {
        throw new IllegalStateException(
            "Input %d sent barrier %d before the previous one was aligned"
                .formatted(inputIndex, progress.barrier()));
      }
      inputsAtBarrier.set(inputIndex);
      if (inputsAtBarrier.cardinality() == watermarks.length) {
        emitProgress(progress.receiverStage(), progress.barrier(), inputIndex, true);
        inputsAtBarrier.clear();
        System.arraycopy(latestWatermarks, 0, watermarks, 0, watermarks.length);
      }
    }
    emitProgress(progress.receiverStage(), Progress.NO_BARRIER, inputIndex, isUrgent);
  }

  private void emitProgress(int receiverStage, long barrier, int inputIndex, boolean isUrgent) {
    long watermark = findMinimum(watermarks);
    long paceWatermark = findMinimum(paceWatermarks);
    if (barrier == Progress.NO_BARRIER
        && watermark == mergedWatermark
        && paceWatermark == mergedPaceWatermark) return;
    mergedWatermark = watermark;
    mergedPaceWatermark = paceWatermark;
    output.acceptProgress(
        new Progress(receiverStage, barrier, watermark, paceWatermark, inputIndex), isUrgent);
  }

  private static long findMinimum(long[] values) {
    long minimum = Long.MAX_VALUE;
    for (long value : values) minimum = Math.min(minimum, value);
    return minimum;
  }
}
