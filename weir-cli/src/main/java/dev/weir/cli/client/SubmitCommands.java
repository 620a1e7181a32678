package dev.weir.cli.client;

import dev.weir.api.ConfigurationException;
import dev.weir.cli.console.CommandException;
import dev.weir.cli.http.ApiClient;
import dev.weir.cli.job.ExpiredBills;
import dev.weir.cli.job.JobFlags;
import dev.weir.cli.job.JobJar;
import dev.weir.cli.job.JobOptions;
import dev.weir.cli.job.JobWatcher;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.ClusterStatus.WorkerStatus;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.restore.DroppedNames;
import dev.weir.state.KeyGroups;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that start a job on a cluster. */
public final class SubmitCommands {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final int MAX_CONFLICT_COUNT = 5;

  private SubmitCommands() {}

  /** Sends a submission and optionally waits for the job's end. */
  abstract static class SubmissionCommand extends ClientCommand {
    @Parameters(
        index = "0",
        paramLabel = "JOB",
        description =
            "submit: meter, or a job in --jar. resume, upgrade: its name in the cluster. restore: the name of its backups.")
    String job = "";

    @Mixin final JobOptions options = new JobOptions();

    /** How often another request has changed the job after this command had read it. */
    int conflictCount;

    @Option(names = "--wait", description = "Wait until the job ends; exit with 0 if it finished.")
    private boolean shouldWait;

    abstract JobSubmission createSubmission(ApiClient client, Optional<JobJar> jar)
        throws IOException;

    /** Returns the verb that describes what was done. */
    abstract String sendSubmission(ApiClient client, JobSubmission submission);

    @Override
    Result runCommand(ApiClient client) throws IOException, InterruptedException {
      Optional<JobJar> jar = options.readJar();
      JobSubmission submission = createSubmission(client, jar);
      options.checkFlagsUnambiguous();
      jar.ifPresent(client::uploadJar);
      String verb = sendUntilNoConflict(client, submission, jar);
      String name = submission.name();
      if (submission.origin() != null || this instanceof ChangeCommand)
        ExpiredBills.printNotice(() -> client.getJob(name), System.err);
      if (!shouldWait) {
        return new Result(client.getJob(name), "%s the job %s.".formatted(verb, name));
      }
      JobStatus status =
          JobWatcher.waitUntilEnded(() -> client.getJob(name), POLL_INTERVAL, System.err);
      return new Result(status, JobWatcher.checkFinished(status, "since the leader started"));
    }

    /** After a conflict, applies the command's flags to the job's new submission. */
    private String sendUntilNoConflict(
        ApiClient client, JobSubmission submission, Optional<JobJar> jar) throws IOException {
      try {
        return sendSubmission(client, submission);
      } catch (CommandException exception) {
        if (!JobSubmission.CONFLICT_MESSAGE.equals(exception.getMessage())) throw exception;
        conflictCount++;
        if (conflictCount == MAX_CONFLICT_COUNT) throw exception;
        return sendUntilNoConflict(client, createSubmission(client, jar), jar);
      }
    }
  }

  /** {@code weir submit}. */
  @Command(
      description = "Start a job on a cluster.",
      customSynopsis = "weir submit JOB [OPTIONS] [JOB FLAGS]",
      footer = JobOptions.JOB_FLAGS_HELP)
  public static final class Submit extends SubmissionCommand {
    private static final Pattern SAVEPOINT_PATTERN = Pattern.compile("(.+):(\\d{1,18})");

    @Option(
        names = "--name",
        paramLabel = "NAME",
        description = "The name in the cluster. Default: JOB.")
    private @Nullable String name;

    @Option(
        names = "--from-savepoint",
        paramLabel = "JOB:N",
        description = "Start with a copy of another job's state. JOB is its name or its id.")
    private @Nullable String savepoint;

    @Option(
        names = "--from-import",
        paramLabel = "NAME",
        description = "Start with a copy of the state that weir state import has built.")
    private @Nullable String importName;

    @Option(
        names = "--replace-input",
        description = "With --from-savepoint or --from-import: read the input from its start.")
    private boolean isInputReplaced;

