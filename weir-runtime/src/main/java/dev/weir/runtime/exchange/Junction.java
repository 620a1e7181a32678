package dev.weir.runtime.exchange;

import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import dev.weir.runtime.exchange.ExchangeMessage.Credit;
import dev.weir.runtime.exchange.ExchangeMessage.CreditRequest;
import dev.weir.runtime.exchange.ExchangeMessage.OrderStatus;
import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import java.util.function.LongSupplier;

/**
 * One node on the path of a shuffle. It aligns the barriers of its inputs, and routes their batches
 * to its outputs. It never waits for credit: it passes credit requests on and credits back, so the
 * senders' windows bound the whole path. Not thread-safe.
 *
 * <p>Invariant: on each output, progress and credit requests follow all batches accepted before.
 */
final class Junction {
  /** The neighbors of a junction. */
  interface Ports {
    void sendMessage(int output, ExchangeMessage message);

    void completeRequest(CreditLedger.Request request);
  }

  static final Progress INITIAL_PROGRESS =
      new Progress(Progress.NO_BARRIER, Long.MIN_VALUE, Pace.NO_BACKLOG, 0, 0);

  private static final CreditRequest CREDIT_REQUEST = new CreditRequest();

  private final int[] outputsByTask;
  private final int outputCount;
  private final LongSupplier clock;
  private final Ports ports;
  private final BarrierAligner aligner;
  private final BatchMerger merger;
  private final CreditLedger ledger;
  private Progress progress = INITIAL_PROGRESS;
  private Progress sentProgress = progress;
  private boolean isFlushDue;
  private boolean isRequestDue;

  Junction(
      int inputCount,
      int outputCount,
      int[] outputsByTask,
      long firstCheckpoint,
      LongSupplier clock,
      Ports ports) {
    this.outputCount = outputCount;
    this.outputsByTask = outputsByTask;
    this.clock = clock;
    this.ports = ports;
    aligner = new BarrierAligner(inputCount, firstCheckpoint, this::routeMessage);
    merger =
        new BatchMerger(
            outputsByTask.length,
            batch -> ports.sendMessage(outputsByTask[batch.receiverTask()], batch));
    ledger = new CreditLedger(outputCount, outputsByTask.length);
  }

  BarrierAligner getAligner() {
    return aligner;
  }

  CreditLedger getLedger() {
    return ledger;
  }

  /** Returns whether somebody waits for the next {@link #flushMessages}. */
  boolean isFlushDue() {
    return isFlushDue;
  }

  /** Makes the next flush request credit for this junction itself. */
  void requestCredit() {
    isRequestDue = true;
    isFlushDue = true;
  }

  void acceptMessage(int input, ExchangeMessage message) {
    aligner.acceptMessage(input, message);
  }

  void acceptCredit(int output, Credit credit) {
    ledger.recordCredit(output, credit);
    completeRequests();
  }

  /** Sends the waiting batches, then a credit request if one is due, and then any new progress. */
  void flushMessages() {
    isFlushDue = false;
    merger.flushBatches();
    if (ledger.hasWaitingInputs()
        || (isRequestDue && ledger.getOutputBytes().getTotalUnrequestedByteCount() > 0)) {
      ledger.openRequest(clock.getAsLong()).stream()
          .forEach(output -> ports.sendMessage(output, CREDIT_REQUEST));
      completeRequests();
    }
    isRequestDue = false;
    if (!progress.isBarrier()
        && progress.watermark() == sentProgress.watermark()
        && progress.frontier() == sentProgress.frontier()
        && progress.pace().equals(sentProgress.pace())) return;
    sentProgress = progress;
    progress =
        new Progress(
            Progress.NO_BARRIER, progress.watermark(), progress.pace(), 0, progress.frontier());
    for (int output = 0; output < outputCount; output++) ports.sendMessage(output, sentProgress);
  }

  private void routeMessage(int input, ExchangeMessage message) {
    switch (message) {
      case Batch batch -> {
        ledger.addBatch(outputsByTask[batch.receiverTask()], batch);
        merger.addBatch(batch);
      }
      case CreditRequest _ -> {
        ledger.addWaitingInput(input);
        isFlushDue = true;
      }
      case Progress merged -> {
        progress = merged;
        isFlushDue = true;
        if (merged.isBarrier()) {
          flushMessages();
          // The checkpoint itself waits for these bytes, so a light load needs no credit at all.
          ledger.forgetUnrequestedBytes();
        }
      }
      case Credit _, OrderStatus _ ->
          throw new IllegalArgumentException("Input " + input + " sent " + message);
    }
  }

  private void completeRequests() {
    CreditLedger.Request request;
    while ((request = ledger.pollCompletedRequest()) != null) ports.completeRequest(request);
  }
}
