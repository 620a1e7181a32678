package dev.weir.cli.run;

import dev.weir.cli.console.Failures;
import dev.weir.cli.job.JobWatcher;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.RequestException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Stops the job of {@code weir run} with a savepoint on SIGTERM and SIGINT, until it is closed. */
final class TerminationHook implements AutoCloseable {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

  /** A stop reads all state, which extends {@link #STOP_TIMEOUT} at this rate. */
  private static final long MIN_READ_BYTES_PER_SECOND = 10 << 20;

  private final ClusterControl control;
  private final String jobName;
  private final TerminationSavepoint terminationSavepoint;
  private final Thread thread = new Thread(this::stopJob, "weir-stop");
  private volatile boolean isClosed;
  private volatile boolean isTerminating;

  private TerminationHook(
      ClusterControl control, String jobName, TerminationSavepoint terminationSavepoint) {
    this.control = control;
    this.jobName = jobName;
    this.terminationSavepoint = terminationSavepoint;
  }

  static TerminationHook installHook(
      ClusterControl control, String jobName, TerminationSavepoint terminationSavepoint) {
    TerminationHook hook = new TerminationHook(control, jobName, terminationSavepoint);
    Runtime.getRuntime().addShutdownHook(hook.thread);
    return hook;
  }

  /**
   * Stops a job whose run has ended by a halt as the hook would have, so that it can be upgraded.
   */
  static void stopHaltedJob(
      ClusterControl control, JobStatus job, TerminationSavepoint terminationSavepoint)
      throws IOException {
    try {
      long savepoint = control.stopJob(job.name()).join();
      if (!job.savepoints().contains(savepoint)) terminationSavepoint.recordSavepoint(savepoint);
    } catch (CompletionException exception) {
      // With unpublished output, the job can still get a jar with the same parameters.
      if (!(exception.getCause() instanceof RequestException)) throw exception;
    }
  }

  /** Returns whether a signal has arrived; if so, only after the hook has ended. */
  boolean waitIfRunning() throws InterruptedException {
    if (!isTerminating) return false;
    thread.join();
    return true;
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private long computeTimeoutSeconds()
      throws ExecutionException, TimeoutException, InterruptedException {
    ClusterStatus status = control.getStatus().get(STOP_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    long stateByteCount =
        JobWatcher.findJob(status, jobName).stream()
            .flatMap(job -> job.checkpoints().stream())
            .mapToLong(JobStatus.CheckpointStatus::stateByteCount)
            .max()
            .orElse(0);
    return STOP_TIMEOUT.toSeconds() + stateByteCount / MIN_READ_BYTES_PER_SECOND;
  }

  private void stopJob() {
    if (isClosed) return;
    isTerminating = true;
    try {
      CompletableFuture<Long> stop = control.stopJob(jobName);
      long savepoint = stop.get(computeTimeoutSeconds(), TimeUnit.SECONDS);
      terminationSavepoint.recordSavepoint(savepoint);
      System.err.printf("Stopped at checkpoint %d. The same command resumes the job.%n", savepoint);
    } catch (ExecutionException | TimeoutException | InterruptedException | IOException failure) {
      System.err.printf(
          "weir: No last checkpoint was taken (%s). The same command resumes from the previous one.%n",
          Failures.describeFailure(failure));
    }
  }
}
