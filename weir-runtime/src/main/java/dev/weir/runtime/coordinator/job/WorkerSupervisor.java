package dev.weir.runtime.coordinator.job;

import dev.weir.api.Durations;
import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.coordinator.attempt.AttemptController;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.membership.LinkCheck;
import dev.weir.runtime.coordinator.membership.PeerComparison;
import dev.weir.runtime.coordinator.membership.RestartPolicy;
import dev.weir.runtime.coordinator.membership.SlowWorkerCheck;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.coordinator.status.JobMonitor;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.Resource;
import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Names the workers whose machine may be slowing one job, and has a {@link PeerComparison} of each
 * resource judge them. A job that keeps up costs no probe. Runs in the leader's event loop.
 */
public final class WorkerSupervisor {
  /**
   * A restore that takes this long, or this much lag beyond the interval, is worth some probes. A
   * lag of two intervals is always normal.
   */
  private static final Duration TOLERATED_DELAY = Duration.ofSeconds(2);

  /** This much lag beyond the interval is worth a response to the pauses that workers report. */
  private static final Duration NOTICEABLE_DELAY = Duration.ofSeconds(1);

  private static final double BUSY_TASK_FRACTION = 0.5;

  private static final Duration RESTORE_TIMEOUT = Duration.ofMinutes(10);

  private final JobContext job;
  private final JobMonitor monitor;
  private final PlacementPolicy placements;
  private final LinkCheck linkCheck;
  private final SlowWorkerCheck slowWorkerCheck;
  private final Map<Resource, PeerComparison> comparisons = new EnumMap<>(Resource.class);

  /** The workers of the attempt, by the time of their latest restore or acknowledgement. */
  private final Set<WorkerSession> workersByReportTime = new LinkedHashSet<>();

  private WaitAttribution waits = new WaitAttribution();
  private Duration restoreTimeout = RESTORE_TIMEOUT;
  private int attemptTickCount;

  WorkerSupervisor(JobContext job, JobMonitor monitor, PlacementPolicy placements) {
    this.placements = placements;
    this.monitor = monitor;
    this.job = job;
    linkCheck = new LinkCheck(job.leader().workers());
    slowWorkerCheck =
        new SlowWorkerCheck(job.leader().workers(), job.leader().platform().scheduler());
    for (Resource resource : EnumSet.complementOf(EnumSet.of(Resource.PROCESSOR_SHARE)))
      comparisons.put(
          resource,
          new PeerComparison(
              resource, job.leader().workers(), job.leader().platform().scheduler()));
  }

  void recordAttempt(List<WorkerSession> workers) {
    workersByReportTime.clear();
    workersByReportTime.addAll(workers);
    attemptTickCount = 0;
    waits = new WaitAttribution();
    slowWorkerCheck.recordAttempt();
  }

  void recordReport(WorkerSession worker, Report.AttemptReport report) {
    if ((report instanceof Report.Restored || report instanceof Report.Acknowledged)
        && workersByReportTime.remove(worker)) workersByReportTime.add(worker);
    if (report instanceof Report.Acknowledged)
      waits.recordAcknowledgement(worker, workersByReportTime.size());
  }

  public void recordPass(WorkerSession worker, Report.ProbePassed report) {
    if (report.resource() == Resource.PROCESSOR_SHARE) {
      slowWorkerCheck.recordPass(worker, report.roundNumber());
      return;
    }

    Objects.requireNonNull(comparisons.get(report.resource()))
        .recordPass(worker, report.roundNumber());
  }

  /** Call it in each tick. During a restore, links may still be opening. */
  Optional<LinkCheck.Link> findCutLink(AttemptController attempt) {
    return linkCheck.handleTick(attempt.isRunning() ? attempt.getWorkers() : List.of());
  }

  /** The timeout doubles, since a worker reports no progress while it reads its local copies. */
  private Optional<String> checkRestoreProgress(AttemptController attempt) {
    if (attempt.isRunning()) restoreTimeout = RESTORE_TIMEOUT;
    List<WorkerSession> stalled = attempt.listStalledRestores(restoreTimeout);
    if (stalled.isEmpty()) return Optional.empty();
    String cause =
        "The restore on worker %s has made no progress for %s"
            .formatted(stalled.getFirst().getName(), Durations.formatDuration(restoreTimeout));
    restoreTimeout = restoreTimeout.multipliedBy(2);
    if (stalled.size() < job.leader().workers().listResponsive().size())
      stalled.forEach(worker -> RestartPolicy.quarantineWorker(worker, "its restore has stalled"));
    return Optional.of(cause);
  }

