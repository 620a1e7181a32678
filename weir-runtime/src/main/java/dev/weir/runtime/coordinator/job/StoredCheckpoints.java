package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.StartPoint;
import dev.weir.runtime.collection.ObjectAudit;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.imports.ExportMarkers;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Finds a job's checkpoints in the snapshot store alone, for a cluster whose metadata does not know
 * the job. Every manifest describes a consistent state, since it is stored after all
 * acknowledgements.
 */
public final class StoredCheckpoints {
  private static final Pattern JOB_ID_PATTERN = Pattern.compile("[\\w-]+");

  private StoredCheckpoints() {}

  /** Resolves an origin whose {@code jobName} is a job id. Blocks. */
  public static StartPoint findOrigin(
      ObjectStore store, SavepointOrigin requested, long epochMillis) throws IOException {
    String jobId = requested.jobName();
    SortedMap<Long, List<CheckpointRef>> refs =
        JOB_ID_PATTERN.matcher(jobId).matches()
            ? listCheckpoints(store, jobId, epochMillis)
            : new TreeMap<>();
    if (refs.isEmpty() && jobId.startsWith(SavepointOrigin.IMPORT_ID_PREFIX)) {
      throw new RequestException(
          RequestException.Reason.NOT_FOUND,
          "The snapshot store has no complete import %s. Run or repeat weir state import, with this job's store as --snapshots."
              .formatted(jobId.substring(SavepointOrigin.IMPORT_ID_PREFIX.length())));
    }
    if (refs.isEmpty()) {
      throw new RequestException(
          RequestException.Reason.NOT_FOUND,
          "There is no job %s, and the snapshot store has no checkpoint of a job with that id"
              .formatted(jobId));
    }
    List<CheckpointRef> manifests = refs.get(requested.checkpoint());
    if (manifests == null) {
      throw new RequestException(
          RequestException.Reason.NOT_FOUND,
          "The snapshot store has no intact checkpoint %d of the job with id %s; it has %s"
              .formatted(requested.checkpoint(), jobId, refs.keySet()));
    }
    if (jobId.startsWith(SavepointOrigin.IMPORT_ID_PREFIX)) {
      List<String> completeNames =
          new ObjectAudit(store.withPrefix(JobRecord.getPrefix(jobId)))
              .selectCompleteManifests(
                  manifests.stream().map(CheckpointRef::manifestObject).toList());
      manifests =
          manifests.stream().filter(ref -> completeNames.contains(ref.manifestObject())).toList();
    }
    boolean isInputReplaced =
        requested.isInputReplaced() || lacksPositions(store, jobId, manifests.getFirst());
    return new StartPoint(
            jobId,
            manifests,
            isInputReplaced,
            !isInputReplaced && !requested.isOldOutputIgnored(),
            isSharedImport(store, jobId))
        .addAncestors(
            new ExportMarkers(store.withPrefix(JobRecord.getPrefix(jobId)))
                .listAncestors().stream());
  }

  private static boolean isSharedImport(ObjectStore store, String jobId) throws IOException {
    return jobId.startsWith(SavepointOrigin.IMPORT_ID_PREFIX)
        && !store
            .listObjects(JobRecord.getPrefix(jobId) + SavepointOrigin.SHARED_IMPORT_PREFIX)
            .isEmpty();
  }

  private static boolean lacksPositions(ObjectStore store, String jobId, CheckpointRef ref)
      throws IOException {
    return jobId.startsWith(SavepointOrigin.IMPORT_ID_PREFIX)
        && CheckpointManifest.FORMAT
            .readDocument(store.withPrefix(JobRecord.getPrefix(jobId)), ref.manifestObject())
            .streamPositions()
            .anyMatch(position -> position.details().equals(SavepointOrigin.IMPORT_POSITION));
  }

  /** A resumed job stores a checkpoint again under a later number, so only the content tells. */
  private static SortedMap<Long, List<CheckpointRef>> listCheckpoints(
      ObjectStore store, String jobId, long epochMillis) throws IOException {
    ObjectStore objects = store.withPrefix(JobRecord.getPrefix(jobId));
    SortedMap<Long, List<CheckpointRef>> refs = new TreeMap<>();
    for (ObjectInfo object : objects.listObjects(ObjectNames.DATA_PREFIX)) {
      if (!ObjectNames.isManifestName(object.name())) continue;
      try {
        CheckpointManifest manifest =
            CheckpointManifest.FORMAT.readDocument(objects, object.name());
        refs.computeIfAbsent(manifest.checkpoint(), _ -> new ArrayList<>())
            .add(manifest.createRef(object.name(), epochMillis));
      } catch (CorruptObjectException | ObjectNotFoundException _) {
        // One damaged manifest must not make the other checkpoints unusable.
      }
    }
    return refs;
  }
}
