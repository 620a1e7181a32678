package dev.weir.runtime.coordinator.membership;

import dev.weir.runtime.protocol.SilenceTimeout;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds a cut between two workers of a running attempt, from the unreachable peers in their
 * heartbeats. A link gets at least the timeout of a worker, and only while the event loops at both
 * ends are running, because those send the acknowledgements. The timeout grows with the delays that
 * links have recently recovered from, because a loaded machine delays frames more than pings. Runs
 * in the leader's event loop.
 */
public final class LinkCheck {
  /** A heartbeat follows every second ping. */
  private static final int MAX_HEARTBEAT_AGE_TICKS = 3;

  /** {@code reporter} gets no acknowledgements from {@code peer}. */
  public record Link(WorkerSession reporter, WorkerSession peer) {
    boolean involvesWorker(WorkerSession worker) {
      return reporter.equals(worker) || peer.equals(worker);
    }
  }

  private final WorkerRegistry workers;
  private final SilenceTimeout timeout = new SilenceTimeout();
  private Map<Link, Integer> tickCountsByLink = Map.of();

  public LinkCheck(WorkerRegistry workers) {
    this.workers = workers;
  }

  /**
   * Returns a link that is cut. The end that has more such links is quarantined. Like any worker
   * that joins, it then gets tasks only when it reaches all of its peers.
   */
  public Optional<Link> handleTick(List<WorkerSession> runningWorkers) {
    Map<Link, Integer> tickCounts = new LinkedHashMap<>();
    for (WorkerSession reporter : runningWorkers) {
      List<String> peerNames = listUnreachablePeers(reporter);
      if (peerNames.isEmpty() || !isCurrent(reporter)) continue;
      for (WorkerSession peer : runningWorkers) {
        if (!peerNames.contains(peer.getName()) || !isCurrent(peer)) continue;
        Link link = new Link(reporter, peer);
        tickCounts.put(link, tickCountsByLink.getOrDefault(link, 0) + 1);
      }
    }
    int timeoutTickCount = Math.max(timeout.getTickCount(), workers.getTimeoutTickCount());
    timeout.countTick();
    tickCountsByLink.forEach(
        (link, tickCount) -> {
          if (tickCount <= timeoutTickCount && hasRecovered(link, runningWorkers))
            timeout.recordDelay(tickCount);
        });
    tickCountsByLink = tickCounts;
    Optional<Link> cut =
        tickCounts.entrySet().stream()
            .filter(entry -> entry.getValue() > timeoutTickCount)
            .map(Map.Entry::getKey)
            .findFirst();
    cut.ifPresent(link -> selectEnd(link).recordCutLink());
    return cut;
  }

  private static boolean hasRecovered(Link link, List<WorkerSession> runningWorkers) {
    return runningWorkers.contains(link.reporter())
        && !listUnreachablePeers(link.reporter()).contains(link.peer().getName());
  }

  private static List<String> listUnreachablePeers(WorkerSession worker) {
    return worker.getHeartbeat().readiness().unreachablePeers();
  }

  private static boolean isCurrent(WorkerSession worker) {
    return worker.getHeartbeatAgeTickCount() <= MAX_HEARTBEAT_AGE_TICKS;
  }

  /** Another job may have selected an end already. */
  private WorkerSession selectEnd(Link link) {
    return Collections.max(
        List.of(link.peer(), link.reporter()),
        Comparator.comparing(WorkerSession::isQuarantined).thenComparingLong(this::countLinks));
  }

  private long countLinks(WorkerSession worker) {
    return tickCountsByLink.keySet().stream().filter(link -> link.involvesWorker(worker)).count();
  }
}
