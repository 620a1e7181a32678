package dev.weir.runtime.exchange;

import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
  private final int inputCount;
  private final MinimumTree watermarks;
  private final MinimumTree paceWatermarks;
  private final MinimumTree paceClocks;

  /** Omits the inputs at their barrier, which send nothing more before the merged barrier. */
  private final MinimumTree openFrontiers;

  private final long[] barrierFrontiers;
  private final BitSet inputsAtBarrier = new BitSet();
  private final List<Deque<ExchangeMessage>> heldMessages = new ArrayList<>();
  private long checkpoint;
  private long heldByteCount;
  private Progress merged = Junction.INITIAL_PROGRESS;

  BarrierAligner(int inputCount, long firstCheckpoint, Output output) {
    this.output = output;
    checkpoint = firstCheckpoint;
    this.inputCount = inputCount;
    watermarks = new MinimumTree(inputCount, Long.MIN_VALUE);
    paceWatermarks = new MinimumTree(inputCount, Pace.NO_BACKLOG.watermark());
    paceClocks = new MinimumTree(inputCount, Pace.NO_BACKLOG.clock());
    openFrontiers = new MinimumTree(inputCount, 0);
    barrierFrontiers = new long[inputCount];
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
    watermarks.setValue(input, progress.watermark());
    paceWatermarks.setValue(input, progress.pace().watermark());
    paceClocks.setValue(input, progress.pace().clock());
    openFrontiers.setValue(
        input, progress.isBarrier() ? Progress.MAX_FRONTIER : progress.frontier());
    if (progress.isBarrier()) {
      if (progress.barrier() != checkpoint) {
        throw new IllegalStateException(
            "Input %d sent barrier %d, expected %d"
                .formatted(input, progress.barrier(), checkpoint));
      }
      inputsAtBarrier.set(input);
      barrierFrontiers[input] = progress.frontier();
      if (inputsAtBarrier.cardinality() < inputCount) {
        if (progress.frontier() > 0) raiseFrontier(input);
        return;
      }
      checkpoint++;
      inputsAtBarrier.clear();
      for (int index = 0; index < inputCount; index++)
        openFrontiers.setValue(index, barrierFrontiers[index]);
    }
    merged =
        new Progress(
            progress.barrier(),
            watermarks.getMinimum(),
            new Pace(paceWatermarks.getMinimum(), paceClocks.getMinimum()),
            progress.lastWorkerIndex(),
            openFrontiers.getMinimum());
    output.acceptMessage(input, merged);
    if (progress.isBarrier()) releaseInputs();
  }

  private void raiseFrontier(int input) {
    long frontier = openFrontiers.getMinimum();
    if (frontier <= merged.frontier()) return;
    merged = new Progress(Progress.NO_BARRIER, merged.watermark(), merged.pace(), 0, frontier);
    output.acceptMessage(input, merged);
  }

  private void releaseInputs() {
    for (int input = 0; input < inputCount; input++) {
      Deque<ExchangeMessage> messages = heldMessages.get(input);
      while (!messages.isEmpty() && !inputsAtBarrier.get(input)) {
        ExchangeMessage message = messages.remove();
        if (message instanceof Batch batch) heldByteCount -= batch.length();
        acceptMessage(input, message);
      }
    }
  }
}
