package dev.weir.runtime.coordinator.context;

import dev.weir.runtime.backup.BackupTarget;
import dev.weir.runtime.checkpoint.CheckpointRef;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints that outlive their successors: savepoints, shares, and those of requests in
 * progress. Runs in the leader's event loop.
 *
 * <p>Invariant: a request retains its checkpoint while that is the latest saved one or a savepoint,
 * so no sink's range spans it and none of its objects is deleted. A later term does not know the
 * request, but also fences its next write.
 */
public final class RetainedCheckpoints {
  /** A backup to {@code backupTarget} that is in progress, or a savepoint if that is null. */
  public record PendingCopy(CheckpointRef checkpoint, @Nullable BackupTarget backupTarget) {}

  private final JobRecordStore store;
  private final List<PendingCopy> pendingCopies = new ArrayList<>();
  private final List<CheckpointRef> readCheckpoints = new ArrayList<>();

  public RetainedCheckpoints(JobRecordStore store) {
    this.store = store;
  }

  /** Lists {@code copy} until the future of {@code action} completes. */
  public <T> CompletableFuture<T> retainForCopy(
      PendingCopy copy, Supplier<CompletableFuture<T>> action) {
    return callRetaining(pendingCopies, copy, action);
  }

  /** Only keeps the objects of {@code checkpoint}, until the future of {@code action} completes. */
  public <T> CompletableFuture<T> retainForRead(
      CheckpointRef checkpoint, Supplier<CompletableFuture<T>> action) {
    return callRetaining(readCheckpoints, checkpoint, action);
  }

  private static <E, T> CompletableFuture<T> callRetaining(
      List<E> entries, E entry, Supplier<CompletableFuture<T>> action) {
    entries.add(entry);
    return CompletableFuture.completedFuture(action)
        .thenCompose(Supplier::get)
        .whenComplete((_, _) -> entries.remove(entry));
  }

  /** A copy leaves this list only after the record or its target has it, or it has failed. */
  public List<PendingCopy> listPendingCopies() {
    return List.copyOf(pendingCopies);
  }

  /** Returns the checkpoints that the collector must keep beside those of the record. */
  public List<CheckpointRef> listUnrecorded() {
    return Stream.concat(streamPendingCheckpoints(), readCheckpoints.stream()).toList();
  }

  /**
   * Returns the first checkpoint from {@code minCheckpoint} on that another job may start from, or
   * {@link Long#MAX_VALUE}. Each sink ends a transaction there.
   */
  public long findCommitBoundary(long minCheckpoint) {
    return Stream.concat(
            store.getRecord().getRetainedCheckpoints().savepoints().stream(),
            streamPendingCheckpoints())
        .mapToLong(CheckpointRef::checkpoint)
        .filter(checkpoint -> checkpoint >= minCheckpoint)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private Stream<CheckpointRef> streamPendingCheckpoints() {
    return pendingCopies.stream().map(PendingCopy::checkpoint);
  }
}
