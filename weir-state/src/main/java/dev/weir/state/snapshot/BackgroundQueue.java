package dev.weir.state.snapshot;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** Runs jobs on an executor in order, a limited number at a time. No thread blocks on a job. */
public final class BackgroundQueue {
  private final Executor executor;
  private final int maxRunningCount;
  private final ArrayDeque<Runnable> waitingJobs = new ArrayDeque<>();
  private int runningCount;

  public BackgroundQueue(Executor executor, int maxRunningCount) {
    this.executor = executor;
    this.maxRunningCount = maxRunningCount;
  }

  public void submitJob(Runnable job) {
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
