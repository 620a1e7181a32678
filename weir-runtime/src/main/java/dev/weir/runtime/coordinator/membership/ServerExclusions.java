package dev.weir.runtime.coordinator.membership;

import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.ServerId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The workers that are cut off from a server of one job. Each returns when it passes the probes
 * again. Other jobs avoid them too, but prefer them to the workers that they have excluded
 * themselves. Runs in the leader's event loop.
 */
public final class ServerExclusions {
  private record Exclusion(ServerId server, long minEndNanos) {}

  private final WorkerRegistry workers;
  private final Scheduler scheduler;
  private final Map<WorkerSession, Exclusion> exclusions = new LinkedHashMap<>();
  private @Nullable ProbeRound round;

  public ServerExclusions(WorkerRegistry workers, Scheduler scheduler) {
    this.workers = workers;
    this.scheduler = scheduler;
  }

  public boolean isExcluded(WorkerSession worker) {
    return exclusions.containsKey(worker);
  }

  public void excludeWorker(WorkerSession worker, ServerId server) {
    worker.markImpaired(PeerComparison.EXCLUSION);
    exclusions.put(
        worker, new Exclusion(server, scheduler.getNanos() + PeerComparison.EXCLUSION.toNanos()));
  }

  public void recordResult(WorkerSession worker, Report.ServerProbed report) {
    if (round != null) round.recordResult(worker, report);
  }

  /**
   * A worker must pass, within {@code timeout}, the server for which it was excluded and {@code
   * liveServers}, which are those of {@code servers} that are not known to be down.
   */
  public void handleTick(
      List<ServerId> servers,
      List<ServerId> liveServers,
      Duration timeout,
      ProbeRound.Starter starter) {
    if (round != null) {
      if (!round.hasLasted(timeout)) return;
      completeRound(round, liveServers);
      round = null;
    }
    exclusions.keySet().removeIf(worker -> workers.findSession(worker.getConnection()) == null);
    if (exclusions.isEmpty()) return;
    round =
        starter.startRound(
            exclusions.keySet(),
            Stream.concat(liveServers.stream(), exclusions.values().stream().map(Exclusion::server))
                .distinct()
                .filter(servers::contains)
                .toList());
  }

  private void completeRound(ProbeRound completed, List<ServerId> liveServers) {
    for (Map.Entry<WorkerSession, Exclusion> entry : List.copyOf(exclusions.entrySet())) {
      WorkerSession worker = entry.getKey();
      Exclusion exclusion = entry.getValue();
      if (completed.getServers().stream()
          .filter(server -> liveServers.contains(server) || server.equals(exclusion.server()))
          .allMatch(server -> completed.hasPassed(worker, server))) {
        worker.recordPassedProbe(this);
        if (scheduler.getNanos() - exclusion.minEndNanos() >= 0) exclusions.remove(worker);
      } else {
        worker.recordFailedProbe(this, PeerComparison.EXCLUSION);
      }
    }
  }
}
