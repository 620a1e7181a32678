package dev.weir.runtime.coordinator.membership;

import dev.weir.api.Durations;
import dev.weir.runtime.concurrent.Backoff;
import dev.weir.runtime.protocol.Failure;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides, from the failures since the last saved checkpoint, when a job restarts, when it halts,
 * and which worker causes broken links.
 */
public final class RestartPolicy {
  private static final Logger LOG = LoggerFactory.getLogger(RestartPolicy.class);
  private static final Duration MAX_DELAY = Duration.ofSeconds(10);
  static final Duration QUARANTINE = Duration.ofMinutes(5);
  private static final int MAX_HISTORY_SIZE = 100;

  private final Deque<String> failureMessages = new ArrayDeque<>();
  private final List<LinkCheck.Link> brokenLinks = new ArrayList<>();
  private List<WorkerSession> quarantinedAtStart = List.of();
  private int restartCount;

  /** Records a failure, and returns the message with which the job must halt, if it must. */
  public Optional<String> recordFailure(Failure failure) {
    if (failure.isFatal()) return Optional.of(failure.message());
    if (failure.haltCount() == 0) return Optional.empty();
    if (failureMessages.size() == MAX_HISTORY_SIZE) failureMessages.removeFirst();
    failureMessages.addLast(failure.message());
    // A message that differs each time, such as one with an object's address, fills the history.
    boolean isRecurring =
        Collections.frequency(failureMessages, failure.message()) >= failure.haltCount()
            || failureMessages.size() == MAX_HISTORY_SIZE;
    return isRecurring
        ? Optional.of("Job halted after a fault that recurs. " + failure.message())
        : Optional.empty();
  }

  public void recordAttempt(List<WorkerSession> workers) {
    quarantinedAtStart = workers.stream().filter(WorkerSession::isQuarantined).toList();
  }

  /**
   * Excludes a worker that has been part of two broken links, which ends the restarts that a cut
   * between live workers causes. Returns the delay of the restart, which grows only with broken
   * links that no loss of a worker explains.
   */
  public Duration recordBrokenLink(WorkerSession reporter, WorkerSession peer) {
    Duration delay = Backoff.computeDelay(brokenLinks.size() + 1, MAX_DELAY);
    addBrokenLink(reporter, peer);
    return delay;
  }

  private void addBrokenLink(WorkerSession reporter, WorkerSession peer) {
    for (WorkerSession worker : List.of(reporter, peer)) {
      // Another job has excluded this end during the attempt, so the other end can stay.
      if (worker.isQuarantined() && !quarantinedAtStart.contains(worker)) {
        forgetWorker(worker);
        return;
      }
    }
    brokenLinks.add(new LinkCheck.Link(reporter, peer));
    WorkerSession suspect = countBrokenLinks(reporter) > countBrokenLinks(peer) ? reporter : peer;
    if (countBrokenLinks(suspect) < 2) return;
    LOG.warn(
        "Worker {} gets no tasks for {}, because its links keep failing",
        suspect.getName(),
        Durations.formatDuration(QUARANTINE));
    suspect.startQuarantine(QUARANTINE);
    forgetWorker(suspect);
  }

  /** Forgets the broken links that the loss of {@code worker} explains. */
  public void forgetWorker(WorkerSession worker) {
    brokenLinks.removeIf(link -> link.involvesWorker(worker));
  }

  /** Counts a restart after a failure of the job itself, and returns its delay. */
  public Duration countRestart() {
    return Backoff.computeDelay(++restartCount, MAX_DELAY);
  }

  public void recordProgress() {
    failureMessages.clear();
    brokenLinks.clear();
    restartCount = 0;
  }

  private long countBrokenLinks(WorkerSession worker) {
    return brokenLinks.stream().filter(link -> link.involvesWorker(worker)).count();
  }
}