  /** Returns why {@code attempt} must restart, if it has stalled or has just lost workers. */
  Optional<String> handleTick(AttemptController attempt) {
    Optional<String> stall = checkRestoreProgress(attempt);
    if (stall.isPresent()) return stall;
    attemptTickCount++;

    PeerComparison processors = Objects.requireNonNull(comparisons.get(Resource.PROCESSOR));
    Optional<String> starvation =
        processors.excludeStarvedWorkers(attempt.getWorkers(), isDelayed(), placements::canRunOn);
    if (starvation.isPresent()) {
      shareExclusions(processors);
      return starvation;
    }
    if (attempt.isRunning()) checkSlowWorkers(attempt);

    // A silence may be the first sign of a slow machine, so a worker is probed before it returns.
    List<WorkerSession> slowSuspects =
        Stream.concat(
                listSlowSuspects(attempt).stream(),
                job.leader().workers().listResponsive().stream().filter(WorkerSession::isUnstable))
            .distinct()
            .toList();
    for (Map.Entry<Resource, PeerComparison> entry : comparisons.entrySet()) {
      Resource resource = entry.getKey();
      List<WorkerSession> suspects =
          switch (resource) {
            case PROCESSOR, PROCESSOR_SHARE -> slowSuspects;
            // A restore fills the disk and the link of just those workers that take over tasks.
            case DISK, LINK -> attempt.isRunning() ? slowSuspects : List.of();
          };
      Optional<String> cause =
          entry
              .getValue()
              .handleTick(
                  new PeerComparison.Request(
                      attempt.getWorkers(),
                      suspects,
                      placements::canRunOn,
                      slowWorkerCheck::expectsMove,
                      roundNumber -> createProbe(resource, roundNumber)));
      if (cause.isPresent()) {
        shareExclusions(entry.getValue());
        return cause;
      }
    }
    return Optional.empty();
  }

  /** One slow resource of a machine under load can delay the probe of another. */
  private void shareExclusions(PeerComparison origin) {
    Set<WorkerSession> excluded = new LinkedHashSet<>(origin.getExcludedWorkers());
    comparisons.values().forEach(comparison -> comparison.addExcludedWorkers(excluded));
  }

  private void checkSlowWorkers(AttemptController attempt) {
    waits.handleTick(attempt);
    List<WorkerSession> workers = attempt.getWorkers();
    // The lag of a source that tells no end offsets does not include its backlog.
    boolean isBehind = isLagHigh() || monitor.findBottleneck().isPresent();
    // A slow worker is busy beside a slow sink too, but that sink is never idle.
    boolean isLimitedByWorkers =
        attempt.isLimitedByWorkers()
            || (isSinkIdle() && workers.stream().anyMatch(WorkerSupervisor::hasBusyTask));
    long busyCount =
        workers.stream().filter(worker -> worker.isBusy() || hasBusyTask(worker)).count();
    slowWorkerCheck.handleTick(
        new SlowWorkerCheck.Request(
            workers,
            attempt.getPlacement().getParallelism(),
            waits::computeShares,
            isLimitedByWorkers && isDelayed(),
            isLimitedByWorkers && isBehind,
            isBehind && 2 * busyCount >= workers.size(),
            placements::canRunOn,
            roundNumber -> createProbe(Resource.PROCESSOR_SHARE, roundNumber)));
  }

  /** Returns whether some sink has published the latest saved checkpoint. */
  private boolean isSinkIdle() {
    CheckpointLog log = job.getRecord().checkpoints();
    return log.getPublishedNumber() >= Objects.requireNonNull(log.saved()).checkpoint();
  }

  private static boolean hasBusyTask(WorkerSession worker) {
    return computeBusyFraction(worker) >= BUSY_TASK_FRACTION;
  }

  /**
   * A slow worker delays all others, so its own signs are few: it has the busiest task or the
   * longest round trip, has not acknowledged yet, or was the last to.
   */
  private List<WorkerSession> listSlowSuspects(AttemptController attempt) {
    boolean isLate =
        attempt.isRunning() ? isLagHigh() : attemptTickCount > Timeouts.countTicks(TOLERATED_DELAY);
    if (!isLate && monitor.findBottleneck().isEmpty()) return List.of();
    List<WorkerSession> byReportTime = List.copyOf(workersByReportTime);
    return Stream.of(
            Collections.max(
                byReportTime, Comparator.comparingDouble(WorkerSupervisor::computeBusyFraction)),
            Collections.max(
                byReportTime, Comparator.comparingDouble(WorkerSession::getRoundTripNanos)),
            byReportTime.getFirst(),
            byReportTime.getLast())
        .distinct()
        .toList();
  }

  boolean isLagHigh() {
    return computeExcessLagMillis() > Math.max(getIntervalMillis(), TOLERATED_DELAY.toMillis());
  }

  private boolean isDelayed() {
    return computeExcessLagMillis() > NOTICEABLE_DELAY.toMillis()
        || monitor.findBottleneck().isPresent();
  }

  private long computeExcessLagMillis() {
    return monitor.computeLagMillis() - job.getMinCommitIntervalMillis() - getIntervalMillis();
  }

  private long getIntervalMillis() {
    return job.getConfiguration().settings().checkpointIntervalMillis();
  }

  /** Returns the fraction of time in which the worker's busiest task of any job ran. */
  private static double computeBusyFraction(WorkerSession worker) {
    return worker.getHeartbeat().attempts().stream()
        .flatMap(metrics -> metrics.stages().stream())
        .mapToDouble(JobStatus.StageStatus::busyFraction)
        .max()
        .orElse(0);
  }

  private Command createProbe(Resource resource, long roundNumber) {
    return new Command.ProbeMachine(job.getRecord().name(), resource, roundNumber);
  }
}
