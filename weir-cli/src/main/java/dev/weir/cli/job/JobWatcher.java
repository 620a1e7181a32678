package dev.weir.cli.job;

import static dev.weir.cli.console.Formats.formatCount;
import static dev.weir.cli.console.Formats.formatLine;
import static dev.weir.cli.console.Formats.formatMillis;

import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobStatus.StageStatus;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Supplier;

/** Follows a job until it ends, and prints its progress. */
public final class JobWatcher {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MAX_GROWN_PAUSE = Duration.ofMillis(250);
  private static final int PAUSES_PER_DURATION = 40;

  private JobWatcher() {}

  public static Optional<JobStatus> findJob(ClusterStatus status, String jobName) {
    return status.jobs().stream().filter(job -> job.name().equals(jobName)).findFirst();
  }

  public static JobStatus getJob(ClusterStatus status, String jobName) {
    return findJob(status, jobName)
        .orElseThrow(
            () ->
                new CommandException(
                    ExitCode.NOT_FOUND, "The cluster has no job named " + jobName));
  }

  /**
   * Returns the status with which the job ended. A status costs CPU time, so the pause grows from
   * {@code pollInterval} as long as it stays a small part of the job's duration.
   */
  public static JobStatus waitUntilEnded(
      Supplier<JobStatus> statusSource, Duration pollInterval, PrintStream progress)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    long printedNanos = startNanos;
    while (true) {
      JobStatus job = statusSource.get();
      if (!job.state().isActive()) return job;
      if (System.nanoTime() - printedNanos >= PROGRESS_INTERVAL.toNanos()) {
        printedNanos = System.nanoTime();
        progress.println(describeProgress(job));
      }
      long pauseNanos =
          Math.min(
              (System.nanoTime() - startNanos) / PAUSES_PER_DURATION, MAX_GROWN_PAUSE.toNanos());
      Thread.sleep(Duration.ofNanos(Math.max(pollInterval.toNanos(), pauseNanos)));
    }
  }

  /**
   * Returns one line on a finished job, and throws for a job that ended in any other way.
   *
   * @param countingPeriod tells the user what the row counts cover, which is one leader's term
   */
  public static String checkFinished(JobStatus job, String countingPeriod) {
    if (job.state() != JobState.FINISHED) {
      throw new CommandException(
          ExitCode.JOB_ENDED,
          "The job %s is %s: %s".formatted(job.name(), formatState(job), job.message()));
    }
    // The counts show at once when a job has rejected its input, or has found none.
    StringJoiner rowCounts = new StringJoiner(" ").setEmptyValue("none");
    job.savedRowCounts().forEach((stream, rowCount) -> rowCounts.add(stream + "=" + rowCount));
    return "The job %s finished; checkpoint %d is published. Rows %s: %s."
        .formatted(job.name(), job.publishedCheckpoint(), countingPeriod, rowCounts);
  }

  public static String describeProgress(JobStatus job) {
    return "%-9s %11s records/s  checkpoint %d  published %d  lag %s  %s"
        .formatted(
            formatState(job),
            formatCount(getInputRate(job)),
            job.latestCheckpoint(),
            job.publishedCheckpoint(),
            formatMillis(job.lagMillis()),
            formatLine(job.message()));
  }

  public static String formatState(JobStatus job) {
    return job.state().name().toLowerCase(Locale.ROOT);
  }

  /** Returns the records per second of all sources. */
  public static double getInputRate(JobStatus job) {
    return job.stages().stream()
        .filter(stage -> stage.inputStages().isEmpty())
        .mapToDouble(StageStatus::recordsPerSecond)
        .sum();
  }
}
