package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.coordinator.membership.WorkerRegistry;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Reserves the declared heap of each active job on every worker. A worker holds a reservation if
 * that and all earlier ones fit into half of its heap. Runs in the leader's event loop.
 *
 * <p>Invariant: a new or larger reservation is the last in the order, so no command takes a worker
 * from another job. Nothing depends on attempts or on other workers. See journal/declared-heap.md.
 */
public final class HeapReservations {
  /** {@code number} is the position in the order of all reservations. */
  record Reservation(long number, long byteCount) {}

  private final WorkerRegistry workers;
  private final Collection<JobController> jobs;

  /** The accepted reservations whose job records are being written. */
  private final Map<JobController, Reservation> pendingByJob = new HashMap<>();

  /** {@code jobs} is a view of all jobs. */
  public HeapReservations(WorkerRegistry workers, Collection<JobController> jobs) {
    this.workers = workers;
    this.jobs = jobs;
  }

  /** Returns a predicate for the workers that hold the reservation of {@code settings}. */
  Predicate<WorkerSession> createWorkerFilter(JobController job, JobSettings settings) {
    Reservation reservation = planReservation(job, settings);
    long requiredBytes = sumEarlierBytes(job, reservation) + reservation.byteCount();
    return worker -> getCapacityBytes(worker) >= requiredBytes;
  }

  /**
   * Returns why too few of the present workers hold the reservation of {@code settings}. A drained
   * worker counts only if there is no other one.
   */
  Optional<String> findRefusal(JobController job, JobSettings settings) {
    List<WorkerSession> responsive = workers.listResponsive();
    List<WorkerSession> candidates =
        responsive.stream().allMatch(WorkerSession::isDraining)
            ? responsive
            : responsive.stream().filter(worker -> !worker.isDraining()).toList();
    Predicate<WorkerSession> filter = createWorkerFilter(job, settings);
    if (candidates.stream().filter(filter).count()
        >= Math.min(settings.minWorkerCount(), candidates.size())) return Optional.empty();
    WorkerSession worker =
        candidates.stream()
            .filter(filter.negate())
            .max(Comparator.comparingLong(WorkerSession::getHeapBytes))
            .orElseThrow();
    long earlierBytes = sumEarlierBytes(job, planReservation(job, settings));
    return Optional.of(
        "The job needs %d MiB of heap on each worker, and worker %s has %d MiB that no other job has reserved. %s, end another job, or raise -Xmx in the workers' WEIR_JAVA_OPTIONS."
            .formatted(
                Math.ceilDiv(settings.computeReservedBytes(), 1 << 20),
                worker.getName(),
                Math.max(0, getCapacityBytes(worker) - earlierBytes) >> 20,
                settings.computeReservedBytes() > settings.jobMemoryBytes()
                    ? "Lower --parallelism, raise --min-workers"
                    : "Lower --job-memory"));
  }

  /** Counts the reservation until {@link #completeReservation}, when the job's record has it. */
  Reservation reserveHeap(JobController job, JobSettings settings) {
    Reservation reservation = planReservation(job, settings);
    pendingByJob.put(job, reservation);
    return reservation;
  }

  void completeReservation(JobController job, Reservation reservation) {
    pendingByJob.remove(job, reservation);
  }

  private Reservation planReservation(JobController job, JobSettings settings) {
    long byteCount = settings.computeReservedBytes();
    return new Reservation(
        findReservation(job)
            .filter(current -> byteCount <= current.byteCount())
            .map(Reservation::number)
            .orElseGet(this::computeNextNumber),
        byteCount);
  }

  private long computeNextNumber() {
    return 1
        + jobs.stream()
            .flatMap(job -> findReservation(job).stream())
            .mapToLong(Reservation::number)
            .max()
            .orElse(0);
  }

  private long sumEarlierBytes(JobController job, Reservation reservation) {
    return jobs.stream()
        .filter(other -> !other.equals(job))
        .flatMap(other -> findReservation(other).stream())
        .filter(other -> other.number() < reservation.number())
        .mapToLong(Reservation::byteCount)
        .sum();
  }

  private Optional<Reservation> findReservation(JobController job) {
    Reservation pending = pendingByJob.get(job);
    if (pending != null || !job.isActive()) return Optional.ofNullable(pending);
    return Optional.of(
        new Reservation(
            job.getContext().getRecord().submissionNumber(),
            job.getContext().getConfiguration().settings().computeReservedBytes()));
  }

  private static long getCapacityBytes(WorkerSession worker) {
    return worker.getHeapBytes() / 2;
  }
}
