package dev.weir.runtime.collection;

import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.concurrent.RetryingObjectStore;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.platform.Platform;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Records in the snapshot store which <em>forks</em> have started from one job's savepoints,
 * because a backup of the metadata may lack their {@link JobRecord.Share}. Its methods block.
 *
 * <p>Invariant: a marker is durable before its fork's preparation begins. It is deleted only with
 * the last objects of its job, and has no effect in a cluster whose metadata knows the fork.
 */
public final class ShareMarkers {
  private static final String PREFIX = ObjectNames.DATA_PREFIX + "shares-v1/";
  private static final Pattern NAME_PATTERN =
      Pattern.compile(PREFIX + "(?<name>[^/]+)\\.(?<id>[^/.]+)/(?<manifest>[^/.]+)\\.[^/]+");
  private static final Pattern OBJECT_PATTERN =
      Pattern.compile(JobRecord.JOBS_PREFIX + "(?<id>[^/.]+)/(?<name>.+)");
  private static final String UNKNOWN_JOB_NAME = "unknown";

  private final Platform platform;
  private final String parentId;
  private final ObjectStore objects;

  public ShareMarkers(Platform platform, String parentId) {
    this.platform = platform;
    this.parentId = parentId;
    objects = platform.objects().withPrefix(JobRecord.getPrefix(parentId));
  }

  static boolean isMarker(String name) {
    return name.startsWith(PREFIX);
  }

  /** Returns the marker's name, which holds all of its information. */
  public String storeMarker(JobRecord fork, CheckpointRef savepoint) throws IOException {
    return uploadMarker(formatMarkerPrefix(fork.name(), fork.id(), savepoint));
  }

  private String uploadMarker(String prefix) throws IOException {
    String name = prefix + platform.scheduler().createUniqueId();
    return new RetryingObjectStore(objects, platform.scheduler())
        .uploadObject(new UploadNames(name), new byte[1]);
  }

  /**
   * Stores the markers of {@code shares} that {@code audit} lacks: earlier revisions wrote none.
   */
  public void storeMissingMarkers(List<JobRecord.Share> shares, ObjectAudit audit)
      throws IOException {
    for (JobRecord.Share share : shares) {
      Optional<JobRecord> fork = findRecord(share.jobName());
      // A submission that is in progress stores its own marker.
      if (fork.isEmpty() || fork.get().configuration() == null) continue;
      String prefix = formatMarkerPrefix(share.jobName(), fork.get().id(), share.savepoint());
      if (audit.listNames().stream().noneMatch(name -> name.startsWith(prefix))) {
        var _ = storeMarker(fork.get(), share.savepoint());
      }
    }
  }

  /**
   * Stores a marker for each job that the metadata lacks and that reads objects of {@code
   * savepoint}. If an earlier revision has started it, only its own checkpoints show that.
   */
  public void markUnknownForks(CheckpointRef savepoint) throws IOException {
    // The listing comes first, so that a job which is submitted meanwhile has a record.
    List<ObjectInfo> storedObjects = platform.objects().listObjects(JobRecord.JOBS_PREFIX);
    Set<String> checkedIds = new HashSet<>();
    Map<String, String> namesById = new HashMap<>();
    for (String jobName : platform.metadata().listChildren(JobRecord.PARENT_KEY)) {
      JobRecord record = findRecord(jobName).orElse(null);
      if (record == null) continue;
      namesById.put(record.id(), jobName);
      if (hasOwnShares(record)) checkedIds.add(record.id());
    }
    Set<String> savepointNames = readFullNames(parentId, savepoint.manifestObject());
    // An ancestor, and its other forks, have objects in common with the savepoint too.
    savepointNames.removeIf(name -> !name.startsWith(JobRecord.getPrefix(parentId)));
    for (ObjectInfo object : storedObjects) {
      Matcher path = OBJECT_PATTERN.matcher(object.name());
      if (!path.matches() || !ObjectNames.isManifestName(path.group("name"))) continue;
      String id = path.group("id");
      if (checkedIds.contains(id)
          || Collections.disjoint(savepointNames, readFullNames(id, path.group("name")))) continue;
      var _ =
          uploadMarker(
              formatMarkerPrefix(namesById.getOrDefault(id, UNKNOWN_JOB_NAME), id, savepoint));
      checkedIds.add(id);
    }
  }

