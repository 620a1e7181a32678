package dev.weir.cli.client;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Durations;
import dev.weir.cli.http.ApiClient;
import dev.weir.runtime.checkpoint.ScheduledSavepoints;
import dev.weir.runtime.control.BackupRequest;
import dev.weir.runtime.control.SavepointSchedule;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code weir schedule}. */
@Command(
    description = "Have a job take savepoints and backups, or without flags show its schedule.")
public final class ScheduleCommand extends ControlCommands.JobCommand {
  @Option(names = "--every", paramLabel = "DURATION", description = "The time between savepoints.")
  private @Nullable Duration interval;

  @Option(
      names = "--keep",
      paramLabel = "N",
      description = "The scheduled savepoints, and the backups, that remain. Needed with --every.")
  private @Nullable Integer keptCount;

  @Option(
      names = "--backup-to",
      paramLabel = "LOCATION",
      description =
          "Take a backup after each savepoint, as weir backup --to does. Default: the current target; --off ends it.")
  private @Nullable String backupLocation;

  @Option(
      names = "--backup-name",
      paramLabel = "NAME",
      description = "Default: the current name, or JOB.")
  private @Nullable String backupName;

  @Option(names = "--off", description = "End the schedule. Its savepoints and backups stay.")
  private boolean isOff;

  @Override
  Result runCommand(ApiClient client) {
    if (backupName != null && backupLocation == null)
      throw new ConfigurationException("--backup-name needs --backup-to");
    boolean hasSettings = interval != null || keptCount != null || backupLocation != null;
    if (isOff && hasSettings)
      throw new ConfigurationException("--off cannot be given with the flags of a schedule");
    if (isOff || hasSettings) client.setSchedule(jobName, isOff ? null : createSchedule(client));
    ScheduledSavepoints scheduled = client.getSchedule(jobName);
    return new Result(scheduled, describeSchedule(scheduled));
  }

  private SavepointSchedule createSchedule(ApiClient client) {
    if (interval == null || keptCount == null)
      throw new ConfigurationException("A schedule needs --every and --keep");
    SavepointSchedule current = client.getSchedule(jobName).schedule();
    BackupRequest kept = current == null ? null : current.backup();
    String location = kept == null ? null : kept.location();
    if (backupLocation != null) location = BackupCommand.resolveLocation(backupLocation);
    String name = Objects.requireNonNullElse(backupName, kept == null ? jobName : kept.name());
    return new SavepointSchedule(
        interval.toMillis(),
        keptCount,
        location == null
            ? null
            : new BackupRequest(location, name, /* savepoint= */ null, keptCount));
  }

  private String describeSchedule(ScheduledSavepoints scheduled) {
    SavepointSchedule schedule = scheduled.schedule();
    if (schedule == null) return "The job %s has no schedule.".formatted(jobName);
    String text =
        "The job %s takes a savepoint every %s and keeps %d. It has %s."
            .formatted(
                jobName,
                Durations.formatDuration(Duration.ofMillis(schedule.intervalMillis())),
                schedule.keptCount(),
                scheduled.savepoints());
    BackupRequest backup = schedule.backup();
    if (backup == null) return text;
    return text
        + " Its latest backup to %s is %s."
            .formatted(
                backup.location(),
                scheduled.backupCheckpoint() == 0
                    ? "pending"
                    : backup.name() + ":" + scheduled.backupCheckpoint());
  }
}
