package dev.weir.runtime.task;

import dev.weir.runtime.exchange.RecordPosition;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first exception that the engine has thrown into a task's user code, which may catch it.
 *
 * <p>Invariant: such an exception may leave a buffer or the store half written, so afterwards the
 * task emits nothing, accesses no state, sends no barrier, and fails with that exception.
 */
public final class FailureLatch {
  /** An exception, and the input record that was being processed. */
  public record Cause(Throwable thrown, int partition, long offset) {}

  private final RecordPosition position;
  private @Nullable Cause cause;
  private @Nullable Throwable visitorException;

  public FailureLatch(RecordPosition position) {
    this.position = position;
  }

  /** Records {@code thrown} unless an earlier exception is recorded, and returns the first. */
  public Cause recordFailure(Throwable thrown) {
    if (cause == null) cause = new Cause(thrown, position.partition, position.offset);
    return cause;
  }

  boolean hasFailure() {
    return cause != null;
  }

  /**
   * Throws if a failure is recorded. It runs wherever user code calls the engine or returns to it.
   */
  public void checkNoFailure() {
    if (cause != null) throw new IllegalStateException("The task has failed", cause.thrown());
  }

  /** Runs a call of the engine by user code. */
  void runCall(Runnable call) {
    checkNoFailure();
    try {
      call.run();
    } catch (Throwable thrown) {
      recordUnlessFromVisitor(thrown);
      throw thrown;
    }
  }

  /** Like {@link #runCall}, for a call with a result. */
  <T extends @Nullable Object> T computeResult(Supplier<T> call) {
    checkNoFailure();
    try {
      return call.get();
    } catch (Throwable thrown) {
      recordUnlessFromVisitor(thrown);
      throw thrown;
    }
  }

  /** Runs user code within a call that only reads state. Its own exceptions are not recorded. */
  void runVisitor(Runnable visitor) {
    var _ =
        testVisitor(
            () -> {
              visitor.run();
              return true;
            });
  }

  /** Like {@link #runVisitor}, for a visitor that can end its scan. */
  boolean testVisitor(BooleanSupplier visitor) {
    boolean continuesScan;
    try {
      continuesScan = visitor.getAsBoolean();
    } catch (Throwable thrown) {
      visitorException = thrown;
      throw thrown;
    }
    checkNoFailure();
    return continuesScan;
  }

  @SuppressWarnings("ReferenceEquality")
  private void recordUnlessFromVisitor(Throwable thrown) {
    if (thrown != visitorException) recordFailure(thrown);
  }
}
