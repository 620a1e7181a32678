package dev.weir.cli.run;

import dev.weir.cli.cluster.ClusterDirectory;
import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.console.Ranges;
import dev.weir.cli.job.ExpiredBills;
import dev.weir.cli.job.JobJar;
import dev.weir.cli.job.JobOptions;
import dev.weir.cli.job.JobWatcher;
import dev.weir.cli.node.FaultTrigger;
import dev.weir.cli.node.WorkerOptions;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.SavepointOrigin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code weir run}. */
@Command(
    description = "Run a job in this process. The same command resumes it.",
    customSynopsis = "weir run JOB --directory=STATE [OPTIONS] [JOB FLAGS]",
    footer = JobOptions.JOB_FLAGS_HELP)
public final class RunCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  @Parameters(index = "0", paramLabel = "JOB", description = "meter, or a job in --jar.")
  private String jobType = "";

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "STATE",
      description = "Holds the job's checkpoints and metadata.")
  private Path root = Path.of("");

  @Mixin private final JobOptions options = new JobOptions();
  @Mixin private final WorkerOptions resources = new WorkerOptions();

  @Option(
      names = "--upgrade",
      description =
          "Accept changed parameters. The previous run must have ended by SIGTERM or a halt.")
  private boolean isUpgrade;

  @Option(
      names = "--from-import",
      paramLabel = "NAME",
      description = "Start with a copy of the state that weir state import has built.")
  private @Nullable String importName;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "Serve the API and dashboard on loopback, for commands with --cluster STATE.")
  private @Nullable Integer httpPort;

  /** Off by default: it lets whoever can write the file kill the process. For fault tests only. */
  @Option(names = "--fault-trigger", hidden = true)
  private @Nullable Path faultTrigger;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (httpPort != null) Ranges.checkPort("--http-port", httpPort);
    SavepointOrigin origin =
        importName == null
            ? null
            : SavepointOrigin.forImport(importName, /* isInputReplaced= */ false);
    Optional<JobJar> jar = options.readJar();
    // A first command with a wrong flag creates no state. A later one may omit saved flags.
    JobDefinition definition =
        Files.exists(new ClusterDirectory(root).getZooKeeperDirectory())
            ? null
            : options.captureDefinition(jobType, jar, /* previous= */ null);
    JobSettings defaults = JobOptions.createDefaultSettings(resources.getCoreCount());
    if (options.overrideSettings(defaults).minWorkerCount() > 1) {
      throw new CommandException(
          ExitCode.USAGE, "--min-workers is above 1, but weir run has one worker");
    }
    TerminationSavepoint terminationSavepoint = new TerminationSavepoint(jobType, root);
    try (LocalEngine engine =
        new LocalEngine(
            new ClusterDirectory(root),
            resources.getCoreCount(),
            httpPort,
            FaultTrigger.createObserver(faultTrigger),
            terminationSavepoint::retainSavepoint)) {
      List<JobStatus> jobs = selectOwnJob(engine.waitUntilLeader().jobs());
      JobSubmission previous =
          jobs.isEmpty() ? null : engine.getControl().getSubmission(jobType).join();
      if (definition == null || previous != null)
        definition =
            options.captureDefinition(
                jobType, jar, previous == null ? null : previous.definition());
      if (previous != null && origin != null && hasStartedFrom(previous, origin)) origin = null;
      // After a crash, the command of an upgrade still unsets a flag that only the old jar read.
      boolean isRepeatedUpgrade =
          isUpgrade
              && previous != null
              && jar.isPresent()
              && jar.get().getObjectName().equals(previous.definition().jarObject());
      if (!isRepeatedUpgrade)
        options.checkUnsetFlags(previous == null ? null : previous.definition());
      // A saved job has run without the flag, and must be able to resume.
      if (jobs.isEmpty() || isUpgrade) options.checkFlagsUnambiguous();
      // The worker also verifies the savepoint of a halted job.
      engine.startWorker(resources);
      for (JobStatus job : jobs) {
        if (isUpgrade && job.state() == JobState.HALTED)
          TerminationHook.stopHaltedJob(engine.getControl(), job, terminationSavepoint);
        // A decision on a record stands, also when the record is replayed in a later run.
        defaults =
            new JobSettings(
                defaults.parallelism(),
                defaults.checkpointIntervalMillis(),
                1,
                job.settings().clockJumpDecisions());
      }
      if (jar.isPresent()) {
        jar.get().storeJar(engine.getObjects());
      }
      JobSettings settings = options.overrideSettings(defaults);
      try {
        runJob(
            engine.getControl(),
            options.addDeclarations(
                new JobSubmission(jobType, definition, settings, isUpgrade, origin)),
            terminationSavepoint);
      } finally {
        engine.collectDefinitions();
      }
    }
    return 0;
  }

  /** Such a job resumes from its own checkpoint, also after its import was deleted. */
  private static boolean hasStartedFrom(JobSubmission previous, SavepointOrigin requested) {
    JobSubmission.Stored stored = previous.stored();
    SavepointOrigin origin = stored == null ? null : stored.origin();
    return origin != null && origin.jobName().equals(requested.jobName());
  }

  /** Returns no job for a new directory. Others may have been submitted through the HTTP API. */
  private List<JobStatus> selectOwnJob(List<JobStatus> jobs) {
    List<JobStatus> ownJobs = jobs.stream().filter(job -> job.name().equals(jobType)).toList();
    if (ownJobs.isEmpty() && !jobs.isEmpty()) {
      throw new CommandException(
          ExitCode.REFUSED,
          "--directory=%s holds the state of the job %s, not of %s"
              .formatted(root, jobs.getFirst().name(), jobType));
    }
    return ownJobs;
  }

  private void runJob(
      ClusterControl control, JobSubmission submission, TerminationSavepoint terminationSavepoint)
      throws IOException, InterruptedException {
    control.submitJob(submission).join();
    try (TerminationHook hook =
        TerminationHook.installHook(control, jobType, terminationSavepoint)) {
      terminationSavepoint.deleteRecordedSavepoint(control, getJob(control).savepoints());
      if (submission.origin() != null || submission.isUpgrade())
        ExpiredBills.printNotice(() -> getJob(control), System.err);
      JobStatus job = JobWatcher.waitUntilEnded(() -> getJob(control), POLL_INTERVAL, System.err);
      if (!hook.waitIfRunning() || job.state() != JobState.STOPPED) {
        System.out.println(JobWatcher.checkFinished(job, "of this run"));
      }
    }
  }

  private JobStatus getJob(ClusterControl control) {
    return JobWatcher.getJob(control.getStatus().join(), jobType);
  }
}
