package dev.weir.runtime.coordinator.context;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.OutputShape;
import dev.weir.runtime.collection.ObjectTracker;
import dev.weir.runtime.concurrent.OutageException;
import dev.weir.runtime.concurrent.RetryingObjectStore;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.protocol.Command;
import dev.weir.state.storage.ObjectStore;
import java.util.Collection;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/** What the parts that run one job share during one term. */
public record JobContext(
    LeaderContext leader,
    JobRecordStore store,
    ObjectTracker objects,
    ManifestCache manifests,
    JobHistory history,
    RetainedCheckpoints retained) {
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

  public ObjectStore createRetryingObjects() {
    return new RetryingObjectStore(objects, leader.platform().scheduler());
  }

  /** Runs the blocking {@code action} for a request. It fails with a {@link RequestException}. */
  public <T> CompletableFuture<T> callSnapshotStore(Callable<T> action) {
    CompletableFuture<T> result = new CompletableFuture<>();
    leader
        .loop()
        .runBlocking(
            action,
            result::complete,
            failure -> result.completeExceptionally(createStoreRefusal(failure)));
    return result;
  }

  public static RequestException createStoreRefusal(Throwable failure) {
    return RequestException.createFailure(
        OutageException.isOutage(failure),
        "Cannot use the snapshot store: " + failure.getMessage());
  }

  /** Returns the job's sinks, once its saved manifest is loaded. */
  public Optional<OutputShape> findOutput() {
    return manifests
        .findManifest(getRecord().checkpoints().saved())
        .map(manifest -> manifest.shape().getOutput());
  }

  /** Returns what the commit intervals add to the lag of the job's fastest sink. */
  public long getMinCommitIntervalMillis() {
    return findOutput().map(OutputShape::getMinCommitIntervalMillis).orElse(0L);
  }

  public JobRecord.Configuration getConfiguration() {
    return Objects.requireNonNull(getRecord().configuration(), "No submission was accepted");
  }
}
