package dev.weir.runtime.coordinator.membership;

import dev.weir.api.Durations;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.concurrent.Backoff;
import dev.weir.runtime.protocol.Failure;
import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides, from the failures that no saved checkpoint has passed, when a job restarts and when it
 * halts, and from the recent broken links, which worker causes them.
 */
public final class RestartPolicy {
  private static final Logger LOG = LoggerFactory.getLogger(RestartPolicy.class);
  private static final Duration MAX_DELAY = Duration.ofSeconds(10);
  static final Duration QUARANTINE = Duration.ofMinutes(5);
  private static final int MAX_HISTORY_SIZE = 100;

  /** An attempt that still saves checkpoints this long after its first one is stable. */
  private static final int STABILITY_TICKS = Timeouts.countTicks(Duration.ofMinutes(1));

  /** A reader may report that it is caught up before its first records arrive. */
  private static final int MIN_CAUGHT_UP_SAVE_COUNT = 5;

  /** This many saves that each reach further partitions make earlier failures inconclusive. */
  private static final int MIN_ADVANCING_SAVE_COUNT = 4;

  private record BrokenLink(LinkCheck.Link link, long expiryTickCount) {}

  private final Deque<FailurePoint> failures = new ArrayDeque<>();

  /**
   * Failures without a record, after which the input has advanced, but not in every partition. A
   * reader may not have reached the others yet, so these count only towards the history's size.
   */
  private final List<FailurePoint> inconclusiveFailures = new ArrayList<>();

  private final List<BrokenLink> brokenLinks = new ArrayList<>();
  private @Nullable FailurePoint latestFailure;
  private long tickCount;
  private long stableTickCount = Long.MAX_VALUE;
  private List<WorkerSession> quarantinedAtStart = List.of();
  private int restartCount;
  private long caughtUpSaveCount;
  private long advancingSaveCount;
  private long minStalledCount = Long.MAX_VALUE;

  /**
   * Records a failure after the checkpoint with {@code savedSources}, and returns the message with
   * which the job must halt, if it must.
   */
  public Optional<String> recordFailure(Failure failure, List<SourceSnapshot> savedSources) {
    if (failure.isFatal()) return Optional.of(failure.message());
    FailurePoint latest = new FailurePoint(failure, savedSources);
    latestFailure = latest;
    if (failure.haltCount() == 0) return Optional.empty();
    if (failures.size() == MAX_HISTORY_SIZE) failures.removeFirst();
    failures.addLast(latest);
    long repeatCount = failures.stream().filter(point -> point.isRepeatedBy(latest)).count();
    // A message that differs each time, such as one with an object's address, fills the history.
    boolean isRecurring =
        repeatCount >= failure.haltCount()
            || failures.size() + inconclusiveFailures.size() >= MAX_HISTORY_SIZE;
    return isRecurring
        ? Optional.of(
            "Job halted after a fault that recurs. Correct its cause, such as the job's code, then resume the job. "
                + failure.message())
        : Optional.empty();
  }

  public void recordAttempt(List<WorkerSession> workers) {
    stableTickCount = Long.MAX_VALUE;
    caughtUpSaveCount = 0;
    advancingSaveCount = 0;
    minStalledCount = Long.MAX_VALUE;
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
    brokenLinks.add(
        new BrokenLink(
            new LinkCheck.Link(reporter, peer), tickCount + Timeouts.countTicks(QUARANTINE)));
    WorkerSession suspect = countBrokenLinks(reporter) > countBrokenLinks(peer) ? reporter : peer;
    if (countBrokenLinks(suspect) < 2) return;
    quarantineWorker(suspect, "its links keep failing");
    forgetWorker(suspect);
  }

  public static void quarantineWorker(WorkerSession worker, String cause) {
    LOG.warn(
        "Worker {} gets no tasks for {}, because {}",
        worker.getName(),
        Durations.formatDuration(QUARANTINE),
        cause);
    worker.startQuarantine(QUARANTINE);
  }

  /** Forgets the broken links that the loss of {@code worker} explains. */
  public void forgetWorker(WorkerSession worker) {
    brokenLinks.removeIf(broken -> broken.link().involvesWorker(worker));
  }

  /** Counts a restart after a failure of the job itself, and returns its delay. */
  public Duration countRestart() {
    return Backoff.computeDelay(++restartCount, MAX_DELAY);
  }

  /** A link may break only under load, so time and not a save shows that it works. */
  public void handleTick() {
    tickCount++;
    brokenLinks.removeIf(broken -> broken.expiryTickCount() <= tickCount);
  }

  /** Forgets the failures that the saved checkpoint with {@code sources} has passed. */
  public void recordSave(List<SourceSnapshot> sources, InputEnds ends) {
    stableTickCount = Math.min(stableTickCount, tickCount + STABILITY_TICKS);
    boolean isStable = tickCount >= stableTickCount;
    if (ends.isCaughtUp()) caughtUpSaveCount++;
    boolean staysCaughtUp = caughtUpSaveCount >= MIN_CAUGHT_UP_SAVE_COUNT;
    Predicate<FailurePoint> isPassed =
        point -> point.isPassedBy(sources, ends, staysCaughtUp, isStable);
    failures.removeIf(isPassed);
    inconclusiveFailures.removeIf(isPassed);
    if (latestFailure != null)
      recordStalledCount(latestFailure.countStalledPartitions(sources, ends));
    if (latestFailure != null && isPassed.test(latestFailure)) {
      latestFailure = null;
      restartCount = 0;
    }
  }

  private void recordStalledCount(long stalledCount) {
    if (stalledCount >= minStalledCount) return;
    minStalledCount = stalledCount;
    if (++advancingSaveCount < MIN_ADVANCING_SAVE_COUNT) return;
    Predicate<FailurePoint> hasNoRecord = point -> point.failure().position() == null;
    failures.stream().filter(hasNoRecord).forEach(inconclusiveFailures::add);
    failures.removeIf(hasNoRecord);
  }

  /** Forgets all failures, because an operator may have removed their cause. */
  public void recordProgress() {
    failures.clear();
    inconclusiveFailures.clear();
    latestFailure = null;
    brokenLinks.clear();
    restartCount = 0;
  }

  private long countBrokenLinks(WorkerSession worker) {
    return brokenLinks.stream().filter(broken -> broken.link().involvesWorker(worker)).count();
  }
}
