package dev.weir.runtime.worker;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.collection.TableCheck;
import dev.weir.runtime.concurrent.OutageException;
import dev.weir.runtime.concurrent.RetryingObjectStore;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
import dev.weir.state.storage.ObjectCopy;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.util.stream.IntStream;

/** Runs the leader's requests on the snapshot store, and answers each one. */
record StoreCommands(WorkerContext context) {
  void startCommand(Command.StoreCommand command) {
    context
        .loop()
        .runBlocking(
            () -> runCommand(command),
            context.reporter(),
            thrown ->
                context
                    .reporter()
                    .accept(
                        new Report.StoreRequestFailed(
                            command.requestId(),
                            (command instanceof Command.CheckTables
                                        || command instanceof Command.CopyObjects
                                    ? "Cannot use the snapshot store: "
                                    : "Cannot take the backup: ")
                                + thrown.getMessage(),
                            OutageException.isOutage(thrown))));
  }

  private Report runCommand(Command.StoreCommand command) throws IOException {
    Scheduler scheduler = context.platform().scheduler();
    ObjectStore objects = new RetryingObjectStore(context.platform().objects(), scheduler);
    return switch (command) {
      case Command.CheckTables(var requestId, var jobId, var checks) ->
          new Report.TablesChecked(
              requestId,
              TableCheck.runChecks(
                  checks,
                  objects.withPrefix(JobRecord.getPrefix(jobId)),
                  scheduler.getReadAheadExecutor()));
      case Command.CopyTables(var requestId, var copy) ->
          new Report.TablesCopied(requestId, copy.copyTables(objects, scheduler));
      case Command.CopyObjects(var requestId, var sources, var targetPrefixes) -> {
        String suffix = "-" + scheduler.createUniqueId();
        yield new Report.ObjectsCopied(
            requestId,
            objects.copyObjects(
                IntStream.range(0, sources.size())
                    .mapToObj(
                        index ->
                            new ObjectCopy(
                                sources.get(index),
                                new UploadNames(targetPrefixes.get(index) + suffix)))
                    .toList()));
      }
      case Command.PrepareBackup prepare -> {
        try (JobCatalog.Lease lease = new JobCatalog.Lease()) {
          JobCatalog catalog = context.catalog().withRetries(scheduler).withLease(lease);
          yield new BackupInputs(context.platform().withObjects(objects), catalog)
              .prepareBackup(prepare);
        }
      }
    };
  }
}
