package dev.weir.cli.client;

import dev.weir.cli.console.Formats;
import dev.weir.cli.http.ApiClient;
import dev.weir.runtime.control.BackupRequest;
import dev.weir.runtime.control.BackupResult;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code weir backup}. */
@Command(description = "Copy a job's state, jar and flags to another store, for weir restore.")
public final class BackupCommand extends ControlCommands.JobCommand {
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
      description = "Afterwards delete all but this many backups of that name. Default: 3.")
  private int keptCount = 3;

  @Override
  Result runCommand(ApiClient client) {
    BackupResult backup = client.createBackup(jobName, createRequest());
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

  private BackupRequest createRequest() {
    return new BackupRequest(
        resolveLocation(location), Objects.requireNonNullElse(name, jobName), savepoint, keptCount);
  }

  static String resolveLocation(String location) {
    return location.contains("://") ? location : Path.of(location).toAbsolutePath().toString();
  }
}
