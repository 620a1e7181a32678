package dev.weir.runtime.task;

import dev.weir.api.graph.AsyncNode;
import dev.weir.runtime.exchange.RecordPosition;
import dev.weir.runtime.operator.Operator;
import dev.weir.runtime.operator.OperatorException;
import dev.weir.runtime.platform.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts one call for each record, and emits the results in input order, each at the position of
 * its record. A record is always accepted; the task stops while {@link #isFull}.
 */
final class AsyncOperator<T, R> implements Operator<T> {
  private record Input<T>(T record, RecordPosition position, AsyncCalls.Progress heldProgress) {}

  private record Call<T, R>(Input<T> input, CompletableFuture<R> result) {}

  private final AsyncNode<T, R> node;
  private final RecordPosition position;
  private final Operator<Object> consumer;
  private final Scheduler scheduler;
  private final Supplier<AsyncCalls.Progress> progressSupplier;
  private final Runnable resultListener;
  private final Queue<Call<T, R>> calls = new ArrayDeque<>();

  /** The records that one step has delivered beyond the limit. They follow {@link #calls}. */
  private final Queue<Input<T>> waitingInputs = new ArrayDeque<>();

  AsyncOperator(
      AsyncNode<T, R> node,
      RecordPosition position,
      Operator<Object> consumer,
      Scheduler scheduler,
      Supplier<AsyncCalls.Progress> progressSupplier,
      Runnable resultListener) {
    this.node = node;
    this.position = position;
    this.consumer = consumer;
    this.scheduler = scheduler;
    this.progressSupplier = progressSupplier;
    this.resultListener = resultListener;
  }

  @Override
  public void processRecord(T record) {
    position.checkBeforeBarrier();
    Input<T> input = new Input<>(record, position.copyRecordFields(), progressSupplier.get());
    if (isFull()) waitingInputs.add(input);
    else startCall(input);
  }

  int getWaitingCount() {
    return waitingInputs.size();
  }

  boolean isFull() {
    return countFreeCalls() == 0;
  }

  int countFreeCalls() {
    return node.maxCallCount() - calls.size();
  }

  /** Returns the progress that the oldest record holds back, or null if there is no record. */
  AsyncCalls.@Nullable Progress findHeldProgress() {
    Call<T, R> oldest = calls.peek();
    return oldest == null ? null : oldest.input().heldProgress();
  }

  /** Emits the oldest result if it is there. It leaves the position at some record. */
  boolean emitResult() {
    Call<T, R> oldest = calls.peek();
    if (oldest == null || !oldest.result().isDone()) return false;
    position.restoreRecordFields(oldest.input().position());
    consumer.processRecord(getResult(oldest.result()));
    calls.remove();
    Input<T> next = waitingInputs.poll();
    if (next != null) {
      position.restoreRecordFields(next.position());
      startCall(next);
    }
    return true;
  }

  private void startCall(Input<T> input) {
    try {
      CompletableFuture<R> result =
          scheduler.watchCall(
              Objects.requireNonNull(node.call().apply(input.record()), "The call returned null"),
              node.timeout());
      calls.add(new Call<>(input, result));
      var _ = result.whenComplete((_, _) -> resultListener.run());
    } catch (Exception exception) {
      throw OperatorException.attributeTo(node.name(), exception);
    }
  }

  private R getResult(CompletableFuture<R> result) {
    try {
      if (result.state() == CompletableFuture.State.FAILED)
        throw translateFailure(result.exceptionNow());
      return Objects.requireNonNull(result.join(), "The result of the call is null");
    } catch (Exception exception) {
      throw OperatorException.attributeTo(node.name(), exception);
    }
  }

  /** A timeout counts as an I/O failure, which the job retries more often before it halts. */
  private Exception translateFailure(Throwable failure) {
    return switch (failure) {
      case TimeoutException _ ->
          new UncheckedIOException(
              new IOException(
                  "The call has no result within timeout=%d ms"
                      .formatted(node.timeout().toMillis()),
                  failure));
      case Exception exception -> exception;
      default -> new IllegalStateException(failure);
    };
  }
}
