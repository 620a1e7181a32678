package dev.weir.runtime.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.BackupRequest;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.control.SavepointSchedule;
import dev.weir.runtime.storage.AbsentDirectoryException;
import dev.weir.runtime.storage.ObjectStores;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The store and the name of a {@link BackupSet} that is being written. Its methods block. */
public record BackupTarget(String location, String name) {
  /** Precedes each S3 variable that applies only to the stores of backups. */
  private static final String VARIABLE_PREFIX = "WEIR_BACKUP_";

  private static final int ID_LENGTH = 16;

  /** Returns a short text that identifies this target. */
  public String computeId() {
    return computeDigest(name + "@" + normalizeLocation());
  }

  /** Returns a short text that identifies the store, whatever the name. */
  public String computeLocationId() {
    return computeDigest(normalizeLocation());
  }

  private static String computeDigest(String text) {
    return ContentObjects.computeDigest(text.getBytes(UTF_8)).substring(0, ID_LENGTH);
  }

  private String normalizeLocation() {
    return location.contains("://")
        ? location.replaceFirst("/+$", "")
        : Path.of(location).normalize().toString();
  }

  /** Creates a missing directory. */
  ObjectStore createStore() throws IOException {
    return ObjectStores.openStore(location, selectVariables(System.getenv()));
  }

  /** Refuses a directory that lacks the set, as one that this machine does not share does. */
  public ObjectStore openStore() throws IOException {
    return location.contains("://")
        ? createStore()
        : ObjectStores.openExistingStore(
            location, BackupSet.getPrefix(name).replaceFirst("/$", ""));
  }

  /**
   * Opens the store for a backup of {@code job}. A directory that has had one is never created
   * again, because its file system may be unmounted.
   */
  ObjectStore openStoreForBackup(JobRecord job) throws IOException {
    List<String> usedIds = listUsedIds(job);
    if (location.contains("://") || !usedIds.contains(computeLocationId())) return createStore();
    String prefix =
        usedIds.contains(computeId()) ? BackupSet.getPrefix(name) : JobRecord.JOBS_PREFIX;
    try {
      return ObjectStores.openExistingStore(location, prefix.replaceFirst("/$", ""));
    } catch (AbsentDirectoryException _) {
      throw RequestException.createRefusal(
          "The directory %s had backups of this job, and is absent. Mount its file system. If you have deleted it, create it again."
              .formatted(Path.of(location, prefix)));
    }
  }

  /** A record of version 5 knows only the target of its schedule. */
  private static List<String> listUsedIds(JobRecord job) {
    SavepointSchedule schedule = job.scheduled().schedule();
    BackupRequest scheduled =
        schedule == null || job.scheduled().backupCheckpoint() == 0 ? null : schedule.backup();
    List<String> ids = new ArrayList<>(job.savepointLog().backupTargetIds());
    if (scheduled != null) {
      BackupTarget target = new BackupTarget(scheduled.location(), scheduled.name());
      ids.addAll(List.of(target.computeId(), target.computeLocationId()));
    }
    return ids;
  }

  /**
   * Returns the checkpoints of the complete backups, but for those that the job {@code jobId} has
   * taken from {@code firstCheckpoint} on. A restored job repeats the numbers of its original.
   */
  public List<Long> listCheckpointsExcept(String jobId, long firstCheckpoint) throws IOException {
    try (ObjectStore store = openStore()) {
      BackupSet backups = new BackupSet(store, name);
      List<Long> checkpoints = new ArrayList<>();
      for (long checkpoint : backups.listBackups().keySet()) {
        if (checkpoint < firstCheckpoint || !backups.readManifest(checkpoint).jobId().equals(jobId))
          checkpoints.add(checkpoint);
      }
      return checkpoints;
    }
  }

  /** Returns a target for each name that has objects at this location. It lists all of them. */
  public List<BackupTarget> listTargetsOfStore() throws IOException {
    String prefix = JobRecord.JOBS_PREFIX + SavepointOrigin.BACKUP_ID_PREFIX;
    try (ObjectStore store =
        location.contains("://")
            ? createStore()
            : ObjectStores.openExistingStore(
                location, JobRecord.JOBS_PREFIX.replaceFirst("/$", ""))) {
      return store.listObjects(JobRecord.JOBS_PREFIX).stream()
          .filter(object -> object.name().startsWith(prefix))
          .map(
              object ->
                  new BackupTarget(
                      location, object.name().substring(prefix.length()).split("/", 2)[0]))
          .distinct()
          .toList();
    }
  }

  /**
   * One variable with the prefix hides all S3 variables without it, so that no two identities mix.
   */
  static Map<String, String> selectVariables(Map<String, String> environment) {
    if (environment.keySet().stream().noneMatch(name -> name.startsWith(VARIABLE_PREFIX)))
      return environment;
    Map<String, String> variables = new HashMap<>(environment);
    variables.keySet().removeIf(name -> name.startsWith("AWS_") || name.startsWith("WEIR_S3_"));
    environment.forEach(
        (name, value) -> {
          if (name.startsWith(VARIABLE_PREFIX))
            variables.put(name.substring(VARIABLE_PREFIX.length()), value);
        });
    return variables;
  }
}
