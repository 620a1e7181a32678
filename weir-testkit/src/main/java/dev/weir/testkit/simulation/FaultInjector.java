package dev.weir.testkit.simulation;

import dev.weir.runtime.platform.ProtocolStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Decides when faults occur: at random times, at protocol steps, and just before and after calls to
 * servers. The seed selects a subset of the kinds and points, and their rates, because a run with
 * all of them at once seldom gets far enough to reach the rare interleavings.
 */
public final class FaultInjector {
  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final SeededRandom random;
  private final Faults faults;
  private final List<Runnable> enabledFaults;
  private final Map<String, Double> probabilitiesByPoint = new HashMap<>();
  private boolean isActive;

  public FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    loop = cluster.getLoop();
    random = loop.getRandom();
    faults = new Faults(cluster);
    List<Runnable> allFaults = new ArrayList<>(faults.listFaults());
    Collections.shuffle(allFaults, random);
    enabledFaults = allFaults.subList(0, random.nextInt(1, allFaults.size() + 1));
  }

  /** Returns how long a fault may last after the period of {@link #startFaults}. */
  public static Duration getMaxFaultDuration() {
    return Faults.MAX_DURATION;
  }

  /** Injects faults for {@code duration}. The cluster's sources and sink must have been added. */
  public void startFaults(Duration duration) {
    isActive = true;
    loop.scheduleAction(duration.toNanos(), this::stopFaults);
    double stepShare = random.nextDouble(0.3);
    double callShare = random.nextDouble(0.15);
    // A run has few switches, so their steps need a higher probability.
    for (ProtocolStep step : ProtocolStep.values()) {
      if (step.isPartOfSwitch()) probabilitiesByPoint.put(step.name(), 0.5);
    }
    cluster.addObserver(step -> visitPoint(step.name(), stepShare));
    cluster.getNetwork().setDelayProbability(drawRate(0.4, 0.001, 0.3));
    for (RemoteService service : cluster.getServices()) {
      service.setFaultProbability(drawRate(0.3, 0.002, 0.15));
      service.setCallObserver(point -> visitPoint(point, callShare));
      // Slow servers widen every window in which a fault can occur.
      if (random.drawChance(0.3))
        service.startSlowdown(random.drawNanos(10, 300), duration.toNanos());
    }
    scheduleFault(random.drawNanos(1000, 12_000));
  }

  /**
   * Crashes the process that takes {@code step} for the {@code occurrence}th time in the cluster,
   * and then runs {@code nextAction}.
   */
  public void crashAtStep(ProtocolStep step, int occurrence, Runnable nextAction) {
    AtomicInteger count = new AtomicInteger();
    cluster.addObserver(
        observedStep -> {
          if (observedStep != step || count.incrementAndGet() != occurrence) return;
          loop.scheduleAction(0, nextAction);
          faults.crashNode(getCallerNode(), "crash at " + step);
          loop.sleepFor(0);
        });
  }

  /** Injects a fault that only moving tasks off one worker can cure. Needs two workers. */
  public void injectPermanentFault() {
    faults.injectPermanentFault();
  }

  /** Injects a fault that only another leader can cure. Needs two coordinators. */
  public void cutOffCoordinator() {
    faults.cutOffCoordinator();
  }

  /** Returns 0, or with {@code enableProbability} a rate between the bounds. */
  private double drawRate(double enableProbability, double minRate, double maxRate) {
    return random.drawChance(enableProbability) ? random.drawLogUniform(minRate, maxRate) : 0;
  }

  private void stopFaults() {
    loop.getTrace().logEvent("faults stop");
    isActive = false;
    cluster.getNetwork().setDelayProbability(0);
    cluster.getServices().forEach(service -> service.setFaultProbability(0));
  }

  private void scheduleFault(long meanGapNanos) {
    loop.scheduleAction(
        (long) (random.nextExponential() * meanGapNanos),
        () -> {
          injectFaults();
          if (isActive) scheduleFault(meanGapNanos);
        });
  }

  /** Injects one fault, and sometimes more while the cluster reacts to it. */
  private void injectFaults() {
    if (!isActive) return;
    random.drawElement(enabledFaults).run();
    if (random.drawChance(0.3)) loop.scheduleAction(random.drawNanos(1, 4000), this::injectFaults);
  }

  /**
   * May inject a fault exactly where the caller is. {@code enabledShare} of the points have any.
   */
  private void visitPoint(String point, double enabledShare) {
    if (!isActive) return;
    double probability =
        probabilitiesByPoint.computeIfAbsent(point, _ -> drawRate(enabledShare, 0.02, 0.8));
    if (!random.drawChance(probability)) return;
    // Otherwise a frequent point would keep the job from getting past it.
    probabilitiesByPoint.put(point, probability / 2);
    SimulatedNode node = getCallerNode();
    long delayNanos = 0;
    switch (random.nextInt(7)) {
      case 0, 1 -> faults.crashNode(node, "crash at " + point);
      case 2, 3 -> faults.pauseNode(node, "pause at " + point);
      case 4 -> faults.isolateNode(node, "isolation at " + point);
      case 5 -> delayNanos = faults.beginFault("thread delay at " + point, node);
      default -> {}
    }
    if (random.drawChance(0.3)) injectFaults();
    loop.sleepFor(delayNanos);
  }

  private SimulatedNode getCallerNode() {
    String nodeName = loop.getCurrentProcess().getNodeName();
    return cluster.getNodes().stream()
        .filter(node -> node.name.equals(nodeName))
        .findAny()
        .orElseThrow();
  }
}
