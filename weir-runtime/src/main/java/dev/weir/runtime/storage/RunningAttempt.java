package dev.weir.runtime.storage;

import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One attempt of an S3 request. It must run on a virtual thread, whose interrupt closes a socket.
 */
final class RunningAttempt<T> extends FutureTask<T> {
  final S3Endpoint endpoint;
  final long startNanos = System.nanoTime();
  private final AtomicBoolean isAbandoned;
  private final Queue<RunningAttempt<T>> endedAttempts;

  /** The attempt adds itself to {@code endedAttempts} when it ends. */
  RunningAttempt(
      S3Endpoint endpoint,
      AtomicBoolean isAbandoned,
      Queue<RunningAttempt<T>> endedAttempts,
      Callable<T> request) {
    super(request);
    this.endpoint = endpoint;
    this.isAbandoned = isAbandoned;
    this.endedAttempts = endedAttempts;
  }

  /** Aborts the attempt without counting that as a failure of its endpoint. */
  void abandonAttempt() {
    isAbandoned.set(true);
    if (cancel(true)) endpoint.recordAbandonment();
  }

  /** Returns the result of an ended attempt, or throws its failure. */
  T getResult() throws IOException {
    if (state() == State.SUCCESS) return resultNow();
    switch (exceptionNow()) {
      case IOException failure -> throw failure;
      case RuntimeException failure -> throw failure;
      case Error failure -> throw failure;
      case Throwable failure -> throw new IllegalStateException(failure);
    }
  }

  @Override
  protected void done() {
    endedAttempts.add(this);
  }
}
