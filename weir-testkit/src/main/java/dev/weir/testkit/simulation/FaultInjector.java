package dev.weir.testkit.simulation;

import dev.weir.runtime.platform.ProtocolStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Injects faults for a period. The seed selects a subset of the fault kinds and their rates,
 * because a run with every kind at once seldom gets far enough to reach the rare interleavings.
 */
public final class FaultInjector {
  /** The longest time for which a fault lasts after its start. */
  public static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(12);

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final SeededRandom random;
  private final Map<ProtocolStep, Double> stepProbabilities = new EnumMap<>(ProtocolStep.class);
  private double callProbability;
  private boolean isActive;

  public FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    loop = cluster.getLoop();
    random = loop.getRandom();
  }

  /** Injects faults from now on. The cluster's sources and sink must have been added. */
  public void startFaults(Duration duration) {
    isActive = true;
    loop.scheduleAction(duration.toNanos(), this::stopFaults);
    for (ProtocolStep step : ProtocolStep.values()) {
      stepProbabilities.put(step, drawRate(0.2, 0.02, 0.4));
    }
    cluster.addObserver(step -> stopCaller(stepProbabilities.getOrDefault(step, 0.0), step.name()));
    callProbability = drawRate(0.3, 0.0005, 0.01);
    cluster.getNetwork().setDelayProbability(drawRate(0.4, 0.001, 0.1));
    for (RemoteService service : cluster.getServices()) {
      service.setFaultProbability(drawRate(0.3, 0.002, 0.15));
      service.setCallObserver(() -> stopCaller(callProbability, "a call"));
    }
    List<Runnable> faults =
        new ArrayList<>(
            List.of(
                () -> crashNode(drawNode(), "crash"),
                () -> pauseNode(drawNode(), "pause"),
                this::switchOffCluster,
                this::cutRoute,
                this::isolateNode,
                cluster.getNetwork()::resetRandomConnection,
                this::startOutage,
                this::startSlowdown,
                this::slowDownExecutors));
    Collections.shuffle(faults, random);
    scheduleFault(
        faults.subList(0, random.nextInt(1, faults.size() + 1)), random.drawNanos(700, 8000));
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

  private void scheduleFault(List<Runnable> faults, long meanGapNanos) {
    loop.scheduleAction(
        (long) (random.nextExponential() * meanGapNanos),
        () -> {
          if (!isActive) return;
          random.drawElement(faults).run();
          scheduleFault(faults, meanGapNanos);
        });
  }

  /**
   * Crashes or pauses the calling process exactly where it is, or delays only the calling thread.
   */
  private void stopCaller(double probability, String point) {
    if (!isActive || !random.drawChance(probability)) return;
    SimulatedNode node = getCallerNode();
    long delayNanos = 0;
    switch (random.nextInt(5)) {
      case 0, 1 -> crashNode(node, "crash at " + point);
      case 2, 3 -> pauseNode(node, "pause at " + point);
      default -> {
        loop.getTrace().countEvent("thread delay at " + point, node);
        delayNanos = drawDurationNanos();
      }
    }
    loop.sleepFor(delayNanos);
  }

  private SimulatedNode drawNode() {
    return random.drawElement(cluster.getNodes());
  }

  /** Returns a duration that is as likely to exceed the runtime's timeouts as not. */
  private long drawDurationNanos() {
    return random.nextBoolean()
        ? random.drawNanos(10, 3000)
        : random.drawNanos(3000, (double) MAX_FAULT_DURATION.toMillis());
  }

  /**
   * Crashes the process that takes {@code step} for the {@code occurrence}th time in the cluster.
   */
  public void crashAtStep(ProtocolStep step, int occurrence) {
    AtomicInteger count = new AtomicInteger();
    cluster.addObserver(
        observedStep -> {
          if (observedStep != step || count.incrementAndGet() != occurrence) return;
          crashNode(getCallerNode(), "crash at " + step);
          loop.sleepFor(0);
        });
  }

  private SimulatedNode getCallerNode() {
    String nodeName = loop.getCurrentProcess().getNodeName();
    return cluster.getNodes().stream()
        .filter(node -> node.name.equals(nodeName))
        .findAny()
        .orElseThrow();
  }

  private void crashNode(SimulatedNode node, String kind) {
    if (node.process == null) return;
    loop.getTrace().countEvent(kind, node);
    long downtimeNanos = drawDurationNanos();
    // A killed process closes its connections. A lost machine is silent until it returns.
    long silenceNanos = random.nextBoolean() ? 0 : downtimeNanos;
    cluster.crashNode(
        node,
        silenceNanos,
        downtimeNanos,
        random.drawElement(List.of(LocalDisk.Condition.values())));
  }

  private void switchOffCluster() {
    loop.getTrace().countEvent("cluster power-off", "all nodes");
    for (SimulatedNode node : cluster.getNodes()) {
      cluster.crashNode(
          node, 0, random.drawNanos(100, 4000), LocalDisk.Condition.UNSYNCED_WRITES_LOST);
    }
  }

  private void pauseNode(SimulatedNode node, String kind) {
    if (node.process == null) return;
    long durationNanos = drawDurationNanos();
    loop.getTrace().countEvent(kind, node + " for " + Duration.ofNanos(durationNanos));
    node.process.pauseFor(durationNanos);
  }

  private void cutRoute() {
    SimulatedNode sender = drawNode();
    SimulatedNode receiver = drawNode();
    if (sender.equals(receiver)) return;
    long durationNanos = drawDurationNanos();
    loop.getTrace()
        .countEvent(
            "one-way cut", sender + " to " + receiver + " for " + Duration.ofNanos(durationNanos));
    cluster.getNetwork().cutRoute(sender.name, receiver.name, durationNanos);
  }

  /**
   * Cuts a node off from the others while it still reaches the servers, which makes it a zombie.
   */
  private void isolateNode() {
    SimulatedNode node = drawNode();
    long durationNanos = drawDurationNanos();
    loop.getTrace().countEvent("isolation", node + " for " + Duration.ofNanos(durationNanos));
    for (SimulatedNode other : cluster.getNodes()) {
      if (other.equals(node)) continue;
      cluster.getNetwork().cutRoute(node.name, other.name, durationNanos);
      cluster.getNetwork().cutRoute(other.name, node.name, durationNanos);
    }
  }

  private void startOutage() {
    RemoteService service = random.drawElement(cluster.getServices());
    List<SimulatedNode> nodes = random.nextBoolean() ? cluster.getNodes() : List.of(drawNode());
    long durationNanos = drawDurationNanos();
    loop.getTrace()
        .countEvent(service + " outage", nodes + " for " + Duration.ofNanos(durationNanos));
    nodes.forEach(node -> service.startOutage(node.name, durationNanos));
  }

  private void startSlowdown() {
    RemoteService service = random.drawElement(cluster.getServices());
    long durationNanos = drawDurationNanos();
    loop.getTrace().countEvent(service + " slowdown", Duration.ofNanos(durationNanos));
    service.startSlowdown(random.drawNanos(20, 1500), durationNanos);
  }

  private void slowDownExecutors() {
    SimulatedProcess process = drawNode().process;
    if (process == null) return;
    loop.getTrace().countEvent("executor slowdown", process);
    process.setExecutorDelays(random.drawNanos(1, 500), random.drawNanos(1, 500));
    loop.scheduleAction(drawDurationNanos(), () -> process.setExecutorDelays(0, 0));
  }
}
