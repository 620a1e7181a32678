package dev.weir.runtime.exchange;

import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import dev.weir.runtime.exchange.ExchangeMessage.Credit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that a junction has sent on each output and that may not be processed yet.
 *
 * <p>Invariant: requests complete in order, so a completed one covers all bytes before it. The
 * delay of a request is therefore that of the slowest receiver, as the delay of a barrier is.
 */
final class CreditLedger {
  /** One credit request, which goes to each output that had bytes since the previous one. */
  static final class Request {
    final long sentNanos;

    /** The bytes that were in flight when it was sent. */
    final long inFlightByteCount;

    final long[] inFlightByteCountsByTask;

    /** The inputs that get a credit when it completes, once for each of their own requests. */
    final List<Integer> inputs;

    final BitSet pendingOutputs = new BitSet();

    /** The bytes since the previous request. */
    final long[] byteCountsByOutput;

    private final long[] byteCountsByTask;
    Credit slowestCredit = new Credit(0, 0, 0, 0);

    private Request(CreditLedger ledger, long nowNanos) {
      sentNanos = nowNanos;
      inFlightByteCount = ledger.outputBytes.getTotalByteCount();
      inputs = List.copyOf(ledger.waitingInputs);
      inFlightByteCountsByTask = ledger.taskBytes.copyByteCounts();
      byteCountsByOutput = ledger.outputBytes.takeUnrequestedBytes();
      byteCountsByTask = ledger.taskBytes.takeUnrequestedBytes();
      for (int output = 0; output < byteCountsByOutput.length; output++)
        pendingOutputs.set(output, byteCountsByOutput[output] > 0);
    }

    private void mergeCredit(Credit credit) {
      if (credit.queueNanos() >= slowestCredit.queueNanos()) slowestCredit = credit;
    }
  }

  private final InFlightBytes outputBytes;
  private final InFlightBytes taskBytes;

  /** The part of {@link #outputBytes} whose request waits only for other outputs. */
  private final long[] answeredByteCounts;

  private final List<Integer> waitingInputs = new ArrayList<>();
  private final Deque<Request> requests = new ArrayDeque<>();
  private long sentByteCount;

  CreditLedger(int outputCount, int taskCount) {
    outputBytes = new InFlightBytes(outputCount);
    taskBytes = new InFlightBytes(taskCount);
    answeredByteCounts = new long[outputCount];
  }

  void addBatch(int output, Batch batch) {
    outputBytes.addBytes(output, batch.length());
    taskBytes.addBytes(batch.receiverTask(), batch.length());
    sentByteCount += batch.length();
  }

  void addWaitingInput(int input) {
    waitingInputs.add(input);
  }

  boolean hasWaitingInputs() {
    return !waitingInputs.isEmpty();
  }

  long getSentByteCount() {
    return sentByteCount;
  }

  InFlightBytes getOutputBytes() {
    return outputBytes;
  }

  InFlightBytes getTaskBytes() {
    return taskBytes;
  }

  /** Returns the most bytes that the heaps behind one output may still hold. */
  long findMaxUnansweredByteCount() {
    long maxByteCount = 0;
    for (int output = 0; output < answeredByteCounts.length; output++)
      maxByteCount =
          Math.max(maxByteCount, outputBytes.getByteCount(output) - answeredByteCounts[output]);
    return maxByteCount;
  }

  /** Returns the age of the oldest incomplete request, or 0. */
  long measureWaitNanos(long nowNanos) {
    return requests.isEmpty() ? 0 : nowNanos - requests.getFirst().sentNanos;
  }

  /** Starts a request for all unrequested bytes and waiting inputs, and returns its outputs. */
  BitSet openRequest(long nowNanos) {
    Request request = new Request(this, nowNanos);
    requests.addLast(request);
    waitingInputs.clear();
    return (BitSet) request.pendingOutputs.clone();
  }

  /** Stops counting the unrequested bytes. */
  void forgetUnrequestedBytes() {
    for (InFlightBytes bytes : List.of(outputBytes, taskBytes))
      bytes.removeBytes(bytes.takeUnrequestedBytes());
  }

  /** Returns the oldest request that {@code output} has not answered. */
  Request findPendingRequest(int output) {
    for (Request request : requests) {
      if (request.pendingOutputs.get(output)) return request;
    }
    throw new IllegalStateException("Output " + output + " has no pending credit request");
  }

  void recordCredit(int output, Credit credit) {
    Request request = findPendingRequest(output);
    request.pendingOutputs.clear(output);
    answeredByteCounts[output] += request.byteCountsByOutput[output];
    request.mergeCredit(credit);
  }

  /** Removes and returns the oldest request if all of its outputs have answered. */
  @Nullable Request pollCompletedRequest() {
    if (requests.isEmpty() || !requests.getFirst().pendingOutputs.isEmpty()) return null;
    Request request = requests.removeFirst();
    outputBytes.removeBytes(request.byteCountsByOutput);
    for (int output = 0; output < answeredByteCounts.length; output++)
      answeredByteCounts[output] -= request.byteCountsByOutput[output];
    taskBytes.removeBytes(request.byteCountsByTask);
    Request next = requests.peekFirst();
    // If the next one has waited only for this one, this one's queue was the cause.
    if (next != null && next.pendingOutputs.isEmpty()) next.mergeCredit(request.slowestCredit);
    return request;
  }
}
