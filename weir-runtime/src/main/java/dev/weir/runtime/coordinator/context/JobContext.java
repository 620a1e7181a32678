package dev.weir.runtime.coordinator.context;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.collection.ObjectTracker;
import dev.weir.runtime.protocol.Command;
import java.util.Collection;
import java.util.Objects;
import java.util.stream.Gatherers;

/** What the parts that run one job share during one term. */
public record JobContext(
    LeaderContext leader,
    JobRecordStore store,
    ObjectTracker objects,
    ManifestCache manifests,
    JobHistory history) {
  private static final int MAX_NAMES_PER_COMMAND = 1000;

  public JobRecord getRecord() {
    return store.getRecord();
  }

  /** Has each task's next snapshot verify, and if necessary replace, the objects {@code names}. */
  public void reportSuspects(Collection<String> names) {
    names.stream()
        .gather(Gatherers.windowFixed(MAX_NAMES_PER_COMMAND))
        .map(Command.VerifyObjects::new)
        .forEach(
            command ->
                leader.workers().listResponsive().forEach(worker -> worker.sendCommand(command)));
  }

  public JobRecord.Configuration getConfiguration() {
    return Objects.requireNonNull(getRecord().configuration(), "No submission was accepted");
  }
}
