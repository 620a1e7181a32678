package dev.weir.runtime.storage;

import dev.weir.runtime.storage.S3Requester.Attempt;
import dev.weir.runtime.storage.S3Requester.Request;
import dev.weir.runtime.storage.S3Requester.Upload;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** One attempt of an S3 request, on a virtual thread, whose interrupt closes its socket. */
final class RunningAttempt<T> {
  final S3Endpoint endpoint;
  private final boolean isUpload;
  private final FutureTask<T> task;
  private volatile long startNanos = System.nanoTime();
  private volatile boolean hasPassedProbe;

  private RunningAttempt(
      S3Endpoint endpoint, Attempt attempt, Request<T> request, boolean isHedge) {
    this.endpoint = endpoint;
    isUpload = request instanceof Upload<T>;
    task = new FutureTask<>(() -> sendRequest(attempt, request, isHedge));
  }

  /** The attempt adds itself to {@code endedAttempts} when it ends. */
  static <T> RunningAttempt<T> startAttempt(
      S3Endpoint endpoint,
      Attempt attempt,
      Request<T> request,
      boolean isHedge,
      Queue<RunningAttempt<T>> endedAttempts) {
    RunningAttempt<T> running = new RunningAttempt<>(endpoint, attempt, request, isHedge);
    Thread.ofVirtual()
        .name("weir-s3-request")
        .start(
            () -> {
              // The SDK loads classes by name, and the inherited loader may be that of a job.
              Thread.currentThread().setContextClassLoader(RunningAttempt.class.getClassLoader());
              running.task.run();
              endedAttempts.add(running);
            });
    return running;
  }

  boolean isUpload() {
    return isUpload;
  }

  boolean hasPassedProbe() {
    return hasPassedProbe;
  }

  /** Returns the time since the attempt began, without that of its probe. */
  long getLatencyNanos() {
    return System.nanoTime() - startNanos;
  }

  /** Aborts the attempt without counting that as a failure of its endpoint. */
  void abandonAttempt() {
    if (task.cancel(true)) endpoint.recordSuspicion();
  }

  boolean isSuccess() {
    return task.state() == Future.State.SUCCESS;
  }

  boolean isRefused() {
    return task.state() == Future.State.FAILED && !S3Requester.isTransient(task.exceptionNow());
  }

  /** Returns the result of an ended attempt, or throws its failure. */
  T getResult() throws IOException {
    if (isSuccess()) return task.resultNow();
    switch (task.exceptionNow()) {
      case IOException failure -> throw failure;
      case RuntimeException failure -> throw failure;
      case Error failure -> throw failure;
      case Throwable failure -> throw new IllegalStateException(failure);
    }
  }

  private T sendRequest(Attempt attempt, Request<T> request, boolean isHedge) throws IOException {
    Request<T> probedRequest =
        _ -> {
          if (isHedge && request instanceof Upload<T> upload) {
            upload.sendProbe(attempt);
            startNanos = System.nanoTime();
          }
          hasPassedProbe = true;
          return request.sendAttempt(attempt);
        };
    endpoint.beginAttempt(attempt.index());
    try {
      return S3Requester.sendAndRecord(endpoint, attempt, probedRequest, task::isCancelled);
    } finally {
      endpoint.endAttempt();
    }
  }
}
