package dev.weir.runtime.worker;

import dev.weir.runtime.protocol.Command;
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

  /** A load that fails counts as done, because only a deployment can tell what that means. */
  void loadJob(Command.LoadJob load) {
    if (load.equals(loadsByJobId.get(load.jobId())) || !pendingLoads.add(load)) return;
    context
        .loop()
        .runBlocking(
            () -> context.catalog().loadJob(load.jobId(), load.definitionObject(), null),
            _ -> recordLoad(load),
            thrown -> {
              LOG.debug("Cannot load the job with id={}", load.jobId(), thrown);
              recordLoad(load);
            });
  }

  private void recordLoad(Command.LoadJob load) {
    pendingLoads.remove(load);
    loadsByJobId.put(load.jobId(), load);
  }

  void retainJobs(Set<String> jobIds) {
    loadsByJobId.keySet().retainAll(jobIds);
  }

  /** Forgets what the previous leader has asked for. The links stay open. */
  void reset() {
    peers.clear();
    loadsByJobId.clear();
  }

  /** Also tries again to open the links that are down. */
  Report.Readiness checkReadiness() {
    return new Report.Readiness(
        Stream.concat(peers.stream().filter(context.links()::isStalled), openLinks().stream())
            .limit(Report.Readiness.MAX_PEER_COUNT)
            .map(WorkerAddress::name)
            .toList(),
        List.copyOf(loadsByJobId.values()));
  }

  /** Returns the peers whose links are not up yet. */
  private List<WorkerAddress> openLinks() {
    return peers.stream().filter(peer -> !context.links().ensureLink(peer)).toList();
  }
}