  /** Returns the objects of a checkpoint, or none if it is deleted or damaged. */
  private Set<String> readFullNames(String jobId, String manifestName) throws IOException {
    String prefix = JobRecord.getPrefix(jobId);
    try {
      return GarbageFinder.readReferences(platform.objects().withPrefix(prefix), manifestName)
          .stream()
          .map(name -> ObjectNames.resolveName(prefix, name))
          .collect(Collectors.toCollection(HashSet::new));
    } catch (ObjectNotFoundException | CorruptObjectException _) {
      return new HashSet<>();
    }
  }

  private static String formatMarkerPrefix(
      String forkName, String forkId, CheckpointRef savepoint) {
    String manifest = savepoint.manifestObject().substring(ObjectNames.DATA_PREFIX.length());
    return "%s%s.%s/%s.".formatted(PREFIX, forkName, forkId, manifest);
  }

  /**
   * Returns the stored savepoints that {@code log} lacks, and from which an unknown fork started.
   * It reuses the listing of {@code audit}, if any.
   */
  public List<CheckpointRef> listUnrecordedShares(CheckpointLog log, @Nullable ObjectAudit audit)
      throws IOException {
    List<CheckpointRef> savepoints = new ArrayList<>();
    Collection<String> names =
        audit != null
            ? audit.listNames()
            : objects.listObjects(PREFIX).stream().map(ObjectInfo::name).toList();
    for (String name : names) {
      Matcher marker = NAME_PATTERN.matcher(name);
      if (!marker.matches()) continue;
      String manifestName = ObjectNames.DATA_PREFIX + marker.group("manifest");
      if (log.savepoints().stream().anyMatch(ref -> ref.manifestObject().equals(manifestName))
          || !isUnknownFork(marker.group("name"), marker.group("id"))) continue;
      try {
        savepoints.add(
            CheckpointManifest.FORMAT
                .readDocument(objects, manifestName)
                .createRef(manifestName, 0));
      } catch (ObjectNotFoundException exception) {
        // The cluster that knew the fork may have released and deleted the savepoint.
        if (new ObjectAudit(objects).listNames().contains(manifestName)) throw exception;
      }
    }
    return savepoints;
  }

  /** Returns whether the fork has a manifest for which the metadata does not account. */
  private boolean isUnknownFork(String name, String id) throws IOException {
    // Earlier revisions have marked the import from which the job has started.
    if (id.startsWith(SavepointOrigin.IMPORT_ID_PREFIX)) return false;
    Optional<JobRecord> record = findRecord(name).filter(found -> found.id().equals(id));
    if (record.filter(ShareMarkers::hasOwnShares).isPresent()) return false;
    ObjectAudit audit = new ObjectAudit(platform.objects().withPrefix(JobRecord.getPrefix(id)));
    return record.isPresent()
        ? ObjectAudit.findLaterManifest(audit.listNames(), record.get()).isPresent()
        : audit.listNames().stream().anyMatch(ObjectNames::isManifestName);
  }

  /** Returns whether the metadata has a share for each savepoint that this job reads. */
  private static boolean hasOwnShares(JobRecord record) {
    return record.configuration() != null || record.isDeleted();
  }

  private Optional<JobRecord> findRecord(String jobName) throws IOException {
    String key = JobRecord.getKey(jobName);
    Optional<MetadataStore.Entry> entry = platform.metadata().readEntry(key);
    if (entry.isEmpty()) return Optional.empty();
    try {
      return Optional.of(JobRecord.FORMAT.decodeDocument(key, entry.get().value()));
    } catch (CorruptObjectException _) {
      return Optional.empty(); // A damaged fork must not stop its parent's collection.
    }
  }
}