    // Off by default, because the two outputs may then lack or repeat rows. Turn it on if the old
    // output is lost or not needed. See journal/kafka-publication-rule.md.
    @Option(
        names = "--ignore-old-output",
        description = "With --from-savepoint JOB:N: do not check that the old output has N.")
    private boolean isOldOutputIgnored;

    @Override
    JobSubmission createSubmission(ApiClient client, Optional<JobJar> jar) throws IOException {
      String jobName = Objects.requireNonNullElse(name, job);
      ClusterStatus status = client.getStatus();
      JobDefinition previous =
          JobWatcher.findJob(status, jobName).isPresent()
              ? client.getSubmission(jobName).definition()
              : null;
      JobDefinition definition = options.captureDefinition(job, jar, previous);
      options.checkUnsetFlags(previous);
      JobSettings settings = options.overrideSettings(getDefaults(status, jobName));
      return options.addDeclarations(
          new JobSubmission(jobName, definition, settings, false, parseOrigin()));
    }

    @Override
    String sendSubmission(ApiClient client, JobSubmission submission) {
      client.submitJob(submission);
      return "Submitted";
    }

    /** A job that exists keeps its settings; a new one gets a task for each core. */
    private static JobSettings getDefaults(ClusterStatus status, String jobName) {
      int coreCount = status.workers().stream().mapToInt(WorkerStatus::coreCount).sum();
      return JobWatcher.findJob(status, jobName)
          .map(JobStatus::settings)
          .orElse(JobOptions.createDefaultSettings(Math.clamp(coreCount, 1, KeyGroups.COUNT)));
    }

    private @Nullable SavepointOrigin parseOrigin() {
      if (savepoint == null) {
        if (importName != null) return SavepointOrigin.forImport(importName, isInputReplaced);
        if (!isInputReplaced && !isOldOutputIgnored) return null;
        throw new ConfigurationException(
            (isInputReplaced ? "--replace-input" : "--ignore-old-output")
                + " needs --from-savepoint");
      }
      if (importName != null)
        throw new ConfigurationException("--from-import cannot be given with --from-savepoint");
      Matcher matcher = SAVEPOINT_PATTERN.matcher(savepoint);
      if (!matcher.matches()) {
        throw new ConfigurationException(
            "Invalid --from-savepoint=%s: expected JOB:N, such as meter:7".formatted(savepoint));
      }
      return new SavepointOrigin(
          matcher.group(1), Long.parseLong(matcher.group(2)), isInputReplaced, isOldOutputIgnored);
    }
  }

  /** {@code weir resume}. */
  @Command(
      description =
          "Continue a stopped, cancelled or halted job. A new --jar, job flag or content of a flag's file upgrades it;"
              + " the other flags keep their values.")
  public static final class Resume extends ChangeCommand {
    @Override
    String sendSubmission(ApiClient client, JobSubmission submission) {
      client.submitJob(submission);
      return "Resumed";
    }
  }

  /** {@code weir upgrade}. */
  @Command(
      description =
          "Switch a running job to a new --jar, job flags or settings at a savepoint. The other flags keep their values. If a check fails, the job continues unchanged.")
  public static final class Upgrade extends ChangeCommand {
    @Override
    String sendSubmission(ApiClient client, JobSubmission submission) {
      client.upgradeJob(submission);
      return "Upgraded";
    }
  }

  /** {@code weir restore}. */
  @Command(
      description =
          "Start a job from a backup in this cluster's snapshot store, with the jar, flags and settings in it. Give it a new --output, and --input if that is a mirror.")
  public static final class Restore extends ChangeCommand {
    @Option(
        names = "--checkpoint",
        paramLabel = "N",
        description = "Restore the backup of this checkpoint. Default: the latest.")
    private @Nullable Long checkpoint;

    @Option(
        names = "--name",
        paramLabel = "NAME",
        description = "The name in the cluster. Default: JOB.")
    private @Nullable String name;

    @Override
    JobSubmission createSubmission(ApiClient client, Optional<JobJar> jar) throws IOException {
      JobSubmission backup = client.getBackupSubmission(job, checkpoint);
      JobSubmission changed = changeSubmission(client, jar, backup);
      checkOutputsNamed(backup.definition(), changed.isUpgrade());
      return options.addDeclarations(
          new JobSubmission(
              Objects.requireNonNullElse(name, job),
              changed.definition(),
              changed.settings(),
              /* isUpgrade= */ false,
              backup.origin()));
    }

