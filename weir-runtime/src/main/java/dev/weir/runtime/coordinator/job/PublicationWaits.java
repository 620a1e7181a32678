package dev.weir.runtime.coordinator.job;

import static dev.weir.runtime.control.RequestException.createRefusal;

import dev.weir.api.Durations;
import dev.weir.runtime.coordinator.context.JobContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Delays savepoints, backups and forks until every sink has published their checkpoint. Runs in the
 * leader's event loop.
 *
 * <p>Invariant: a job that starts from such a checkpoint leaves no gap after the old output, which
 * gets no further row if the old job is lost.
 */
public final class PublicationWaits {
  /** After this time, a wait ends with a refusal as soon as a sink reports a failure. */
  private static final Duration OUTAGE_TIMEOUT = Duration.ofSeconds(30);

  private record Wait(long checkpoint, long startNanos, CompletableFuture<Void> result) {}

  /** A request for a checkpoint that is not saved yet. */
  private record SaveWait(long startNanos, CompletableFuture<Long> result) {}

  private final JobController controller;
  private final JobContext job;
  private final List<Wait> waits = new ArrayList<>();
  private final List<SaveWait> saveWaits = new ArrayList<>();

  /** When the job last had no obstacle, while a request waits for a save. */
  private long unblockedNanos;

  PublicationWaits(JobController controller) {
    this.controller = controller;
    job = controller.getContext();
  }

  /** Completes once all sinks have {@code checkpoint}, which overrides their commit intervals. */
  public CompletableFuture<Void> awaitPublication(long checkpoint) {
    Wait wait = new Wait(checkpoint, job.leader().getNanos(), new CompletableFuture<>());
    waits.add(wait);
    completeWaits();
    return wait.result();
  }

  /** Gives the number of a new saved checkpoint, or a refusal if an outage lasts. */
  CompletableFuture<Long> awaitNewCheckpoint() {
    SaveWait wait =
        new SaveWait(
            job.leader().getNanos(),
            controller.requestCheckpoint(CheckpointRequests.Kind.SAVEPOINT, ""));
    saveWaits.add(wait);
    return wait.result();
  }

  boolean awaitsSink(String sink) {
    return waits.stream().anyMatch(wait -> listLaggingSinks(wait).contains(sink));
  }

  /** Must be called after each publication, and at each tick. */
  void completeWaits() {
    refuseBlockedSaves();
    for (Wait wait : List.copyOf(waits)) {
      List<String> sinks = listLaggingSinks(wait);
      Optional<String> refusal =
          sinks.stream().flatMap(sink -> findRefusal(wait, sink).stream()).findFirst();
      if (!sinks.isEmpty() && refusal.isEmpty()) continue;
      waits.remove(wait);
      refusal.ifPresentOrElse(
          message -> wait.result().completeExceptionally(createRefusal(message)),
          () -> wait.result().complete(null));
    }
  }

  private void refuseBlockedSaves() {
    saveWaits.removeIf(wait -> wait.result().isDone());
    Optional<String> obstacle = saveWaits.isEmpty() ? Optional.empty() : findObstacle();
    if (obstacle.isEmpty()) {
      unblockedNanos = job.leader().getNanos();
      return;
    }
    for (SaveWait wait : List.copyOf(saveWaits)) {
      if (hasTimedOut(unblockedNanos) && hasTimedOut(wait.startNanos()))
        wait.result()
            .completeExceptionally(
                createRefusal(
                    "The job has saved no checkpoint for %s. Repeat the command when this has ended: %s"
                        .formatted(Durations.formatDuration(OUTAGE_TIMEOUT), obstacle.get())));
    }
  }

  /** Returns why the job can either not save or not publish a checkpoint. */
  private Optional<String> findObstacle() {
    if (controller.needsWorkers()) return controller.getPlacements().findShortage();
    return controller
        .getAttempt()
        .flatMap(
            attempt ->
                job.getRecord().checkpoints().sinks().keySet().stream()
                    .flatMap(sink -> attempt.findSinkOutage(sink).stream())
                    .findFirst()
                    .or(() -> attempt.findStall(_ -> true)));
  }

  private boolean hasTimedOut(long startNanos) {
    return job.leader().getMillisSince(startNanos) >= OUTAGE_TIMEOUT.toMillis();
  }

  private List<String> listLaggingSinks(Wait wait) {
    return job.getRecord().checkpoints().listSinksBefore(wait.checkpoint());
  }

  private Optional<String> findRefusal(Wait wait, String sink) {
    String cause =
        "The sink %s has not published checkpoint %d, so a job that starts from it could leave a gap in the output."
            .formatted(sink, wait.checkpoint());
    if (!controller.isActive())
      return Optional.of(
          "%s Resume the job %s first, or use an earlier savepoint."
              .formatted(cause, job.getRecord().name()));
    if (!hasTimedOut(wait.startNanos())) return Optional.empty();
    return controller
        .getAttempt()
        .flatMap(attempt -> attempt.findSinkOutage(sink))
        .map(
            outage ->
                "%s Repeat the command when the sink is available. After %s, it still fails: %s"
                    .formatted(cause, Durations.formatDuration(OUTAGE_TIMEOUT), outage));
  }
}
