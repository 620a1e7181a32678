package dev.weir.cli.client;

import dev.weir.cli.console.Formats;
import dev.weir.cli.http.ApiClient;
import dev.weir.runtime.backup.BackupTarget;
import dev.weir.runtime.control.BackupRequest;
import dev.weir.runtime.control.BackupResult;
import dev.weir.runtime.control.SavepointSchedule;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code weir backup}. */
@Command(description = "Copy a job's state, jar and flags to another store, for weir restore.")
public final class BackupCommand extends ControlCommands.JobCommand {
  private static final int DEFAULT_KEPT_COUNT = 3;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "LOCATION",
      description = "s3://BUCKET/PREFIX, or a directory that all processes of the cluster share.")
  private String location = "";

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The name of the backups in that store. Default: JOB.")
  private @Nullable String name;

  @Option(
      names = "--savepoint",
      paramLabel = "N",
      description = "Copy this savepoint. Default: the latest saved checkpoint.")
  private @Nullable Long savepoint;

  @Option(
      names = "--keep",
      paramLabel = "N",
      description =
          "Afterwards delete all but this many backups of that name. Default: the count of a schedule with that target, or 3.")
  private @Nullable Integer keptCount;

  @Override
  Result runCommand(ApiClient client) {
    BackupResult backup = client.createBackup(jobName, createRequest(client));
    backup.warnings().forEach(System.err::println);
    return new Result(
        backup,
        "Took the backup %s:%d, and copied %s of its %s."
            .formatted(
                backup.name(),
                backup.checkpoint(),
                Formats.formatBytes(backup.copiedByteCount()),
                Formats.formatBytes(backup.stateByteCount())));
  }

  private BackupRequest createRequest(ApiClient client) {
    BackupTarget target =
        new BackupTarget(resolveLocation(location), Objects.requireNonNullElse(name, jobName));
    BackupRequest request =
        new BackupRequest(
            target.location(),
            target.name(),
            savepoint,
            Objects.requireNonNullElse(keptCount, DEFAULT_KEPT_COUNT));
    if (keptCount != null) return request;
    SavepointSchedule schedule = client.getSchedule(jobName).schedule();
    BackupRequest scheduled = schedule == null ? null : schedule.backup();
    return scheduled != null
            && new BackupTarget(scheduled.location(), scheduled.name())
                .computeId()
                .equals(target.computeId())
        ? new BackupRequest(target.location(), target.name(), savepoint, scheduled.keptCount())
        : request;
  }

  static String resolveLocation(String location) {
    return location.contains("://") ? location : Path.of(location).toAbsolutePath().toString();
  }
}
