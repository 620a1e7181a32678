package dev.weir.runtime.storage;

import dev.weir.runtime.platform.ThreadScheduler;
import dev.weir.runtime.storage.S3Requester.Request;
import dev.weir.runtime.storage.S3Requester.Upload;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** One attempt of an S3 request, on a pooled thread, so that its caller can hedge or abandon it. */
final class RunningAttempt<T> {
  private static final Executor THREADS =
      Executors.newCachedThreadPool(ThreadScheduler.createThreadFactory("weir-s3-"));

  final S3Endpoint endpoint;
  private final S3Attempt attempt;
  private final boolean isUpload;
  private final FutureTask<T> task;
  private volatile long startNanos = System.nanoTime();
  private volatile boolean hasPassedProbe;

  private RunningAttempt(
      S3Endpoint endpoint, S3Attempt attempt, Request<T> request, boolean isHedge) {
    this.endpoint = endpoint;
    this.attempt = attempt;
    isUpload = request instanceof Upload<T>;
    task = new FutureTask<>(() -> sendRequest(request, isHedge));
  }

  /** The attempt adds itself to {@code endedAttempts} when it ends. */
  static <T> RunningAttempt<T> startAttempt(
      S3Endpoint endpoint,
      S3Attempt attempt,
      Request<T> request,
      boolean isHedge,
      Queue<RunningAttempt<T>> endedAttempts) {
    RunningAttempt<T> running = new RunningAttempt<>(endpoint, attempt, request, isHedge);
    THREADS.execute(
        () -> {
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

  long getIdleNanos() {
    return attempt.getIdleNanos();
  }

  /** Aborts the attempt without counting that as a failure of its endpoint. */
  void abandonAttempt() {
    if (!task.cancel(true)) return;
    attempt.abortRequests("The attempt was abandoned");
    endpoint.recordSuspicion();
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

  private T sendRequest(Request<T> request, boolean isHedge) throws IOException {
    Request<T> probedRequest =
        _ -> {
          if (isHedge && request instanceof Upload<T> upload) {
            upload.sendProbe(attempt);
            startNanos = System.nanoTime();
          }
          hasPassedProbe = true;
          return request.sendAttempt(attempt);
        };
    endpoint.beginAttempt(attempt);
    try {
      return S3Requester.sendAndRecord(endpoint, attempt, probedRequest, task::isCancelled);
    } finally {
      endpoint.endAttempt(attempt);
    }
  }
}
