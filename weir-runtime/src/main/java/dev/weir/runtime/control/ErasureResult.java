package dev.weir.runtime.control;

import java.util.List;

/**
 * A saved erasure, and the earlier copies of the job's state, which may still have the key.
 *
 * @param checkpoint the first one without the key
 * @param savepoints also those in progress, as in {@code backups}
 * @param sharingJobs the jobs that have started from earlier state of this one, also through others
 * @param warnings one for each backup store that could not be listed
 */
public record ErasureResult(
    long checkpoint,
    List<Long> savepoints,
    List<String> sharingJobs,
    List<Backup> backups,
    List<String> warnings) {
  /** One backup in the store at {@code location}. */
  public record Backup(String location, String name, long checkpoint) {}
}