    /** A new job never inherits the location of a sink. An unchanged job was not captured. */
    private void checkOutputsNamed(JobDefinition backup, boolean isChanged) {
      if (!isChanged)
        throw new ConfigurationException(
            "A restored job needs new outputs. Pass --output, or the job's own flag for them.");
      for (String flag : options.selectKeptFlags(backup).keySet()) {
        if (JobFlags.isOutputFlag(flag) || options.getSinkLocationFlags().contains(flag))
          throw new ConfigurationException(
              "The backup has --%1$s, and a restored job needs new outputs. Pass that flag, or add --unset %1$s."
                  .formatted(flag));
      }
    }

    @Override
    String sendSubmission(ApiClient client, JobSubmission submission) {
      client.submitJob(submission);
      return "Restored backup %s:%d as"
          .formatted(job, Objects.requireNonNull(submission.origin()).checkpoint());
    }
  }

  /** Builds a submission from that of an existing job, and the flags that change it. */
  abstract static class ChangeCommand extends SubmissionCommand {
    @Override
    JobSubmission createSubmission(ApiClient client, Optional<JobJar> jar) throws IOException {
      return changeSubmission(client, jar, client.getSubmission(job));
    }

    JobSubmission changeSubmission(ApiClient client, Optional<JobJar> jar, JobSubmission previous)
        throws IOException {
      JobDefinition definition = previous.definition();
      Map<String, String> newFlags = options.parseJobFlags();
      List<String> removedFlags = options.getUnsetFlags();
      options
          .getFiles()
          .keepStreams(definition, options.selectKeptFlags(definition), newFlags, System.err);
      boolean isUpgrade =
          jar.isPresent()
              || !newFlags.isEmpty()
              || !removedFlags.isEmpty()
              || options.getFiles().hasChangedFile(definition, System.err);
      if (isUpgrade) {
        Map<String, String> flags = new TreeMap<>(definition.flags());
        for (String flag : removedFlags) {
          // The conflicting request may have removed the flag.
          // A new jar or flag may change the default of a flag that the job has never had.
          boolean mayChangeDefault =
              (jar.isPresent() || !newFlags.isEmpty())
                  && !JobFlags.isOutputFlag(flag)
                  && !flag.equals(DroppedNames.JAR_FLAG);
          if (flags.remove(flag) == null && conflictCount == 0 && !mayChangeDefault) {
            throw new ConfigurationException(
                "Invalid --unset=%s: the job's flags are %s".formatted(flag, flags.keySet()));
          }
        }
        checkPathsUnambiguous(newFlags, Path.of(definition.workingDirectory()));
        flags.putAll(newFlags);
        definition =
            options.captureDefinition(
                definition.jobType(),
                jar.isPresent() ? jar.get().getObjectName() : definition.jarObject(),
                objectName ->
                    jar.isPresent() ? jar.get().getContent() : client.fetchJar(objectName),
                flags,
                Path.of(definition.workingDirectory()));
        if (conflictCount == 0) options.checkUnsetFlags(previous.definition());
      }
      JobSubmission.Stored stored = previous.stored();
      return options.addDeclarations(
          new JobSubmission(
              job,
              definition,
              options.overrideSettings(previous.settings()),
              isUpgrade,
              null,
              stored == null ? null : stored.digest(),
              null,
              List.of(),
              false));
    }

    /** The job resolves all paths against one directory, which the kept flags fix. */
    private static void checkPathsUnambiguous(Map<String, String> flags, Path jobDirectory) {
      if (jobDirectory.equals(Path.of("").toAbsolutePath())) return;
      flags.forEach(
          (name, value) -> {
            File file = new File(value);
            if (!value.isEmpty() && !file.isAbsolute() && file.exists()) {
              throw new ConfigurationException(
                  "--%s=%s names a file here, but the job resolves paths against %s; pass an absolute path"
                      .formatted(name, value, jobDirectory));
            }
          });
    }
  }
}
