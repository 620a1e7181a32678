package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.SavepointLog;

/**
 * Who has asked for a savepoint. Several requests may get the same checkpoint.
 *
 * <p>Invariant: a savepoint that an operator was given has no other owner, and only an operator
 * deletes it. Any other is deleted when its last owner releases it.
 */
public sealed interface SavepointOwner {

  /** The sender of a request that names no owner. */
  record Operator() implements SavepointOwner {}

  /** The job's schedule. */
  record Schedule() implements SavepointOwner {}

  /** A client that needs the savepoint only for a time, such as an export. */
  record Client(String id) implements SavepointOwner {}

  default JobRecord addSavepoint(JobRecord record, CheckpointRef savepoint) {
    long checkpoint = savepoint.checkpoint();
    if (record.checkpoints().findSavepoint(checkpoint).isPresent()
        && !isTemporary(record, checkpoint)) return record;
    JobRecord next = record.withCheckpoints(record.checkpoints().withSavepoint(savepoint));
    return switch (this) {
      case Operator _ -> removeOwners(next, checkpoint);
      case Schedule _ ->
          next.withScheduled(
              next.scheduled().withoutSavepoint(checkpoint).withSavepoint(checkpoint));
      case Client(var id) ->
          next.withSavepointLog(
              next.savepointLog().withLease(new SavepointLog.Lease(id, checkpoint)));
    };
  }

  /** Changes nothing if this is not an owner of {@code checkpoint}, unless it is an operator. */
  default JobRecord releaseSavepoint(JobRecord record, long checkpoint) {
    JobRecord next =
        switch (this) {
          case Operator _ -> removeOwners(record, checkpoint);
          case Schedule _ -> record.withScheduled(record.scheduled().withoutSavepoint(checkpoint));
          case Client(var id) ->
              record.withSavepointLog(
                  record.savepointLog().withoutLease(new SavepointLog.Lease(id, checkpoint)));
        };
    boolean isDeleted =
        this instanceof Operator
            || (isTemporary(record, checkpoint) && !isTemporary(next, checkpoint));
    return isDeleted
        ? next.withCheckpoints(next.checkpoints().withoutSavepoint(checkpoint))
            .withSavepointLog(next.savepointLog().withoutUnconfirmed(checkpoint))
        : next;
  }

  private static boolean isTemporary(JobRecord record, long checkpoint) {
    return record.scheduled().savepoints().contains(checkpoint)
        || record.savepointLog().isLeased(checkpoint);
  }

  private static JobRecord removeOwners(JobRecord record, long checkpoint) {
    return record
        .withScheduled(record.scheduled().withoutSavepoint(checkpoint))
        .withSavepointLog(record.savepointLog().withoutLeases(checkpoint));
  }
}
