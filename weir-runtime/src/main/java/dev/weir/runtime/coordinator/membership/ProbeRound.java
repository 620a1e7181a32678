package dev.weir.runtime.coordinator.membership;

import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.ServerId;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One probe of some servers by some workers, with the results that have arrived. */
public final class ProbeRound {
  /** Starts the rounds of one job, each with a higher number. */
  @FunctionalInterface
  public interface Starter {
    ProbeRound startRound(Collection<WorkerSession> workers, List<ServerId> servers);
  }

  private record Key(WorkerSession worker, ServerId server) {}

  private final Command.Probe probe;
  private final List<WorkerSession> workers;
  private final Scheduler scheduler;
  private final long startNanos;
  private final Map<Key, Boolean> results = new HashMap<>();
  private final Map<Key, Duration> durations = new HashMap<>();

  /** Sends {@code probe} to {@code workers}. */
  public ProbeRound(Command.Probe probe, Collection<WorkerSession> workers, Scheduler scheduler) {
    this.probe = probe;
    this.workers = List.copyOf(workers);
    this.scheduler = scheduler;
    startNanos = scheduler.getNanos();
    WorkerSession.broadcastCommand(this.workers, probe);
  }

  /** Returns whether {@code report} belongs to this round. */
  boolean recordResult(WorkerSession worker, Report.ServerProbed report) {
    if (report.roundNumber() != probe.roundNumber()) return false;
    results.put(new Key(worker, report.server()), report.hasPassed());
    durations.put(new Key(worker, report.server()), getAge());
    return true;
  }

  List<ServerId> getServers() {
    return probe.servers();
  }

  boolean hasPassed(WorkerSession worker, ServerId server) {
    return results.getOrDefault(new Key(worker, server), false);
  }

  boolean hasPassedWithin(WorkerSession worker, ServerId server, Duration limit) {
    return hasPassed(worker, server)
        && durations.getOrDefault(new Key(worker, server), limit).compareTo(limit) < 0;
  }

  boolean hasFailed(WorkerSession worker, ServerId server) {
    return !results.getOrDefault(new Key(worker, server), true);
  }

  boolean hasAllResults() {
    return results.size() == workers.size() * probe.servers().size();
  }

  Duration getAge() {
    return Duration.ofNanos(scheduler.getNanos() - startNanos);
  }

  boolean hasLasted(Duration duration) {
    return getAge().compareTo(duration) >= 0;
  }
}
