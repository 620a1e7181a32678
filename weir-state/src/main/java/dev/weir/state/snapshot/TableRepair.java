package dev.weir.state.snapshot;

import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.table.LargeValueLimit;
import dev.weir.state.table.Run;
import dev.weir.state.table.Table;
import dev.weir.state.table.TableLocation;
import dev.weir.state.table.TableReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a snapshot from referencing a table that is known to be lost. Only a loss in the saved
 * checkpoint needs a backup, because a recovery computes the content of every other table again.
 *
 * @param savedRuns the runs that a recovery would restore
 * @param namePrefix starts the name of each table that is uploaded again
 */
record TableRepair(
    String jobId,
    SuspectObjects suspects,
    TableReader reader,
    SnapshotObjects objects,
    Set<Run> savedRuns,
    String namePrefix) {
  private static final Logger LOG = LoggerFactory.getLogger(TableRepair.class);

  /**
   * Verifies the tables in suspect objects, uploads the local copy of each one that is missing or
   * damaged, and returns the replacement of each affected run. It may be repeated after a failure.
   *
   * @throws ObjectNotFoundException if a missing table of {@code savedRuns} has no intact local
   *     copy
   * @throws CorruptObjectException if a damaged table of {@code savedRuns} has no intact local copy
   * @throws IllegalStateException if any other lost table has none, which requires a recovery
   */
  Map<Run, Run> repairRuns(List<Run> runs) throws IOException {
    Map<Run, Run> replacements = new HashMap<>();
    int tableIndex = 0;
    for (Run run : runs) {
      Map<TableLocation, TableLocation> newLocations = new HashMap<>();
      for (Table table : run.getTables()) {
        tableIndex++;
        if (!suspects.needsVerification(jobId, table.getLocation())) continue;
        String newName = namePrefix + tableIndex;
        LargeValueLimit.DOWNLOADS.runAction(
            table.getByteCount(),
            () ->
                repairTable(run, table, newName)
                    .ifPresent(copy -> newLocations.put(table.getLocation(), copy)));
      }
      if (!newLocations.isEmpty()) {
        replacements.put(
            run, run.mapLocations(location -> newLocations.getOrDefault(location, location)));
      }
    }
    return replacements;
  }

  /** Returns the location of the uploaded copy, or empty if the table is intact. */
  private Optional<TableLocation> repairTable(Run run, Table table, String newName)
      throws IOException {
    long reportCount = suspects.getReportCount();
    try {
      reader.verifyRemoteTable(table);
      suspects.recordVerification(jobId, table.getLocation(), reportCount);
      return Optional.empty();
    } catch (ObjectNotFoundException | CorruptObjectException loss) {
      byte[] copy = reader.readLocalTable(table);
      if (copy == null) {
        if (savedRuns.contains(run)) throw loss;
        // A CorruptObjectException as the cause would halt the job.
        throw new IllegalStateException(
            loss.getMessage() + ". The saved checkpoint does not need that object.");
      }
      LOG.warn("{}; uploading its local copy under a new name", loss.getMessage());
      return Optional.of(objects.storeTable(newName, copy, copy.length, false));
    }
  }
}
