package dev.weir.cli.client;

import static dev.weir.cli.console.Formats.formatBytes;
import static dev.weir.cli.console.Formats.formatCount;
import static dev.weir.cli.console.Formats.formatLine;
import static dev.weir.cli.console.Formats.formatMillis;
import static dev.weir.cli.console.Formats.formatPercent;
import static dev.weir.cli.console.Formats.formatTime;

import dev.weir.cli.console.Table;
import dev.weir.cli.http.ApiClient;
import dev.weir.cli.job.JobWatcher;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.ClusterStatus.LostProcess;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobStatus.CheckpointStatus;
import dev.weir.runtime.control.JobStatus.RecoveryStatus;
import dev.weir.runtime.control.JobStatus.StageStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The commands that change nothing. */
public final class StatusCommands {
  private StatusCommands() {}

  /** {@code weir status}. */
  @Command(description = "Show the processes and jobs, and what holds each job up.")
  public static final class Status extends ClientCommand {
    private static final int MAX_LOSS_COUNT = 5;

    @Override
    Result runCommand(ApiClient client) {
      ClusterStatus status = client.getStatus();
      Table processes = new Table("PROCESS", "ROLE", "PID", "ADDRESS", "CORES", "TASKS");
      for (var coordinator : status.coordinators()) {
        String role = coordinator.isLeader() ? "leader" : "standby";
        processes.addRow(
            coordinator.name(), role, coordinator.pid(), coordinator.httpAddress(), "", "");
      }
      for (var worker : status.workers()) {
        String role = worker.isDraining() ? "draining" : worker.isSlow() ? "slow" : "worker";
        processes.addRow(
            worker.name(),
            role,
            worker.pid(),
            worker.address(),
            worker.coreCount(),
            worker.taskCount());
      }
      List<String> sections = new ArrayList<>(List.of(processes.toString()));
      if (status.isUnconfirmed())
        sections.add(
            "The metadata store does not confirm this leader, so its status may be outdated.");
      if (!status.lostProcesses().isEmpty()) sections.add(describeLosses(status.lostProcesses()));
      status.jobs().forEach(job -> sections.add(describeJob(job)));
      status
          .submissions()
          .forEach(
              (name, wait) ->
                  sections.add(
                      "The job %s is being submitted. %s".formatted(name, formatLine(wait))));
      return new Result(status, String.join("\n\n", sections));
    }

    private static String describeLosses(List<LostProcess> losses) {
      Table table = new Table("LOST PROCESS", "ROLE", "PID", "TIME");
      losses.stream()
          .skip(Math.max(0, losses.size() - MAX_LOSS_COUNT))
          .forEach(
              loss ->
                  table.addRow(
                      loss.name(), loss.role(), loss.pid(), formatTime(loss.epochMillis())));
      return table.toString();
    }

    private static String describeSinks(JobStatus job) {
      Table table = new Table("SINK", "STREAMS", "PUBLISHED", "BACKLOG", "LAG", "LOCATION");
      for (JobStatus.SinkStatus sink : job.sinks()) {
        table.addRow(
            sink.name(),
            String.join(",", sink.streams()),
            sink.publishedCheckpoint(),
            sink.backlog() + " of " + sink.maxBacklog(),
            formatMillis(job.state().isActive() ? sink.lagMillis() : -1),
            formatLine(sink.location()));
      }
      return table.toString().stripTrailing();
    }

    private static String describeJob(JobStatus job) {
      List<String> lines = new ArrayList<>();
      lines.add(
          "Job %s is %s: %s".formatted(job.name(), formatHealth(job), formatLine(job.message())));
      lines.add(
          "Checkpoint %d is saved and %d is published; lag %s."
              .formatted(job.latestCheckpoint(), job.publishedCheckpoint(), formatLag(job)));
      JobStatus.CapacityStatus capacity = job.capacity();
      if (capacity != null)
        lines.add(
            "Headroom %s; workers needed: %d."
                .formatted(
                    formatPercent(capacity.headroomFraction()), capacity.requiredWorkerCount()));
      if (job.sinks().size() > 1) lines.add(describeSinks(job));
      if (!job.recoveries().isEmpty()) {
        RecoveryStatus recovery = job.recoveries().getLast();
        lines.add(
            "Last restart at %s (%s): %s"
                .formatted(
                    formatTime(recovery.epochMillis()),
                    formatMillis(recovery.durationMillis()),
                    formatLine(recovery.cause())));
      }
      if (!job.halts().isEmpty() && job.state() != JobState.HALTED) {
        JobStatus.HaltStatus halt = job.halts().getLast();
        lines.add(
            "Last halt at %s: %s"
                .formatted(formatTime(halt.epochMillis()), formatLine(halt.cause())));
      }
      Table stages =
          new Table(
              "STAGE",
              "RECORDS/S",
              "BUSY",
              "BUSIEST TASK",
              "BACK-PRESSURED",
              "WATERMARK (SLOWEST PARTITION)");
      for (StageStatus stage : job.stages()) {
        stages.addRow(
            stage.name(),
            formatCount(stage.recordsPerSecond()),
            formatPercent(stage.busyFraction()),
            stage.busiestTask()
                + (stage.hotKey().isEmpty()
                    ? ""
                    : " (key %s)".formatted(formatLine(stage.hotKey()))),
            formatPercent(stage.backPressuredFraction()),
            describeWatermark(job, stage));
      }
      if (job.state().isActive() && !job.stages().isEmpty()) lines.add(stages.toString());
      return String.join("\n", lines);
    }

