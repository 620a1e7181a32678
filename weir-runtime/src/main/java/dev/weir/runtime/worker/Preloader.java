package dev.weir.runtime.worker;

import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Failure;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.WorkerAddress;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens links and loads jobs before the worker gets tasks, so that no job stands still meanwhile.
 * Runs in the worker's event loop.
 */
final class Preloader {
  private static final Logger LOG = LoggerFactory.getLogger(Preloader.class);

  private final WorkerContext context;
  private final Set<WorkerAddress> peers = new LinkedHashSet<>();
  private final Set<Command.LoadJob> pendingLoads = new HashSet<>();
  private final Map<String, Command.LoadJob> loadsByJobId = new TreeMap<>();
  private final Map<String, String> failuresByJobId = new TreeMap<>();

  Preloader(WorkerContext context) {
    this.context = context;
  }

  Set<WorkerAddress> getPeers() {
    return peers;
  }

  void updatePeers(Command.UpdatePeers update) {
    if (update.isComplete()) peers.clear();
    update.left().forEach(peers::remove);
    peers.addAll(update.joined());
    peers.removeIf(peer -> peer.name().equals(context.settings().name()));
    var _ = openLinks();
  }

  /**
   * A load that fails counts as done, so that no job waits for it. The heartbeat reports the
   * failure.
   */
  void loadJob(Command.LoadJob load) {
    if (load.equals(loadsByJobId.get(load.jobId())) || !pendingLoads.add(load)) return;
    List<String> names = load.savedParameterNames();
    Set<String> parameterNames = names == null ? null : Set.copyOf(names);
    context
        .loop()
        .runBlocking(
            () -> context.catalog().loadJob(load.jobId(), load.definitionObject(), parameterNames),
            _ -> recordLoad(load),
            thrown -> {
              LOG.debug("Cannot load the job with id={}", load.jobId(), thrown);
              recordLoad(load);
              Failure failure = Failure.classifyFailure("load the job", thrown);
              if (failure.haltCount() > 0) failuresByJobId.put(load.jobId(), failure.message());
            });
  }

  boolean hasPendingLoads() {
    return !pendingLoads.isEmpty();
  }

  private void recordLoad(Command.LoadJob load) {
    pendingLoads.remove(load);
    failuresByJobId.remove(load.jobId());
    loadsByJobId.put(load.jobId(), load);
  }

  void retainJobs(Set<String> jobIds) {
    loadsByJobId.keySet().retainAll(jobIds);
    failuresByJobId.keySet().retainAll(jobIds);
  }

  /** Forgets what the previous leader has asked for. The links stay open. */
  void reset() {
    peers.clear();
    loadsByJobId.clear();
    failuresByJobId.clear();
  }

  /** Also tries again to open the links that are down. */
  Report.Readiness checkReadiness() {
    return new Report.Readiness(
        Stream.concat(peers.stream().filter(context.links()::isStalled), openLinks().stream())
            .limit(Report.Readiness.MAX_PEER_COUNT)
            .map(WorkerAddress::name)
            .toList(),
        List.copyOf(loadsByJobId.values()),
        new TreeMap<>(failuresByJobId));
  }

  /** Returns the peers whose links are not up yet. */
  private List<WorkerAddress> openLinks() {
    return peers.stream().filter(peer -> !context.links().ensureLink(peer)).toList();
  }
}
