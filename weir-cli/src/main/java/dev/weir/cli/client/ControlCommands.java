package dev.weir.cli.client;

import dev.weir.cli.http.ApiClient;
import dev.weir.cli.http.ApiMessages;
import dev.weir.cli.job.JobWatcher;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change a running job or a worker. Each returns when the change is complete. */
public final class ControlCommands {
  private ControlCommands() {}

  /** A command on one job. */
  abstract static class JobCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "JOB", description = "The job's name.")
    String jobName = "";
  }

  /** {@code weir savepoint}. */
  @Command(description = "Take a checkpoint that is kept until it is deleted.")
  public static final class Savepoint extends JobCommand {
    @Option(names = "--delete", paramLabel = "N", description = "Delete this savepoint instead.")
    private @Nullable Long deletedSavepoint;

    @Override
    Result runCommand(ApiClient client) {
      if (deletedSavepoint != null) {
        client.deleteSavepoint(jobName, deletedSavepoint);
        return new Result(
            Map.of("deleted", deletedSavepoint),
            "Deleted the savepoint %s:%d.".formatted(jobName, deletedSavepoint));
      }
      long savepoint = client.createSavepoint(jobName);
      return new Result(
          new ApiMessages.Savepoint(savepoint),
          "Took the savepoint %s:%d.".formatted(jobName, savepoint));
    }
  }

  /** {@code weir stop}. */
  @Command(description = "Take a savepoint, publish it and stop the job.")
  public static final class Stop extends JobCommand {
    @Override
    Result runCommand(ApiClient client) {
      long savepoint = client.stopJob(jobName);
      return new Result(
          new ApiMessages.Savepoint(savepoint),
          "Stopped with the savepoint %s:%d.".formatted(jobName, savepoint));
    }
  }

  /** {@code weir cancel}. */
  @Command(description = "Stop a job at once. It can resume from its latest saved checkpoint.")
  public static final class Cancel extends JobCommand {
    @Override
    Result runCommand(ApiClient client) {
      client.cancelJob(jobName);
      // A first submission that is cancelled before a worker accepts it leaves no job.
      Optional<JobStatus> job = JobWatcher.findJob(client.getStatus(), jobName);
      return new Result(
          job.map(Object.class::cast).orElse(Map.of("cancelled", jobName)),
          job.map(JobStatus::state)
              .filter(state -> !state.isActive() && state != JobState.CANCELLED)
              .map(
                  state ->
                      "The job %s has already ended, and stays %s."
                          .formatted(jobName, state.name().toLowerCase(Locale.ROOT)))
              .orElse("Cancelled the job %s.".formatted(jobName)));
    }
  }

  /** {@code weir delete}. */
  @Command(
      description = "Delete a job that has ended, with its state and savepoints. Its output stays.")
  public static final class Delete extends JobCommand {
    @Override
    Result runCommand(ApiClient client) {
      client.deleteJob(jobName);
      return new Result(Map.of("deleted", jobName), "Deleted the job %s.".formatted(jobName));
    }
  }

  /** {@code weir rescale}. */
  @Command(description = "Take a checkpoint and restart from it with another parallelism.")
  public static final class Rescale extends JobCommand {
    @Option(
        names = "--parallelism",
        required = true,
        paramLabel = "N",
        description = "The new task count of each stage.")
    private int parallelism;

    @Override
    Result runCommand(ApiClient client) {
      client.rescaleJob(jobName, parallelism);
      JobStatus status = client.getJob(jobName);
      return new Result(status, describeResult(status));
    }

    private String describeResult(JobStatus status) {
      int currentParallelism = status.settings().parallelism();
      return currentParallelism == parallelism
          ? "The job %s now has parallelism %d.".formatted(jobName, parallelism)
          : "The job %s has parallelism %d, because a later command has replaced %d."
              .formatted(jobName, currentParallelism, parallelism);
    }
  }

  /** {@code weir drain}. */
  @Command(description = "Move all tasks off a worker, so that it can be stopped without replay.")
  public static final class Drain extends ClientCommand {
    @Parameters(paramLabel = "WORKER", description = "The worker's name, as in weir status.")
    private String workerName = "";

    @Override
    Result runCommand(ApiClient client) {
      client.drainWorker(workerName);
      return new Result(
          Map.of("drained", workerName), "The worker %s has no tasks.".formatted(workerName));
    }
  }
}
