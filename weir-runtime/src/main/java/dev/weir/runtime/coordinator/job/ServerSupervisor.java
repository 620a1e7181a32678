package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.coordinator.attempt.AttemptController;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.membership.LocalFailureCheck;
import dev.weir.runtime.coordinator.membership.ProbeRound;
import dev.weir.runtime.coordinator.membership.ServerComparison;
import dev.weir.runtime.coordinator.membership.ServerExclusions;
import dev.weir.runtime.coordinator.membership.ThroughputComparison;
import dev.weir.runtime.coordinator.membership.WorkerRegistry;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.ServerId;
import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names the workers that may be cut off from a server of one job, and has a {@link
 * ServerComparison} of each server judge them. A server that is down for all therefore hides no cut
 * from another. Runs in the leader's event loop. See journal/bug-hung-resources.md.
 */
public final class ServerSupervisor {
  /** Above the longest pause between two probes of a server. */
  private static final int PROBE_VALIDITY_TICKS = Timeouts.countTicks(Duration.ofMinutes(1));

  private static final Duration MIN_SILENCE_THRESHOLD = Duration.ofSeconds(10);

  /** The attempt gets {@code report} only if {@code check} finds no cut. */
  private record DeferredFailure(
      WorkerSession worker, Report.AttemptReport report, LocalFailureCheck check) {}

  private final JobContext job;
  private final WorkerRegistry workers;
  private final PlacementPolicy placements;
  private final ServerExclusions exclusions;
  private final Map<ServerId, ServerComparison> comparisons = new LinkedHashMap<>();
  private final Map<String, ThroughputComparison> throughputsBySink = new LinkedHashMap<>();
  private final Map<ServerId, Long> passTickCounts = new HashMap<>();
  private final Map<String, WorkerSession> lastFailedWorkersBySink = new HashMap<>();

  /**
   * How long a call to a sink may be silent. It doubles with each exclusion during such a call,
   * until the job keeps up. A write may saturate the link of whichever worker has it and so fail
   * its probes, and must complete nevertheless.
   */
  private Duration silenceThreshold = MIN_SILENCE_THRESHOLD;

  /** The worker whose task has failed since the latest publication. */
  private @Nullable WorkerSession lastFailedWorker;

  private @Nullable DeferredFailure deferredFailure;
  private long roundNumber;
  private long tickCount;

  ServerSupervisor(JobContext job, PlacementPolicy placements) {
    this.job = job;
    this.placements = placements;
    workers = job.leader().workers();
    exclusions = new ServerExclusions(workers, job.leader().platform().scheduler());
  }

  boolean isExcluded(WorkerSession worker) {
    return exclusions.isExcluded(worker);
  }

  void recordAttempt() {
    lastFailedWorkersBySink.clear();
    deferredFailure = null;
  }

  /** Passes {@code report} to {@code attempt}, unless other workers must first confirm it. */
  void handleReport(AttemptController attempt, WorkerSession worker, Report.AttemptReport report) {
    boolean mayBeLocal = false;
    if (report instanceof Report.Failed failed) {
      lastFailedWorker = worker;
      mayBeLocal = failed.failure().mayBeLocal();
    } else if (report instanceof Report.PublicationFailed failed) {
      lastFailedWorkersBySink.put(failed.sink(), worker);
      // The failure of an early opening recurs in the first try.
      mayBeLocal = failed.failure().mayBeLocal() && failed.tryNumber() > 0;
    }
    if (!mayBeLocal || !canSpareWorkers(List.of(worker))) {
      attempt.handleReport(worker, report);
    } else if (deferredFailure == null) {
      List<WorkerSession> nonControls =
          workers.listResponsive().stream()
              .filter(other -> other.equals(worker) || isExcluded(other))
              .toList();
      deferredFailure =
          new DeferredFailure(
              worker,
              report,
              new LocalFailureCheck(
                  worker,
                  workers.selectControls(nonControls, roundNumber),
                  listServers(attempt),
                  createStarter(attempt)));
    }
  }

