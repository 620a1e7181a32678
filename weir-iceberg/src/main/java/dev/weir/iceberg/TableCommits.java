package dev.weir.iceberg;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.UpdateProperties;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.util.PropertyUtil;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;

/**
 * Changes one table with a compare-and-swap on the metadata from which the change was decided.
 *
 * <p>The library's own commit does not suffice. It repeats a change on newer metadata, which would
 * let a paused publisher add its rows again. It also deletes the manifests of a commit that was
 * reported as failed, although a repeated request can fail because the first one succeeded.
 */
final class TableCommits {
  /** The checkpoint of a table's latest rows, as a table property and in a snapshot's summary. */
  static final String CHECKPOINT_PROPERTY = "weir.checkpoint";

  /** The sequence number of the snapshot that has set the property {@link #CHECKPOINT_PROPERTY}. */
  private static final String SEQUENCE_PROPERTY = "weir.sequence-number";

  private static final int MAX_TRY_COUNT = 10;
  private static final Duration RETRY_DELAY_STEP = Duration.ofMillis(20);

  /**
   * One snapshot. Even a change of only properties has one, because a REST catalog compares only
   * the current snapshot.
   *
   * @param checkpoint the checkpoint of {@code files}, or null if there are none
   */
  record Change(
      @Nullable Long checkpoint, List<ContentFile<?>> files, Map<String, String> properties) {}

  /** Decides a change from a table's metadata. It runs again if another commit comes first. */
  @FunctionalInterface
  interface Planner {
    Optional<Change> planChange(Table table) throws IOException;
  }

  private TableCommits() {}

  /** Plans from the metadata that {@code table} has loaded, and refreshes it after a conflict. */
  static void commitChange(Table table, Planner planner) throws IOException {
    for (int tryCount = 1; ; tryCount++) {
      BaseTransaction transaction = (BaseTransaction) table.newTransaction();
      Optional<Change> change = planner.planChange(transaction.table());
      if (change.isEmpty()) return;
      stageChange(transaction, change.get());
      try {
        transaction
            .underlyingOps()
            .commit(transaction.startMetadata(), transaction.currentMetadata());
        return;
      } catch (CommitFailedException conflict) {
        if (tryCount == MAX_TRY_COUNT) throw conflict;
        LockSupport.parkNanos(
            ThreadLocalRandom.current().nextLong(RETRY_DELAY_STEP.toNanos() * tryCount));
        table.refresh();
      }
    }
  }

  private static void stageChange(BaseTransaction transaction, Change change) {
    SnapshotUpdate<?> snapshot = addFiles(transaction, change.files());
    String checkpoint = change.checkpoint() == null ? null : change.checkpoint().toString();
    if (checkpoint != null) snapshot.set(CHECKPOINT_PROPERTY, checkpoint);
    snapshot.commit();
    UpdateProperties properties = transaction.updateProperties();
    if (checkpoint != null) {
      long sequenceNumber = transaction.currentMetadata().currentSnapshot().sequenceNumber();
      properties
          .set(CHECKPOINT_PROPERTY, checkpoint)
          .set(SEQUENCE_PROPERTY, Long.toString(sequenceNumber));
    }
    change.properties().forEach(properties::set);
    properties.commit();
  }

  /** Incremental readers stop at an overwrite, which an empty row delta would be. */
  private static SnapshotUpdate<?> addFiles(
      BaseTransaction transaction, List<ContentFile<?>> files) {
    if (files.isEmpty()) return transaction.newAppend();
    RowDelta delta = transaction.newRowDelta();
    for (ContentFile<?> file : files) {
      if (file instanceof DataFile rows) delta.addRows(rows);
      else delta.addDeletes((DeleteFile) file);
    }
    return delta;
  }

  /**
   * Returns the checkpoint of the latest rows that readers of {@code table} see, or 0. The
   * snapshots reveal a rollback, and the property outlasts their expiry. The result is also 0 after
   * a rollback to a snapshot whose checkpoint has expired.
   */
  static long findCheckpoint(Table table) {
    if (table.currentSnapshot() == null) return 0;
    long sequenceNumber = PropertyUtil.propertyAsLong(table.properties(), SEQUENCE_PROPERTY, 0);
    for (Snapshot snapshot : SnapshotUtil.currentAncestors(table)) {
      String checkpoint = snapshot.summary().get(CHECKPOINT_PROPERTY);
      if (checkpoint != null) return Long.parseLong(checkpoint);
      if (snapshot.sequenceNumber() < sequenceNumber) return 0;
    }
    return Long.parseLong(table.properties().getOrDefault(CHECKPOINT_PROPERTY, "0"));
  }
}
