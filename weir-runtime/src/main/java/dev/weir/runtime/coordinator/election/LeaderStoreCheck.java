package dev.weir.runtime.coordinator.election;

import dev.weir.runtime.coordinator.context.LeaderContext;
import dev.weir.runtime.coordinator.membership.PeerComparison;
import dev.weir.runtime.coordinator.membership.ProbeTimeout;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.StoreProbe;
import dev.weir.runtime.protocol.Timeouts;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that the leader cannot reach the snapshot store although a worker can, by the rule of
 * {@link PeerComparison}. Workers probe only while the leader's probes fail. Runs in the leader's
 * event loop.
 */
public final class LeaderStoreCheck {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderStoreCheck.class);

  /** Each probe holds a thread, which a hung mount never releases. */
  private static final int MAX_ACTIVE_PROBE_COUNT = 64;

  private final LeaderContext context;

  /** The workers that have passed each round since the leader's last success. */
  private final Set<WorkerSession> controls = new LinkedHashSet<>();

  private final Set<WorkerSession> passedWorkers = new HashSet<>();
  private final ProbeTimeout probeTimeout = new ProbeTimeout();
  private boolean hasPassed = true;
  private boolean isReachable = true;
  private long roundNumber;
  private int failedRoundCount;
  private int activeProbeCount;
  private int tickCount;

  public LeaderStoreCheck(LeaderContext context) {
    this.context = context;
  }

  public boolean isCutOff() {
    return failedRoundCount >= PeerComparison.ROUND_COUNT;
  }

  /** Returns whether the leader has passed the latest complete round. */
  public boolean isReachable() {
    return isReachable;
  }

  public void recordPass(WorkerSession worker, long passedRoundNumber) {
    if (passedRoundNumber == roundNumber) {
      passedWorkers.add(worker);
      probeTimeout.recordTimelyPass(Timeouts.TICK.multipliedBy(tickCount));
    } else {
      probeTimeout.recordLatePass();
    }
  }

  public void handleTick() {
    if (++tickCount < Timeouts.countTicks(probeTimeout.getTimeout())) return;
    tickCount = 0;
    probeTimeout.completeRound();
    isReachable = hasPassed;
    if (hasPassed) {
      passedWorkers.clear();
      probeTimeout.resetTimeout();
    }
    controls.retainAll(passedWorkers);
    passedWorkers.clear();
    failedRoundCount = controls.isEmpty() ? 0 : failedRoundCount + 1;
    if (!hasPassed && controls.isEmpty())
      controls.addAll(context.workers().selectControls(List.of(), roundNumber));
    Command probe = new Command.ProbeStore(++roundNumber);
    controls.forEach(worker -> worker.sendCommand(probe));
    // A write costs more, so it is probed only while the leader's own requests do not succeed.
    boolean probesWrites =
        !hasPassed
            || context.platform().objects().findOutage().isPresent()
            || context.platform().objects().hasOverdueRead();
    hasPassed = false;
    if (activeProbeCount >= MAX_ACTIVE_PROBE_COUNT) return;
    activeProbeCount++;
    context
        .loop()
        .runBlocking(
            () ->
                probesWrites
                    ? StoreProbe.probeWrites(context.platform())
                    : StoreProbe.probeStore(context.platform().objects()),
            _ -> {
              activeProbeCount--;
              hasPassed = true;
              failedRoundCount = 0;
            },
            failure -> {
              activeProbeCount--;
              LOG.debug("Cannot reach the snapshot store", failure);
            });
  }
}
