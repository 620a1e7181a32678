package dev.weir.iceberg;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.FencedException;
import dev.weir.iceberg.CommitState.Publication;
import dev.weir.iceberg.TableCommits.Change;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.exceptions.NotFoundException;
import org.jspecify.annotations.Nullable;

/**
 * Publishes to several tables exactly once, although a catalog commits one table at a time.
 *
 * <ol>
 *   <li>A commit to {@link CommitTable} decides a publication, if the session is still the latest.
 *   <li>Each table gets its files, if it still has the checkpoint that the decision expects.
 *   <li>{@link CommitTable} gets the publication's row.
 * </ol>
 *
 * <p>Invariant: a stream's table gets only the files of a decided publication, and a new session
 * completes such a publication before it decides another. A replaced session can therefore do
 * nothing that its successor would not do too. If the files of a decision are lost, the same
 * checkpoint is written and decided again, for the tables that lack it.
 */
final class CommitProtocol {
  /** Decides whether a session may replace the one in {@code state}, and returns its state. */
  @FunctionalInterface
  interface Claim {
    CommitState claimState(CommitState state, String session) throws IOException;
  }

  private final IcebergCatalog catalog;
  private final Table commitTable;
  private final String session = UUID.randomUUID().toString().replace("-", "");
  private CommitState state = CommitState.INITIAL;

  /** Null unless the pending publication has lost a file. */
  private @Nullable JobHaltedException loss;

  /** Fences all earlier sessions, and completes the publication that they have left pending. */
  CommitProtocol(IcebergCatalog catalog, Claim claim) throws IOException {
    this.catalog = catalog;
    commitTable = catalog.loadTable(CommitTable.NAME);
    TableCommits.commitChange(
        commitTable,
        table -> {
          state = CommitTable.readState(table);
          if (state.session().equals(session)) return Optional.empty(); // See changeState.
          state = claim.claimState(state, session);
          return Optional.of(new Change(null, List.of(), createProperties(state)));
        });
    Publication pending = state.pending();
    if (pending == null) return;
    runFenced(
        () -> {
          Optional<Map<String, TableFiles>> files = readPendingFiles(pending);
          if (files.isPresent()) completePublication(pending, files.get());
        });
  }

  /** Halts if a publication has lost a file, unless {@code next} has the rows that replace it. */
  void checkNoLoss(@Nullable CommitRecord next) {
    Publication pending = state.pending();
    if (loss == null || pending == null) return;
    if (next == null
        || next.checkpoint() != pending.checkpoint()
        || !Objects.equals(next.checkpointId(), pending.decodeCommit().checkpointId())) throw loss;
  }

  CommitState getState() {
    return state;
  }

  /** Halts unless the table shows exactly the publications that are complete. */
  void checkTable(String name, Table table) {
    long expected = state.findTableCheckpoint(name);
    long actual =
        TableLineage.findCheckpoint(table)
            .orElseThrow(
                () ->
                    catalog.createHalt(
                        name,
                        ("is behind the table %s, or cannot prove that it is not: it was rolled back, replaced or overwritten, and no file has rows of checkpoint %d."
                                + " Undo that change, or use a new output and state. If the table has all rows that it should have, set its property %s to %d and resume")
                            .formatted(
                                CommitTable.NAME,
                                expected,
                                TableLineage.SNAPSHOT_PROPERTY,
                                table.currentSnapshot().snapshotId())));
    if (actual == expected || isRepeated(actual)) return;
    throw catalog.createHalt(
        name,
        "is %s the table %s: it has checkpoint %d, expected %d. Undo the rollback or replacement of either table, or use a new output and state"
            .formatted(
                actual > expected ? "ahead of" : "behind", CommitTable.NAME, actual, expected));
  }

  private boolean isRepeated(long checkpoint) {
    return loss != null && state.pending() != null && state.pending().checkpoint() == checkpoint;
  }

  /** Publishes the files that the shards' writers have listed. */
  void commitPublication(Publication publication) throws IOException {
    runFenced(
        () -> {
          Map<String, TableFiles> files = new LinkedHashMap<>();
          for (String name : publication.shards().keySet()) {
            Table table = catalog.loadTable(name);
            if (isRepeated(publication.checkpoint())
                && TableLineage.hasCheckpoint(table, publication.checkpoint())) continue;
            checkTable(name, table);
            TableFiles written = readFiles(publication, name, table);
            checkDeleteScope(name, table, written.files());
            files.put(name, written);
          }
          // If only the commit table gets a row, that commit is also the decision.
          if (files.size() > 1) changeState(state.withPending(publication), null, List.of());
          completePublication(publication, files);
        });
  }

