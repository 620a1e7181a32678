package dev.weir.runtime.worker;

import dev.weir.api.ConfigurationException;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.StartPoint;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Selects among stored checkpoints with one number, which copies of a job's record leave. Only the
 * old output says which of them was published.
 */
final class OriginSelection {
  private OriginSelection() {}

  /** Returns one checkpoint's manifest, followed by those of its restore points. Blocks. */
  static List<CheckpointRef> selectManifests(
      JobCatalog catalog, ObjectStore oldObjects, StartPoint origin) throws IOException {
    Map<String, List<CheckpointRef>> refsById = new LinkedHashMap<>();
    for (CheckpointRef ref : origin.manifests())
      refsById.computeIfAbsent(String.valueOf(ref.checkpointId()), _ -> new ArrayList<>()).add(ref);
    if (refsById.size() == 1) return origin.manifests();
    Set<String> refusals = new LinkedHashSet<>();
    for (List<CheckpointRef> refs : refsById.values()) {
      if (!origin.continuesOutput()) break;
      CheckpointManifest manifest =
          CheckpointManifest.FORMAT.readDocument(oldObjects, refs.getFirst().manifestObject());
      try {
        OldOutputCheck.checkOutputs(catalog, oldObjects, manifest);
        return refs;
      } catch (ConfigurationException refusal) {
        refusals.add(String.valueOf(refusal.getMessage()));
      }
    }
    if (!refusals.isEmpty()) throw new ConfigurationException(String.join(" ", refusals));
    throw new ConfigurationException(
        "Copies of the job with id %s have stored several checkpoints %d. Keep the manifests of the checkpoint_id in the old output's last commit record, and delete the others: %s"
            .formatted(
                origin.jobId(),
                origin.getCheckpoint(),
                origin.manifests().stream()
                    .map(
                        ref ->
                            "%s%s (checkpoint_id=%s)"
                                .formatted(
                                    JobRecord.getPrefix(origin.jobId()),
                                    ref.manifestObject(),
                                    ref.checkpointId()))
                    .toList()));
  }
}