  void recordPublication(BooleanSupplier isLagHigh) {
    if (!silenceThreshold.equals(MIN_SILENCE_THRESHOLD) && !isLagHigh.getAsBoolean())
      silenceThreshold = MIN_SILENCE_THRESHOLD;
    lastFailedWorker = null;
  }

  public void recordResult(WorkerSession worker, Report.ServerProbed report) {
    if (report.hasPassed()) passTickCounts.put(report.server(), tickCount);
    comparisons.values().forEach(comparison -> comparison.recordResult(worker, report));
    throughputsBySink.values().forEach(comparison -> comparison.recordResult(worker, report));
    exclusions.recordResult(worker, report);
    if (deferredFailure != null) deferredFailure.check().recordResult(worker, report);
  }

  /** Returns whether each server that a restore needs has lately passed a worker's probe. */
  boolean areServersReachable() {
    return !comparisons.isEmpty()
        && comparisons.keySet().stream()
            .filter(
                server -> server.equals(ServerId.STORES) || server.kind() == ServerId.Kind.SOURCE)
            .map(passTickCounts::get)
            .allMatch(
                passTickCount ->
                    passTickCount != null && tickCount - passTickCount < PROBE_VALIDITY_TICKS);
  }

  /** Returns why {@code attempt} must restart, if workers have just been excluded from it. */
  Optional<String> handleTick(AttemptController attempt) {
    tickCount++;
    if (!attempt.isDeployed()) return Optional.empty();
    if (deferredFailure != null) return checkDeferredFailure(attempt, deferredFailure);
    List<ServerId> servers = listServers(attempt);
    comparisons.keySet().retainAll(servers);
    ProbeRound.Starter starter = createStarter(attempt);
    for (ServerId server : servers) {
      Optional<String> cause =
          comparisons
              .computeIfAbsent(server, _ -> new ServerComparison(server, workers))
              .handleTick(listSuspects(attempt, server), servers, starter)
              .flatMap(cut -> excludeWorkers(attempt, cut));
      if (cause.isPresent()) return cause;
    }
    List<String> sinks = attempt.getOutput().listSinkNames();
    throughputsBySink.keySet().retainAll(sinks);
    for (String sink : sinks) {
      Optional<String> cause =
          throughputsBySink
              .computeIfAbsent(
                  sink, _ -> new ThroughputComparison(ServerId.ofSinkLink(sink), workers))
              .handleTick(findSlowWrites(attempt, sink), starter)
              .flatMap(cut -> excludeWorkers(attempt, cut));
      if (cause.isPresent()) return cause;
    }
    exclusions.handleTick(
        Stream.concat(servers.stream(), sinks.stream().map(ServerId::ofSinkLink)).toList(),
        listLiveServers(attempt),
        comparisons.values().stream()
            .map(ServerComparison::getTimeout)
            .max(Comparator.naturalOrder())
            .orElseThrow(),
        starter);
    return Optional.empty();
  }

  private Optional<String> checkDeferredFailure(
      AttemptController attempt, DeferredFailure failure) {
    Optional<String> cause = failure.check().findCut().flatMap(cut -> excludeWorkers(attempt, cut));
    if (cause.isEmpty() && !failure.check().isComplete()) return cause;
    deferredFailure = null;
    if (cause.isEmpty()) attempt.handleReport(failure.worker(), failure.report());
    return cause;
  }

  private List<WorkerSession> listSuspects(AttemptController attempt, ServerId server) {
    List<WorkerSession> silentWriters = listSilentWriters(attempt, server);
    boolean isRemote = !server.equals(ServerId.DISK);
    WorkerSession failedPublisher =
        server.kind() == ServerId.Kind.SINK && attempt.findSinkOutage(server.name()).isPresent()
            ? lastFailedWorkersBySink.get(server.name())
            : null;
    List<WorkerSession> suspects =
        attempt.getWorkers().stream()
            .filter(
                worker ->
                    (isRemote
                            && (worker.equals(lastFailedWorker)
                                || worker.hasOutage(attempt.getId())))
                        || worker.equals(failedPublisher)
                        || silentWriters.contains(worker)
                        || (server.kind() != ServerId.Kind.SINK
                            && worker.findStall(attempt.getId(), server).isPresent()))
            .toList();
    // The failure may be long past, and its worker the only one that could be a control.
    if (!suspects.isEmpty() && suspects.size() == workers.listResponsive().size()) {
      lastFailedWorker = null;
      if (failedPublisher != null) lastFailedWorkersBySink.remove(server.name());
    }
    return suspects;
  }

