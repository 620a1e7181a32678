package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobSpec;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.RequestException;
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
  private record Reservation(long number, long byteCount) {}

  /** A reservation that counts until its write has replaced {@code previousSpec}. */
  private record PendingReservation(Reservation reservation, JobSpec previousSpec) {}

  private final WorkerRegistry workers;
  private final Collection<JobController> jobs;

  private final Map<JobController, PendingReservation> pendingByJob = new HashMap<>();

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

  void checkHeap(JobController job, JobSettings settings) {
    Optional<String> refusal = findRefusal(job, settings);
    if (refusal.isPresent()) throw RequestException.createRefusal(refusal.get());
  }

  /** Adds the reservation to {@code next}, which must be the job's next record and end its spec. */
  JobRecord reserveHeap(JobController job, JobRecord next, JobSettings settings) {
    checkHeap(job, settings);
    Reservation reservation = planReservation(job, settings);
    pendingByJob.put(job, new PendingReservation(reservation, job.getContext().getRecord().spec()));
    return next.withSubmissionNumber(reservation.number());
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
    PendingReservation pending = pendingByJob.get(job);
    if (pending != null && pending.previousSpec().equals(job.getContext().getRecord().spec()))
      return Optional.of(pending.reservation());
    if (!job.isActive()) return Optional.empty();
    return Optional.of(
        new Reservation(
            job.getContext().getRecord().submissionNumber(),
            job.getContext().getConfiguration().settings().computeReservedBytes()));
  }

  private static long getCapacityBytes(WorkerSession worker) {
    return worker.getHeapBytes() / 2;
  }
}