    private static String describeWatermark(JobStatus job, StageStatus stage) {
      return job.watermarks().stream()
          .filter(status -> status.stage().equals(stage.name()))
          .findFirst()
          .map(
              status ->
                  "%s (%s/%d)"
                      .formatted(
                          status.watermark() == Long.MIN_VALUE
                              ? "none"
                              : formatTime(status.watermark()),
                          status.source(),
                          status.partition()))
          .orElse("");
    }
  }

  /** {@code weir jobs}. */
  @Command(description = "List the jobs.")
  public static final class Jobs extends ClientCommand {
    @Override
    Result runCommand(ApiClient client) {
      List<JobStatus> jobs = client.getStatus().jobs();
      Table table = new Table("JOB", "STATE", "PARALLELISM", "CHECKPOINT", "LAG", "MESSAGE");
      for (JobStatus job : jobs) {
        table.addRow(
            job.name(),
            formatHealth(job),
            job.settings().parallelism(),
            job.latestCheckpoint(),
            formatLag(job),
            job.message());
      }
      return new Result(Map.of("jobs", jobs), table.toString());
    }
  }

  /** {@code weir checkpoints}. */
  @Command(description = "Show the phases of a job's recent checkpoints, and its savepoints.")
  public static final class Checkpoints extends ClientCommand {
    private record History(
        List<CheckpointStatus> checkpoints,
        List<Long> savepoints,
        List<Long> unconfirmedSavepoints) {}

    @Parameters(paramLabel = "JOB", description = "The job's name.")
    private String jobName = "";

    @Override
    Result runCommand(ApiClient client) {
      JobStatus job = client.getJob(jobName);
      Table table =
          new Table(
              "CHECKPOINT",
              "TRIGGERED",
              "START_DELAY",
              "ALIGNMENT",
              "PAUSE",
              "UPLOAD",
              "SAVE",
              "TRIGGER_TO_SAVE",
              "PUBLISH",
              "STATE",
              "UPLOADED",
              "ROWS",
              "SLOWEST CHANNEL");
      for (CheckpointStatus checkpoint : job.checkpoints()) {
        table.addRow(
            checkpoint.checkpoint(),
            formatTime(checkpoint.triggerEpochMillis()),
            formatMillis(checkpoint.startDelayMillis()),
            formatMillis(checkpoint.alignmentMillis()),
            formatMillis(checkpoint.pauseMillis()),
            formatMillis(checkpoint.uploadMillis()),
            formatMillis(checkpoint.saveMillis()),
            formatMillis(checkpoint.triggerToSaveMillis()),
            formatMillis(checkpoint.publishMillis()),
            formatBytes(checkpoint.stateByteCount()),
            formatBytes(checkpoint.uploadedByteCount()),
            checkpoint.rowCount(),
            checkpoint.slowestChannel());
      }
      return new Result(
          new History(job.checkpoints(), job.savepoints(), job.unconfirmedSavepoints()),
          table
              + "\nSavepoints: "
              + (job.savepoints().isEmpty() ? "none" : job.savepoints())
              + (job.unconfirmedSavepoints().isEmpty()
                  ? ""
                  : "\nUnconfirmed savepoints: " + job.unconfirmedSavepoints()));
    }
  }

  /** {@code weir dashboard}. */
  @Command(
      description =
          "Print a link to the dashboard. Its token is read-only, and shows the keys and records that the status quotes.")
  public static final class Dashboard extends ClientCommand {
    @Override
    Result runCommand(ApiClient client) throws IOException {
      // A browser does not send the fragment to a server, or put it in a referrer.
      String url = client.findLeaderUrl() + "/#token=" + cluster.loadTokens().getDashboardToken();
      return new Result(Map.of("url", url), url);
    }
  }

  private static String formatHealth(JobStatus job) {
    return job.isDegraded() ? "degraded" : JobWatcher.formatState(job);
  }

  private static String formatLag(JobStatus job) {
    return formatMillis(job.state().isActive() ? job.lagMillis() : -1);
  }
}
