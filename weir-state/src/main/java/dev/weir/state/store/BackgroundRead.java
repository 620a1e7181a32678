package dev.weir.state.store;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A read of the runs that began when {@code sequence} was the last uploaded snapshot. The next
 * upload makes its result stale, because the rows that override it may then leave memory.
 */
record BackgroundRead<T>(int sequence, CompletableFuture<T> future) {
  /** Returns null if the read is stale, has failed or has not ended. */
  @Nullable T findResult(int durableSequence) {
    return sequence == durableSequence && future.state() == Future.State.SUCCESS
        ? future.resultNow()
        : null;
  }
}
