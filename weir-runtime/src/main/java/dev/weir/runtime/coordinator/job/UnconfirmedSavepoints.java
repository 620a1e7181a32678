package dev.weir.runtime.coordinator.job;

import static dev.weir.runtime.control.RequestException.createRefusal;

import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.context.StoreRequests;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Confirms the savepoint of an upgrade after its switch, if the state was too large to be read
 * before. What is due follows from the job's record, so a new leader continues it. Runs in the
 * leader's event loop.
 */
public final class UnconfirmedSavepoints {
  private static final Logger LOG = LoggerFactory.getLogger(UnconfirmedSavepoints.class);

  /** Keeps the reads out of the restore that follows the switch, and spaces their retries. */
  private static final Duration START_DELAY = Duration.ofSeconds(30);

  private final JobContext job;
  private final SavepointVerifier verifier;

  /** By checkpoint. Only a request, or the next leader, reads such a savepoint again. */
  private final SortedMap<Long, String> damageMessages = new TreeMap<>();

  private boolean isScheduled;

  UnconfirmedSavepoints(JobContext job, SavepointVerifier verifier) {
    this.job = job;
    this.verifier = verifier;
  }

  void handleTick() {
    if (isScheduled || findUnreadSavepoint().isEmpty()) return;
    isScheduled = true;
    job.leader().loop().scheduleEvent(START_DELAY, this::confirmNext);
  }

  private void confirmNext() {
    var _ =
        findUnreadSavepoint()
            .map(savepoint -> confirmSavepoint(savepoint, StoreRequests.Priority.BACKGROUND))
            .orElseGet(CompletableFuture::allOf)
            .whenComplete(
                (_, failure) -> {
                  isScheduled = false;
                  if (failure != null)
                    LOG.warn(
                        "Job {} cannot confirm a savepoint: {}",
                        job.getRecord().name(),
                        failure.getMessage());
                });
  }

  private Optional<CheckpointRef> findUnreadSavepoint() {
    return listUnconfirmed().reversed().stream()
        .filter(checkpoint -> !damageMessages.containsKey(checkpoint))
        .findFirst()
        .flatMap(job.getRecord().checkpoints()::findSavepoint);
  }

  private List<Long> listUnconfirmed() {
    return job.getRecord().savepointLog().unconfirmed();
  }

  /** Completes once {@code savepoint} is confirmed, and fails with a refusal if it is damaged. */
  public CompletableFuture<Void> confirmSavepoint(
      CheckpointRef savepoint, StoreRequests.Priority priority) {
    long checkpoint = savepoint.checkpoint();
    if (!listUnconfirmed().contains(checkpoint)) return CompletableFuture.completedFuture(null);
    return verifier
        .readAllTables(savepoint, job.leader().storeRequests().createGroup(priority))
        .thenCompose(
            result -> {
              if (!result.losses().isEmpty()) {
                String message =
                    "Savepoint %d cannot be restored: %s. Take another savepoint, and delete this one."
                        .formatted(checkpoint, result.losses().firstEntry().getValue());
                damageMessages.put(checkpoint, message);
                throw createRefusal(message);
              }
              return job.store()
                  .updateRecord(
                      record ->
                          record.withSavepointLog(
                              record.savepointLog().withoutUnconfirmed(checkpoint)));
            });
  }

  Optional<String> findDamage() {
    damageMessages.keySet().retainAll(listUnconfirmed());
    return damageMessages.values().stream().findFirst();
  }
}
