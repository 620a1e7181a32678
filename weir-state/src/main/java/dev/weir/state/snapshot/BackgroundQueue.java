package dev.weir.state.snapshot;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** Runs optional work on an executor in order, a few jobs at a time. Nothing ever waits for it. */
public final class BackgroundQueue {
  private final Executor executor;
  private final int maxRunningCount;
  private final ArrayDeque<Runnable> waitingJobs = new ArrayDeque<>();
  private int runningCount;

  public BackgroundQueue(Executor executor, int maxRunningCount) {
    this.executor = executor;
    this.maxRunningCount = maxRunningCount;
  }

  void submitJob(Runnable job) {
    synchronized (this) {
      waitingJobs.add(job);
      if (runningCount == maxRunningCount) return;
      runningCount++;
    }
    try {
      executor.execute(this::runJobs);
    } catch (RejectedExecutionException e) {
      endRunner(); // The executor is shutting down.
    }
  }

  private void runJobs() {
    Runnable job = takeJobOrEndRunner();
    try {
      for (; job != null; job = takeJobOrEndRunner()) job.run();
    } finally {
      if (job != null) endRunner();
    }
  }

  private synchronized @Nullable Runnable takeJobOrEndRunner() {
    if (waitingJobs.isEmpty()) endRunner();
    return waitingJobs.poll();
  }

  private synchronized void endRunner() {
    runningCount--;
  }
}