  /** Runs {@code action}, and reports its halt only if this session is still the latest. */
  void runFenced(IcebergCatalog.Action action) throws IOException {
    try {
      action.runAction();
    } catch (JobHaltedException | NotFoundException failure) {
      checkSession(CommitTable.readState(catalog.loadTable(CommitTable.NAME)));
      throw failure;
    }
  }

  /** The deletes of a partition apply only to files of the partitioning that they were made for. */
  private void checkDeleteScope(String name, Table table, List<ContentFile<?>> files) {
    if (table.specs().size() == 1 || table.currentSnapshot() == null) return;
    Set<Integer> specIds = new HashSet<>();
    for (ContentFile<?> file : files) {
      if (file instanceof DeleteFile && file.partition().size() > 0) specIds.add(file.specId());
    }
    if (specIds.isEmpty()) return;
    for (ManifestFile manifest : table.currentSnapshot().dataManifests(table.io())) {
      if (!manifest.hasAddedFiles() && !manifest.hasExistingFiles()) continue;
      if (specIds.equals(Set.of(manifest.partitionSpecId()))) continue;
      throw catalog.createHalt(
          name,
          "has files with the partition spec %d, which the upserts that were written for the spec %s would not replace. Roll back the rewrite of those files, drop the table's partition fields, and resume"
              .formatted(manifest.partitionSpecId(), specIds));
    }
  }

  private record TableFiles(Table table, List<ContentFile<?>> files) {}

  private static TableFiles readFiles(Publication publication, String name, Table table)
      throws IOException {
    List<Integer> shards = Objects.requireNonNull(publication.shards().get(name));
    return new TableFiles(
        table, new TransactionFiles(table, publication.directory()).readFileLists(shards));
  }

  /** Is empty if one is lost. Another engine may have taken the files for orphans. */
  private Optional<Map<String, TableFiles>> readPendingFiles(Publication pending)
      throws IOException {
    Map<String, TableFiles> filesByTable = new LinkedHashMap<>();
    for (String name : pending.shards().keySet()) {
      Table table = catalog.loadTable(name);
      if (TableLineage.hasCheckpoint(table, pending.checkpoint())) continue;
      try {
        TableFiles files = readFiles(pending, name, table);
        for (ContentFile<?> file : files.files()) {
          if (!table.io().newInputFile(file.location()).exists())
            throw new NotFoundException("%s does not exist", file.location());
        }
        filesByTable.put(name, files);
      } catch (NotFoundException missing) {
        loss =
            catalog.createHalt(
                name,
                "has lost a file of checkpoint %d, which was being published: %s. Restore the file, or use a new output and state"
                    .formatted(pending.checkpoint(), missing.getMessage()));
        return Optional.empty();
      }
    }
    return Optional.of(filesByTable);
  }

  private void completePublication(Publication publication, Map<String, TableFiles> filesByTable)
      throws IOException {
    long checkpoint = publication.checkpoint();
    TableFiles commitRow = filesByTable.remove(CommitTable.NAME);
    if (commitRow == null)
      throw new FencedException("A later session has published checkpoint " + checkpoint);
    for (Map.Entry<String, TableFiles> entry : filesByTable.entrySet()) {
      TableCommits.commitChange(
          entry.getValue().table(),
          table -> {
            if (TableLineage.hasCheckpoint(table, checkpoint)) return Optional.empty();
            checkTable(entry.getKey(), table);
            checkDeleteScope(entry.getKey(), table, entry.getValue().files());
            return Optional.of(new Change(checkpoint, entry.getValue().files(), Map.of()));
          });
    }
    changeState(state.withCompleted(publication), checkpoint, commitRow.files());
    loss = null;
  }

  private void changeState(
      CommitState newState, @Nullable Long checkpoint, List<ContentFile<?>> files)
      throws IOException {
    TableCommits.commitChange(
        commitTable,
        table -> {
          CommitState stored = CommitTable.readState(table);
          checkSession(stored);
          // The client repeats a request whose response is lost, and then reports a conflict.
          if (stored.equals(newState)) return Optional.empty();
          return Optional.of(new Change(checkpoint, files, createProperties(newState)));
        });
    state = newState;
  }

  private void checkSession(CommitState stored) throws FencedException {
    if (!stored.session().equals(session)) {
      throw new FencedException(
          "A session of epoch %d has replaced this one, of epoch %d, in the Iceberg table %s"
              .formatted(stored.epoch(), state.epoch(), CommitTable.NAME));
    }
  }

  private static Map<String, String> createProperties(CommitState state) {
    return Map.of(CommitTable.STATE_PROPERTY, state.encodeState());
  }
}