  /** Returns the workers whose call to the sink {@code server} hangs. */
  private List<WorkerSession> listSilentWriters(AttemptController attempt, ServerId server) {
    if (server.kind() != ServerId.Kind.SINK) return List.of();
    return attempt.getWorkers().stream()
        .filter(
            worker ->
                worker
                    .findStall(attempt.getId(), server)
                    .filter(stall -> stall.silenceNanos() > silenceThreshold.toNanos())
                    .isPresent())
        .toList();
  }

  /** A write that still makes progress neither fails nor reports an outage, however slow it is. */
  private static Map<WorkerSession, Duration> findSlowWrites(
      AttemptController attempt, String sink) {
    Map<WorkerSession, Duration> windowsByWriter = new LinkedHashMap<>();
    for (WorkerSession worker : attempt.getWorkers()) {
      Duration window = worker.getDeliveryDuration(attempt.getId(), sink);
      if (window.compareTo(ThroughputComparison.TIMEOUT) > 0) windowsByWriter.put(worker, window);
    }
    return windowsByWriter;
  }

  private Optional<String> excludeWorkers(AttemptController attempt, ServerComparison.Cut cut) {
    List<WorkerSession> excluded =
        cut.workers().stream().filter(attempt.getWorkers()::contains).toList();
    if (excluded.isEmpty() || !canSpareWorkers(excluded)) return Optional.empty();
    excluded.forEach(worker -> exclusions.excludeWorker(worker, cut.server()));
    lastFailedWorker = null;
    if (listServers(attempt).stream().anyMatch(sink -> !listSilentWriters(attempt, sink).isEmpty()))
      silenceThreshold = silenceThreshold.multipliedBy(2);
    return Optional.of(
        "Worker %s cannot reach a store, input or output that worker %s reaches: %s"
            .formatted(
                excluded.stream().map(WorkerSession::getName).collect(Collectors.joining(", ")),
                cut.control().getName(),
                cut.server().describeServer()));
  }

  private boolean canSpareWorkers(List<WorkerSession> spared) {
    return placements.canRunOn(
        workers.listResponsive().stream()
            .filter(worker -> !worker.isLeaving() && !isExcluded(worker))
            .filter(worker -> !spared.contains(worker))
            .toList());
  }

  /** Requires a deployed attempt. */
  private static List<ServerId> listServers(AttemptController attempt) {
    return Stream.of(
            Stream.of(ServerId.STORES, ServerId.DISK),
            attempt.listSavedSources().stream().map(source -> ServerId.ofSource(source.name())),
            attempt.getOutput().listSinkNames().stream().map(ServerId::ofSink))
        .flatMap(servers -> servers)
        .toList();
  }

  private static List<ServerId> listLiveServers(AttemptController attempt) {
    return listServers(attempt).stream()
        .filter(
            server ->
                server.kind() != ServerId.Kind.SINK
                    || attempt.findSinkOutage(server.name()).isEmpty())
        .toList();
  }

  private ProbeRound.Starter createStarter(AttemptController attempt) {
    return (participants, servers) ->
        new ProbeRound(
            createProbe(attempt, servers, ++roundNumber),
            participants,
            job.leader().platform().scheduler());
  }

  /** Returns the probe with which a worker that joins loads the connectors' classes. */
  Command.Probe createWarmUpProbe(AttemptController attempt) {
    return createProbe(attempt, listLiveServers(attempt), 0);
  }

  private Command.Probe createProbe(
      AttemptController attempt, List<ServerId> servers, long probeRoundNumber) {

    return new Command.Probe(
        job.getRecord().id(),
        job.getRecord().name(),
        job.getConfiguration().definitionObject(),
        attempt.listSavedSources(),
        attempt.getPlacement(),
        attempt.getOutput(),
        servers,
        probeRoundNumber);
  }
}
