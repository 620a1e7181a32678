package dev.weir.cli.client;

import dev.weir.cli.http.ApiClient;
import dev.weir.runtime.control.ErasureRequest;
import dev.weir.runtime.control.ErasureResult;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code weir state erase}. */
@Command(
    name = "erase",
    description =
        "Remove one key's state, timers and history from a running job, and delete its upsert rows.",
    footer =
        "%nThe job's upsert streams must have deletes. For the meter job, run weir upgrade JOB --erasable first.")
public final class EraseCommand extends ControlCommands.JobCommand {
  @Option(
      names = "--function",
      required = true,
      paramLabel = "NAME",
      description = "The keyed function.")
  private String function = "";

  @Option(
      names = "--key",
      required = true,
      paramLabel = "KEY",
      description = "Plain text for a string key, and JSON for any other type.")
  private String key = "";

  @Option(
      names = "--backups",
      paramLabel = "LOCATION",
      description =
          "Also list the job's backups in this store. Repeatable. The schedule's are always listed.")
  private List<String> backupLocations = new ArrayList<>();

  @Option(
      names = "--allow-earlier-input",
      description =
          "Accept that records which an earlier keyed function holds, or which a source without end offsets has not read, give the key new state.")
  private boolean allowsEarlierInput;

  @Override
  Result runCommand(ApiClient client) {
    ErasureResult result =
        client.eraseKey(
            jobName,
            new ErasureRequest(
                function,
                key,
                backupLocations.stream().map(BackupCommand::resolveLocation).toList(),
                allowsEarlierInput));
    result.warnings().forEach(System.err::println);
    List<String> lines = new ArrayList<>();
    lines.add(
        "Erased the key in checkpoint %d. Each sink gets the deletes with that checkpoint."
            .formatted(result.checkpoint()));
    for (long savepoint : result.savepoints())
      lines.add("The savepoint %s:%d predates the erasure.".formatted(jobName, savepoint));
    for (ErasureResult.Backup backup : result.backups())
      lines.add(
          "The backup %s:%d in %s predates the erasure."
              .formatted(backup.name(), backup.checkpoint(), backup.location()));
    for (String name : result.sharingJobs())
      lines.add(
          "The job %s has started from earlier state. Erase the key there too.".formatted(name));
    return new Result(result, String.join("\n", lines));
  }
}
