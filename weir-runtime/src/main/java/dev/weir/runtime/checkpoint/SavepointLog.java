package dev.weir.runtime.checkpoint;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a job's record holds about its savepoints and backups, beside their checkpoints.
 *
 * @param leases of the savepoints that no operator has asked for
 * @param unconfirmed the savepoints of upgrades whose tables have not all been read intact
 * @param backupTargetIds identify the latest targets, and their stores, that have had a backup of
 *     this job
 */
public record SavepointLog(
    List<Lease> leases, List<Long> unconfirmed, List<String> backupTargetIds) {
  public static final SavepointLog EMPTY = new SavepointLog(List.of(), List.of(), List.of());

  private static final int MAX_BACKUP_TARGET_COUNT = 100;

  /** The client {@code owner}, such as an export, needs a savepoint until it releases it. */
  public record Lease(String owner, long checkpoint) {}

  public List<Long> listLeasedSavepoints(String owner) {
    return leases.stream()
        .filter(lease -> lease.owner().equals(owner))
        .map(Lease::checkpoint)
        .toList();
  }

  public boolean isLeased(long checkpoint) {
    return leases.stream().anyMatch(lease -> lease.checkpoint() == checkpoint);
  }

  public SavepointLog withLease(Lease lease) {
    return new SavepointLog(appendValue(leases, lease), unconfirmed, backupTargetIds);
  }

  public SavepointLog withoutLease(Lease lease) {
    return new SavepointLog(removeValue(leases, lease), unconfirmed, backupTargetIds);
  }

  public SavepointLog withoutLeases(long checkpoint) {
    return new SavepointLog(
        leases.stream().filter(lease -> lease.checkpoint() != checkpoint).toList(),
        unconfirmed,
        backupTargetIds);
  }

  public SavepointLog withUnconfirmed(long checkpoint) {
    return new SavepointLog(leases, appendValue(unconfirmed, checkpoint), backupTargetIds);
  }

  public SavepointLog withoutUnconfirmed(long checkpoint) {
    return new SavepointLog(leases, removeValue(unconfirmed, checkpoint), backupTargetIds);
  }

  public SavepointLog withBackupTarget(String targetId) {
    List<String> ids = appendValue(backupTargetIds, targetId);
    return new SavepointLog(
        leases,
        unconfirmed,
        ids.subList(Math.max(0, ids.size() - MAX_BACKUP_TARGET_COUNT), ids.size()));
  }

  private static <T> List<T> appendValue(List<T> values, T last) {
    return Stream.concat(removeValue(values, last).stream(), Stream.of(last)).toList();
  }

  private static <T> List<T> removeValue(List<T> values, T removed) {
    return values.stream().filter(value -> !value.equals(removed)).toList();
  }
}
