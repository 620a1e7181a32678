package dev.weir.iceberg;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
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
import org.jspecify.annotations.Nullable;

/**
 * Changes one table with a compare-and-swap on the metadata from which the change was decided.
 *
 * <p>The library's own commit does not suffice. It repeats a change on newer metadata, which would
 * let a paused publisher add its rows again. It also deletes the manifests of a commit that was
 * reported as failed, although a repeated request can fail because the first one succeeded.
 */
final class TableCommits {
  private static final int MANIFEST_THREAD_COUNT = 4;

  /**
   * The library ends its own pool at SIGTERM, before the engine has published for the last time.
   */
  static final ExecutorService MANIFEST_POOL = createManifestPool();

  private static final int MAX_TRY_COUNT = 10;
  private static final Duration RETRY_DELAY_STEP = Duration.ofMillis(20);

  /**
   * One snapshot. Even a change of only properties has one, because a REST catalog compares only
   * the current snapshot.
   *
   * @param checkpoint the checkpoint that the table shows afterwards, or null to record none
   */
  record Change(
      @Nullable Long checkpoint, List<ContentFile<?>> files, Map<String, String> properties) {}

  /** Decides a change from a table's metadata. It runs again if another commit comes first. */
  @FunctionalInterface
  interface Planner {
    Optional<Change> planChange(Table table) throws IOException;
  }

  private TableCommits() {}

  /** Idle threads end, so that they keep no job's class loader. */
  private static ExecutorService createManifestPool() {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            MANIFEST_THREAD_COUNT,
            MANIFEST_THREAD_COUNT,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("weir-iceberg-", 0).factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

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
    if (checkpoint != null) snapshot.set(TableLineage.CHECKPOINT_PROPERTY, checkpoint);
    snapshot.scanManifestsWith(MANIFEST_POOL);
    snapshot.writeManifestsWith(MANIFEST_POOL, MANIFEST_THREAD_COUNT);
    snapshot.commit();
    UpdateProperties properties = transaction.updateProperties();
    if (checkpoint != null) {
      Snapshot created = transaction.currentMetadata().currentSnapshot();
      properties.set(TableLineage.SNAPSHOT_PROPERTY, Long.toString(created.snapshotId()));
      if (!checkpoint.equals(
          transaction.startMetadata().properties().get(TableLineage.CHECKPOINT_PROPERTY))) {
        properties
            .set(TableLineage.CHECKPOINT_PROPERTY, checkpoint)
            .set(TableLineage.SEQUENCE_PROPERTY, Long.toString(created.sequenceNumber()));
      }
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
   * If another engine has made the current snapshot, adds an empty one with the table's checkpoint.
   * Readers select snapshots by that, and an expiry may keep only the latest.
   */
  static void markCurrentSnapshot(Table table) throws IOException {
    commitChange(
        table,
        current -> {
          Snapshot snapshot = current.currentSnapshot();
          if (snapshot == null || snapshot.summary().containsKey(TableLineage.CHECKPOINT_PROPERTY))
            return Optional.empty();
          long checkpoint = TableLineage.findCheckpoint(current).orElse(0);
          return checkpoint == 0
              ? Optional.empty()
              : Optional.of(new Change(checkpoint, List.of(), Map.of()));
        });
  }
}
