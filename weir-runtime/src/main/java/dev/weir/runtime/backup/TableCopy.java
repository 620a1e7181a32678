package dev.weir.runtime.backup;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.concurrent.RetryingObjectStore;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.state.StateHandle;
import dev.weir.state.snapshot.RunSet;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import dev.weir.state.store.ReadAhead;
import dev.weir.state.table.Table;
import dev.weir.state.table.TableReader;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A worker's copy of some tables of one snapshot to a backup. It checks every checksum of each
 * copy, new or not.
 *
 * @param checkpoint that of the backup
 * @param existingNames for the id of each table, an earlier copy that is kept if it is intact, or
 *     an empty text
 */
public record TableCopy(
    BackupTarget target,
    String jobId,
    long checkpoint,
    StateHandle handle,
    Map<String, String> existingNames) {
  private static final long MAX_READ_AHEAD_BYTES = 16 << 20;

  /**
   * The outcome for some tables.
   *
   * @param copyNames by the table's id
   * @param losses the cause for each object of the job that is missing or damaged
   */
  public record Result(
      Map<String, String> copyNames, long copiedByteCount, Map<String, String> losses) {}

  /** {@code store} is the job's snapshot store. Blocks. */
  public Result copyTables(ObjectStore store, Scheduler scheduler) throws IOException {
    ObjectStore objects = store.withPrefix(JobRecord.getPrefix(jobId));
    Map<String, Table> tablesById = new TreeMap<>();
    for (Table table : RunSet.listTables(SnapshotRoot.loadRoot(objects, handle).runs()))
      tablesById.put(CopyNames.computeTableId(jobId, table.getLocation()), table);
    tablesById.keySet().retainAll(existingNames.keySet());
    TableReader reader = TableReader.createUncachedReader(objects);
    String uniqueId = scheduler.createUniqueId();
    try (ObjectStore targetStore = new RetryingObjectStore(target.openStore(), scheduler)) {
      ObjectStore copies = new BackupSet(targetStore, target.name()).getObjects();
      List<ReadAhead.SizedRead<Result>> steps =
          tablesById.entrySet().stream()
              .map(
                  entry ->
                      new ReadAhead.SizedRead<>(
                          entry.getValue().getByteCount(),
                          () ->
                              copyTable(
                                  reader, copies, entry.getKey(), entry.getValue(), uniqueId)))
              .toList();
      ReadAhead<Result> results =
          new ReadAhead<>(steps, MAX_READ_AHEAD_BYTES, scheduler.getReadAheadExecutor());
      Map<String, String> copyNames = new TreeMap<>();
      Map<String, String> losses = new TreeMap<>();
      long copiedByteCount = 0;
      for (int count = 0; count < steps.size(); count++) {
        Result result = results.takeResult();
        copyNames.putAll(result.copyNames());
        losses.putAll(result.losses());
        copiedByteCount += result.copiedByteCount();
      }
      return new Result(copyNames, copiedByteCount, losses);
    }
  }

  private Result copyTable(
      TableReader reader, ObjectStore copies, String tableId, Table table, String uniqueId)
      throws IOException {
    String existingName = existingNames.getOrDefault(tableId, "");
    if (!existingName.isEmpty() && isIntact(copies, existingName, table))
      return new Result(Map.of(tableId, existingName), 0, Map.of());
    byte[] content;
    try {
      content = reader.readRemoteTable(table);
    } catch (ObjectNotFoundException | CorruptObjectException loss) {
      return new Result(
          Map.of(), 0, Map.of(table.getObjectName(), String.valueOf(loss.getMessage())));
    }
    UploadNames names = new UploadNames(CopyNames.createTableName(checkpoint, tableId, uniqueId));
    String name = copies.uploadObject(names, content);
    if (!isIntact(copies, name, table))
      throw new IOException("The target has not stored %s intact".formatted(name));
    return new Result(Map.of(tableId, name), content.length, Map.of());
  }

  private static boolean isIntact(ObjectStore copies, String name, Table table) throws IOException {
    try {
      var _ = TableReader.verifyTable(table, copies.getRange(name, 0, table.getByteCount()));
      return true;
    } catch (ObjectNotFoundException | CorruptObjectException _) {
      return false;
    }
  }
}
