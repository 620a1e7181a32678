package dev.weir.runtime.coordinator;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.coordinator.attempt.AttemptController;
import dev.weir.runtime.coordinator.context.JobRecordStore;
import dev.weir.runtime.coordinator.context.LeaderContext;
import dev.weir.runtime.coordinator.job.JobController;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.coordinator.read.ReadDirectory;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.StaleWriteCounter;
import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The jobs whose records one term has claimed. Runs in the leader's event loop. */
final class JobRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(JobRegistry.class);

  /** An earlier leader may create a job after this one has listed them. */
  private static final Duration LISTING_PERIOD = Duration.ofSeconds(5);

  private final LeaderContext context;
  private final Function<JobRecordStore, JobController> controllerFactory;
  private final SortedMap<String, JobController> jobsByName = new TreeMap<>();
  private final Map<String, Retrier> retriersByName = new HashMap<>();
  private final Map<String, CompletableFuture<JobController>> claimsByName = new HashMap<>();
  private final Map<String, String> claimFailuresByName = new TreeMap<>();
  private final CompletableFuture<Void> jobsLoaded = new CompletableFuture<>();

  private final ReadDirectory reads = new ReadDirectory(this::getJob);

  JobRegistry(LeaderContext context, Function<JobRecordStore, JobController> controllerFactory) {
    this.context = context;
    this.controllerFactory = controllerFactory;
  }

  /** Completes once every job that existed at the start of the term is claimed. */
  CompletableFuture<Void> awaitJobsLoaded() {
    return jobsLoaded;
  }

  void loadJobs() {
    context
        .loop()
        .runBlocking(
            () -> context.platform().metadata().listChildren(JobRecord.PARENT_KEY),
            names -> {
              var _ =
                  CompletableFuture.allOf(
                          names.stream().map(this::claimJob).toArray(CompletableFuture<?>[]::new))
                      .whenComplete((_, _) -> jobsLoaded.complete(null));
              context.loop().scheduleEvent(LISTING_PERIOD, this::loadJobs);
            },
            _ -> context.loop().scheduleEvent(Timeouts.TICK, this::loadJobs));
  }

  /**
   * Creates the record if there is none. A claim that fails is forgotten, so the next listing or
   * submission repeats it.
   */
  CompletableFuture<JobController> claimJob(String name) {
    return findClaimedJob(name)
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> claimsByName.computeIfAbsent(name, this::startClaim));
  }

  private CompletableFuture<JobController> startClaim(String name) {
    CompletableFuture<JobController> claim = new CompletableFuture<>();
    Retrier retrier = getRetrier(name);
    context
        .loop()
        .runBlocking(
            () ->
                retrier.callUntilSuccess(
                    "use the metadata store",
                    () -> JobRecordStore.claimJob(context, retrier, name)),
            store -> {
              if (store.isEmpty()) {
                context.staleWrites().countRefusal(StaleWriteCounter.Boundary.METADATA);
                context.fenceHandler().run();
                return;
              }
              claimFailuresByName.remove(name);
              claim.complete(startController(store.get()));
            },
            failure -> {
              String message = "Cannot load the job %s: %s".formatted(name, failure.getMessage());
              if (!message.equals(claimFailuresByName.put(name, message))) LOG.error("{}", message);
              var _ = claimsByName.remove(name);
              claim.completeExceptionally(
                  new RequestException(RequestException.Reason.UNLOADED, message));
            });
    return claim;
  }

  /** A controller serves one job id, and the name of a deleted job gets a new one. */
  private JobController startController(JobRecordStore store) {
    JobController job = controllerFactory.apply(store);
    jobsByName.put(store.getRecord().name(), job);
    store.setChangeListener(
        previous -> {
          if (!previous.id().equals(store.getRecord().id())) startController(store);
          job.handleRecordChange(previous);
          // The write's own handler runs first, and caches a manifest or starts an attempt.
          context.loop().execute(() -> reads.handleRecordChange(previous.name()));
        });
    job.start();
    return job;
  }

  private Retrier getRetrier(String name) {
    return retriersByName.computeIfAbsent(name, _ -> new Retrier(context.platform().scheduler()));
  }

  ReadDirectory getReads() {
    return reads;
  }

  /** Until all jobs are loaded, a missing one may exist, so the worker must ask again. */
  void renewReadSubscription(WorkerSession worker, Report.SubscribeReads renewal) {
    if (jobsLoaded.isDone()) reads.renewSubscription(worker, renewal);
  }

  void cancelCalls() {
    retriersByName.values().forEach(Retrier::cancelCalls);
  }

  /** Returns a live view, which includes the records that are no jobs. */
  Collection<JobController> listJobs() {
    return jobsByName.values();
  }

  List<JobRecord> listRecords() {
    return listJobs().stream().map(job -> job.getContext().getRecord()).toList();
  }

  /** Returns the ids below which jobs may read objects. It is empty while a record is unknown. */
  Optional<List<String>> findStoredIds() {
    if (!jobsLoaded.isDone() || !claimFailuresByName.isEmpty()) return Optional.empty();
    List<String> ids = new ArrayList<>();
    for (JobController job : listJobs()) {
      JobRecord record = job.getContext().getRecord();
      if (!record.isDeleted() || !record.shares().isEmpty()) ids.add(record.id());
      JobRecord.Origin origin = record.origin();
      job.getCollector().findImportIds().ifPresent(ids::addAll);
      if (origin != null && !job.getCollector().isIndependent()) ids.add(origin.jobId());
    }
    return Optional.of(ids);
  }

  Optional<JobController> findClaimedJob(String name) {
    return Optional.ofNullable(jobsByName.get(name));
  }

  Optional<JobRecord> findRecord(String name) {
    return findClaimedJob(name).map(job -> job.getContext().getRecord());
  }

  /** A record is no job until its first submission is accepted. */
  Optional<JobController> findJob(String name) {
    return findClaimedJob(name).filter(job -> job.getContext().getRecord().configuration() != null);
  }

  /** Like {@link #findJob}, but throws a {@link RequestException}. */
  JobController getJob(String name) {
    String claimFailure = claimFailuresByName.get(name);
    if (claimFailure != null)
      throw new RequestException(RequestException.Reason.UNLOADED, claimFailure);
    return findJob(name)
        .orElseThrow(
            () ->
                new RequestException(RequestException.Reason.NOT_FOUND, "There is no job " + name));
  }

  Map<String, String> describeSubmissions() {
    Map<String, String> waitsByName = new TreeMap<>();
    jobsByName.forEach(
        (name, job) -> {
          if (findJob(name).isEmpty())
            job.listPreparations()
                .forEach(preparation -> waitsByName.put(name, preparation.describeWait()));
        });
    return waitsByName;
  }

  List<JobStatus> buildStatuses(Optional<String> electionOutage) {
    return Stream.concat(
            jobsByName.keySet().stream()
                .flatMap(
                    name ->
                        findJob(name).stream()
                            .map(
                                job ->
                                    job.buildStatus(
                                        getRetrier(name).findOutage().or(() -> electionOutage)))),
            claimFailuresByName.entrySet().stream()
                .map(failure -> JobStatus.createUnloaded(failure.getKey(), failure.getValue())))
        .toList();
  }

  int countTasks(WorkerSession worker) {
    return streamAttempts()
        .mapToInt(
            attempt ->
                Collections.frequency(
                    attempt.getPlacement().taskOwners(), attempt.getWorkers().indexOf(worker)))
        .sum();
  }

  Stream<AttemptController> streamAttempts() {
    return jobsByName.values().stream().flatMap(job -> job.getAttempt().stream());
  }
}
