package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.collection.VerificationMark;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.context.StoreRequests;
import dev.weir.runtime.coordinator.job.VerificationPass.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the workers read every table of a checkpoint, which alone confirms it, and reports the
 * progress. Runs in the leader's event loop.
 */
final class FullReads {
  private static final Logger LOG = LoggerFactory.getLogger(FullReads.class);
  private static final Duration LOG_PERIOD = Duration.ofSeconds(10);

  private final JobContext job;
  private final List<VerificationPass> runningPasses = new ArrayList<>();

  FullReads(JobContext job) {
    this.job = job;
  }

  /** The caller retains {@code checkpoint}. */
  CompletableFuture<Result> readAllTables(CheckpointRef checkpoint, StoreRequests.Group requests) {
    return readManifest(checkpoint)
        .thenCompose(manifest -> readAllTables(manifest, checkpoint.manifestObject(), requests));
  }

  CompletableFuture<Result> readAllTables(
      CheckpointManifest manifest, String manifestObject, StoreRequests.Group requests) {
    VerificationPass pass =
        new VerificationPass(job, requests, manifest, manifestObject, VerificationMark.NONE);
    runningPasses.add(pass);
    scheduleLog(pass);
    return pass.readNewTables().whenComplete((_, _) -> runningPasses.remove(pass));
  }

  private void scheduleLog(VerificationPass pass) {
    job.leader()
        .loop()
        .scheduleEvent(
            LOG_PERIOD,
            () -> {
              if (!runningPasses.contains(pass)) return;
              LOG.info("Job {}: {}", job.getRecord().name(), pass.describeProgress());
              scheduleLog(pass);
            });
  }

  Optional<String> findProgress() {
    return runningPasses.reversed().stream().findFirst().map(VerificationPass::describeProgress);
  }

  CompletableFuture<CheckpointManifest> readManifest(CheckpointRef checkpoint) {
    return job.callSnapshotStore(
        () ->
            CheckpointManifest.FORMAT.readDocument(
                job.createRetryingObjects(), checkpoint.manifestObject()));
  }
}
