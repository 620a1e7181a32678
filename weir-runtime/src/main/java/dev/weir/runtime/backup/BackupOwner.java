package dev.weir.runtime.backup;

import static dev.weir.runtime.control.RequestException.createRefusal;

import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Gives a {@link BackupSet} to the job {@code jobId}. Its methods block.
 *
 * <p>Invariant: a job completes a backup only if the set's complete backups are its own, or if it
 * has none and a listing after the upload of the job's marker has shown no other job's. Of two jobs
 * that begin together, at most one therefore continues.
 */
record BackupOwner(BackupTarget target, BackupSet backups, String jobId) {
  private static final String MARKER_PREFIX = "owners/";

  /**
   * Throws a refusal if the set belongs to another job. Returns whether it has a backup of this
   * one.
   */
  boolean checkOwner() throws IOException {
    Set<String> backupJobIds = readBackupJobIds();
    checkOnlyOwner(backupJobIds.isEmpty() ? listMarkerJobIds() : backupJobIds);
    return !backupJobIds.isEmpty();
  }

  /** Directly precedes the upload of a manifest, so that a failed backup reserves nothing. */
  void claimBackups(String uniqueId) throws IOException {
    boolean hasBackup = checkOwner();
    if (listMarkerJobIds().contains(jobId)) return;
    String markerName =
        backups
            .getObjects()
            .uploadObject(new UploadNames(MARKER_PREFIX + jobId + "/" + uniqueId), new byte[1]);
    if (hasBackup) return;
    List<String> markerJobIds = listMarkerJobIds();
    if (!markerJobIds.stream().allMatch(jobId::equals))
      backups.getObjects().deleteObjects(List.of(markerName));
    checkOnlyOwner(markerJobIds);
  }

  private Set<String> readBackupJobIds() throws IOException {
    Set<String> jobIds = new HashSet<>();
    for (ObjectInfo object : backups.listManifestObjects()) {
      try {
        jobIds.add(BackupManifest.FORMAT.readDocument(backups.getObjects(), object.name()).jobId());
      } catch (ObjectNotFoundException | CorruptObjectException _) {
        // The other manifests, or the markers, name its job.
      }
    }
    return jobIds;
  }

  private List<String> listMarkerJobIds() throws IOException {
    return backups.getObjects().listObjects(MARKER_PREFIX).stream()
        .map(marker -> marker.name().substring(MARKER_PREFIX.length()).replaceFirst("/.*", ""))
        .toList();
  }

  private void checkOnlyOwner(Collection<String> ownerIds) {
    for (String ownerId : ownerIds) {
      if (!ownerId.equals(jobId))
        throw createRefusal(
            "The backups named %s in %s are those of another job, with the id %s. Choose another name."
                .formatted(target.name(), target.location(), ownerId));
    }
  }
}
