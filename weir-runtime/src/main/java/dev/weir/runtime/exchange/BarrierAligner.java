package dev.weir.runtime.exchange;

import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;

/**
 * Merges several ordered inputs into one sequence.
 *
 * <p>Invariant: the merged barrier follows all that any input sent before its barrier, and precedes
 * all that any input sent after it.
 */
final class BarrierAligner {
  /** Receives the merged sequence. A {@link Progress} holds the minimum over all inputs. */
  @FunctionalInterface
  interface Output {
    void acceptMessage(int input, ExchangeMessage message);
  }

  private final Output output;
  private final long[] watermarks;
  private final long[] frontiers;
  private final Pace[] paces;
  private final BitSet inputsAtBarrier = new BitSet();
  private final List<Deque<ExchangeMessage>> heldMessages = new ArrayList<>();
  private long checkpoint;
  private long heldByteCount;
  private Progress merged = Junction.INITIAL_PROGRESS;

  BarrierAligner(int inputCount, long firstCheckpoint, Output output) {
    this.output = output;
    checkpoint = firstCheckpoint;
    watermarks = new long[inputCount];
    Arrays.fill(watermarks, Long.MIN_VALUE);
    frontiers = new long[inputCount];
    paces = new Pace[inputCount];
    Arrays.fill(paces, Pace.NO_BACKLOG);
    for (int input = 0; input < inputCount; input++) heldMessages.add(new ArrayDeque<>(2));
  }

  /** Returns the checkpoint whose barrier is merged next. */
  long getCheckpoint() {
    return checkpoint;
  }

  long getHeldByteCount() {
    return heldByteCount;
  }

  void acceptMessage(int input, ExchangeMessage message) {
    if (inputsAtBarrier.get(input)) {
      holdMessage(heldMessages.get(input), message);
      if (message instanceof Batch batch) heldByteCount += batch.length();
    } else if (message instanceof Progress progress) {
      acceptProgress(input, progress);
    } else {
      output.acceptMessage(input, message);
    }
  }

  /** No credit limits watermarks, so each one replaces a directly preceding one. */
  static void holdMessage(Deque<ExchangeMessage> messages, ExchangeMessage message) {
    if (isWatermark(message) && !messages.isEmpty() && isWatermark(messages.getLast()))
      messages.removeLast();
    messages.add(message);
  }

  private static boolean isWatermark(ExchangeMessage message) {
    return message instanceof Progress progress && !progress.isBarrier();
  }

  private void acceptProgress(int input, Progress progress) {
    watermarks[input] = progress.watermark();
    paces[input] = progress.pace();
    frontiers[input] = progress.frontier();
    if (progress.isBarrier()) {
      if (progress.barrier() != checkpoint) {
        throw new IllegalStateException(
            "Input %d sent barrier %d, expected %d"
                .formatted(input, progress.barrier(), checkpoint));
      }
      inputsAtBarrier.set(input);
      if (inputsAtBarrier.cardinality() < watermarks.length) {
        if (progress.frontier() > 0) raiseFrontier(input);
        return;
      }
      checkpoint++;
      inputsAtBarrier.clear();
    }
    merged =
        new Progress(
            progress.barrier(),
            findMinimum(watermarks),
            computeMinimumPace(),
            progress.lastWorkerIndex(),
            computeFrontier());
    output.acceptMessage(input, merged);
    if (progress.isBarrier()) releaseInputs();
  }

  private void raiseFrontier(int input) {
    long frontier = computeFrontier();
    if (frontier <= merged.frontier()) return;
    merged = new Progress(Progress.NO_BARRIER, merged.watermark(), merged.pace(), 0, frontier);
    output.acceptMessage(input, merged);
  }

  /** An input at its barrier sends nothing more before the merged barrier, so it does not count. */
  private long computeFrontier() {
    long minimum = Progress.MAX_FRONTIER;
    for (int input = 0; input < frontiers.length; input++) {
      if (!inputsAtBarrier.get(input)) minimum = Math.min(minimum, frontiers[input]);
    }
    return minimum;
  }

  private void releaseInputs() {
    for (int input = 0; input < watermarks.length; input++) {
      Deque<ExchangeMessage> messages = heldMessages.get(input);
      while (!messages.isEmpty() && !inputsAtBarrier.get(input)) {
        ExchangeMessage message = messages.remove();
        if (message instanceof Batch batch) heldByteCount -= batch.length();
        acceptMessage(input, message);
      }
    }
  }

  private Pace computeMinimumPace() {
    Pace minimum = Pace.NO_BACKLOG;
    for (Pace pace : paces) minimum = minimum.computeMinimum(pace);
    return minimum;
  }

  private static long findMinimum(long[] values) {
    long minimum = Long.MAX_VALUE;
    for (long value : values) minimum = Math.min(minimum, value);
    return minimum;
  }
}
