package dev.weir.runtime.coordinator.context;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.collection.ObjectTracker;
import java.util.Objects;

/** What the parts that run one job share during one term. */
public record JobContext(
    LeaderContext leader,
    JobRecordStore store,
    ObjectTracker objects,
    ManifestCache manifests,
    JobHistory history) {
  public JobRecord getRecord() {
    return store.getRecord();
  }

  public JobRecord.Configuration getConfiguration() {
    return Objects.requireNonNull(getRecord().configuration(), "No submission was accepted");
  }
}
