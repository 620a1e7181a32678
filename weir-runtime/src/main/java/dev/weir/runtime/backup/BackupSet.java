package dev.weir.runtime.backup;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.checkpoint.StartPoint;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.restore.DecisionCheck;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The backups of one name in a store. They have the layout of a job without a record, so a cluster
 * with that store starts a job from one as from an import. The methods block.
 */
public final class BackupSet {
  private static final String MANIFEST_PREFIX = "backups/";
  private static final Pattern MANIFEST_PATTERN = Pattern.compile(MANIFEST_PREFIX + "(\\d{12})-.+");

  private final String name;
  private final ObjectStore objects;

  public BackupSet(ObjectStore store, String name) {
    this.name = name;
    objects = store.withPrefix(getPrefix(name));
  }

  /** {@code backupId} is from {@link SavepointOrigin#createBackupId}. */
  public static BackupSet forId(ObjectStore store, String backupId) {
    return new BackupSet(store, backupId.substring(SavepointOrigin.BACKUP_ID_PREFIX.length()));
  }

  static String getPrefix(String name) {
    return JobRecord.getPrefix(SavepointOrigin.createBackupId(name));
  }

  ObjectStore getObjects() {
    return objects;
  }

  /** Returns the objects of all manifests, including those that a repetition has replaced. */
  List<ObjectInfo> listManifestObjects() throws IOException {
    return objects.listObjects(MANIFEST_PREFIX).stream()
        .filter(object -> MANIFEST_PATTERN.matcher(object.name()).matches())
        .toList();
  }

  static long parseCheckpoint(ObjectInfo manifestObject) {
    Matcher matcher = MANIFEST_PATTERN.matcher(manifestObject.name());
    if (!matcher.matches()) throw new IllegalArgumentException("name=" + manifestObject.name());
    return Long.parseLong(matcher.group(1));
  }

  /** Returns the latest manifest object of each checkpoint. */
  NavigableMap<Long, ObjectInfo> listBackups() throws IOException {
    NavigableMap<Long, ObjectInfo> backups = new TreeMap<>();
    for (ObjectInfo object : listManifestObjects())
      backups.merge(
          parseCheckpoint(object),
          object,
          BinaryOperator.maxBy(
              Comparator.comparingLong(ObjectInfo::modifiedMillis)
                  .thenComparing(ObjectInfo::name)));
    return backups;
  }

  void storeManifest(BackupManifest manifest, String uniqueId) throws IOException {
    String objectName =
        String.format(
            Locale.ROOT,
            "%s%012d-%s",
            MANIFEST_PREFIX,
            manifest.checkpoint().checkpoint(),
            uniqueId);
    var _ =
        objects.uploadObject(
            new UploadNames(objectName), BackupManifest.FORMAT.encodeDocument(manifest));
  }

  /** Reads the backup of {@code checkpoint}, or the latest one if that is null. */
  public BackupManifest readManifest(@Nullable Long checkpoint) throws IOException {
    NavigableMap<Long, ObjectInfo> backups = listBackups();
    if (backups.isEmpty())
      throw new RequestException(
          RequestException.Reason.NOT_FOUND,
          "The snapshot store has no complete backup %s. Start the cluster with the backup's location as --snapshots."
              .formatted(name));
    ObjectInfo object = backups.get(Objects.requireNonNullElse(checkpoint, backups.lastKey()));
    if (object == null)
      throw new RequestException(
          RequestException.Reason.NOT_FOUND,
          "There is no backup %s:%d; the store has those of the checkpoints %s"
              .formatted(name, checkpoint, backups.keySet()));
    return BackupManifest.FORMAT.readDocument(objects, object.name());
  }

  public StartPoint findStartPoint(SavepointOrigin requested) throws IOException {
    BackupManifest manifest = readManifest(requested.checkpoint());
    return new StartPoint(
            requested.jobName(),
            List.of(manifest.checkpoint()),
            requested.isInputReplaced(),
            /* continuesOutput= */ false,
            /* isShared= */ false)
        .addAncestors(
            Stream.of(
                new JobRecord.Ancestor(manifest.jobId(), manifest.checkpoint().checkpoint())));
  }

  /** Returns the submission that restores a backup with its job's jar, flags and settings. */
  public JobSubmission createSubmission(@Nullable Long checkpoint) throws IOException {
    BackupManifest manifest = readManifest(checkpoint);
    JobSettings settings = manifest.configuration().settings();
    // Without one of the other decisions on records, the job at worst halts and asks for it.
    Map<String, Boolean> decisions =
        new TreeMap<>(settings.withoutRecordDecisions().clockJumpDecisions());
    List<SourceSnapshot> sources =
        CheckpointManifest.FORMAT
            .readDocument(objects, manifest.checkpoint().manifestObject())
            .sources();
    for (int index = 0; index < sources.size(); index++)
      DecisionCheck.listPendingRejections(settings.clockJumpDecisions(), index, sources.get(index))
          .forEach(key -> decisions.put(key, false));
    return new JobSubmission(
        name,
        JobRecord.readDefinition(objects, manifest.configuration().definitionObject()),
        settings.withDecisions(decisions),
        /* isUpgrade= */ false,
        new SavepointOrigin(
            SavepointOrigin.createBackupId(name),
            manifest.checkpoint().checkpoint(),
            /* isInputReplaced= */ false,
            /* isOldOutputIgnored= */ true));
  }
}
