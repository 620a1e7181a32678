package dev.weir.runtime.task;

import dev.weir.api.graph.AsyncNode;
import dev.weir.runtime.exchange.RecordPosition;
import dev.weir.runtime.operator.Operator;
import dev.weir.runtime.platform.Scheduler;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The asynchronous operators of one task (journal/asynchronous-calls.md).
 *
 * <p>Invariant: no watermark or frontier passes a record that waits for a call, because each record
 * holds the progress that the task had announced before it. The task sends a barrier only when
 * {@link #hasCalls} is false, so no call is part of a checkpoint.
 */
final class AsyncCalls {
  /** What a task tells its receivers. Neither component ever decreases. */
  record Progress(long watermark, long frontier) {
    Progress computeMinimum(Progress other) {
      return new Progress(Math.min(watermark, other.watermark), Math.min(frontier, other.frontier));
    }
  }

  /** One read of a source stays below this, so only a call that emits many records waits. */
  private static final int MAX_WAITING_COUNT = 4096;

  private static final Duration POLL_PERIOD = Duration.ofMillis(1);

  private final RecordPosition position;
  private final TaskMeter meter;
  private final BooleanSupplier isCancelled;
  private final Scheduler scheduler;
  private final Runnable resultListener;
  private final List<AsyncOperator<?, ?>> operators = new ArrayList<>();
  private Progress announced = new Progress(Long.MIN_VALUE, 0);
  private Progress sent = announced;

  /** What the record holds whose result is being emitted, and passes on to a further call. */
  private @Nullable Progress emitting;

  AsyncCalls(
      RecordPosition position,
      Scheduler scheduler,
      TaskMeter meter,
      BooleanSupplier isCancelled,
      Runnable resultListener) {
    this.meter = meter;
    this.isCancelled = isCancelled;
    this.position = position;
    this.scheduler = scheduler;
    this.resultListener = resultListener;
  }

  <T, R> Operator<T> createOperator(AsyncNode<T, R> node, Operator<Object> consumer) {
    AsyncOperator<T, R> operator =
        new AsyncOperator<>(
            node,
            position,
            consumer,
            scheduler,
            () -> emitting == null ? announced : emitting,
            resultListener);
    // Consumers are created first, so this puts each operator before those that it feeds.
    operators.addFirst(operator);
    return record -> {
      operator.processRecord(record);
      if (operator.getWaitingCount() > MAX_WAITING_COUNT) drainWaitingRecords(operator);
    };
  }

  /** Holds the task's thread, because the call that emits the records cannot be suspended. */
  private void drainWaitingRecords(AsyncOperator<?, ?> operator) {
    RecordPosition current = position.copyRecordFields();
    Progress outerProgress = emitting;
    try {
      while (operator.getWaitingCount() > MAX_WAITING_COUNT / 2) {
        if (isCancelled.getAsBoolean()) throw new CancellationException("The task is cancelled");
        if (!emitResult(operator)) scheduler.sleepFor(POLL_PERIOD);
      }
    } catch (InterruptedIOException exception) {
      throw new UncheckedIOException(exception);
    }
    emitting = outerProgress;
    position.restoreRecordFields(current);
  }

  private boolean emitResult(AsyncOperator<?, ?> operator) {
    emitting = operator.findHeldProgress();
    if (!operator.emitResult()) return false;
    meter.countCall();
    return true;
  }

  boolean hasCalls() {
    return operators.stream().anyMatch(operator -> operator.findHeldProgress() != null);
  }

  int countFreeCalls() {
    int count = Integer.MAX_VALUE;
    for (AsyncOperator<?, ?> operator : operators)
      count = Math.min(count, operator.countFreeCalls());
    return count;
  }

  /** Returns the part of {@code progress} that may be sent now. */
  Progress limitProgress(Progress progress) {
    announced = progress;
    sent = computeReleasedProgress();
    return sent;
  }

  Progress getAnnouncedProgress() {
    return announced;
  }

  /** Emits the results that are due, and returns whether that releases some progress. */
  boolean emitResults() {
    RecordPosition current = position.copyRecordFields();
    for (AsyncOperator<?, ?> operator : operators) {
      boolean hasEmitted;
      do hasEmitted = emitResult(operator);
      while (hasEmitted);
    }
    emitting = null;
    position.restoreRecordFields(current);
    return !sent.equals(computeReleasedProgress());
  }

  private Progress computeReleasedProgress() {
    Progress released = announced;
    for (AsyncOperator<?, ?> operator : operators) {
      Progress held = operator.findHeldProgress();
      if (held != null) released = released.computeMinimum(held);
    }
    return released;
  }
}
