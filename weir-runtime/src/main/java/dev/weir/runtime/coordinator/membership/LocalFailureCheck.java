package dev.weir.runtime.coordinator.membership;

import dev.weir.runtime.protocol.Failure;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.ServerId;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Asks other workers before a failure that {@link Failure#mayBeLocal} halts a job. The failure is
 * definite, so one round suffices.
 */
public final class LocalFailureCheck {
  private final WorkerSession suspect;
  private final List<WorkerSession> controls;
  private final ProbeRound round;

  public LocalFailureCheck(
      WorkerSession suspect,
      List<WorkerSession> controls,
      List<ServerId> servers,
      ProbeRound.Starter starter) {
    this.suspect = suspect;
    this.controls = controls;
    round =
        starter.startRound(Stream.concat(Stream.of(suspect), controls.stream()).toList(), servers);
  }

  public void recordResult(WorkerSession worker, Report.ServerProbed report) {
    round.recordResult(worker, report);
  }

  /** Returns a server that the suspect has failed and a control has passed. */
  public Optional<ServerComparison.Cut> findCut() {
    return round.getServers().stream()
        .filter(server -> round.hasFailed(suspect, server))
        .flatMap(
            server ->
                controls.stream()
                    .filter(control -> round.hasPassed(control, server))
                    .map(control -> new ServerComparison.Cut(server, List.of(suspect), control)))
        .findFirst();
  }

  /** Returns whether no further result is awaited. */
  public boolean isComplete() {
    return round.hasAllResults() || round.hasLasted(ProbeTimeout.MAX_TIMEOUT);
  }
}
