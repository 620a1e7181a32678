package dev.weir.testkit.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The faults of a cluster. All but one end after a random time. */
final class Faults {
  static final Duration MAX_DURATION = Duration.ofSeconds(12);
  private static final long PERMANENT_NANOS = Duration.ofDays(365).toNanos();

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final SeededRandom random;

  Faults(SimulatedCluster cluster) {
    this.cluster = cluster;
    loop = cluster.getLoop();
    random = loop.getRandom();
  }

  /** Returns one action for each kind of fault; it chooses its own target. */
  List<Runnable> listFaults() {
    return List.of(
        () -> crashNode(drawNode(), "crash"),
        () -> pauseNode(drawNode(), "pause"),
        () -> isolateNode(drawNode(), "isolation"),
        this::shutDownNode,
        this::switchOffCluster,
        this::cutRoute,
        this::splitCluster,
        cluster.getNetwork()::resetRandomConnection,
        this::startOutage,
        this::startSlowdown,
        this::freezeServer,
        this::slowDownMachine,
        this::slowDownExecutors);
  }

  private SimulatedNode drawNode() {
    return random.drawElement(cluster.getNodes());
  }

  /** Counts a fault, and returns a duration that exceeds the failure detector's timeout or not. */
  long beginFault(String kind, Object subject) {
    long durationNanos =
        random.nextBoolean()
            ? random.drawNanos(10, 3000)
            : random.drawNanos(3000, (double) MAX_DURATION.toMillis());
    loop.getTrace().countEvent(kind, subject + " for " + Duration.ofNanos(durationNanos));
    return durationNanos;
  }

  void crashNode(SimulatedNode node, String kind) {
    if (node.process == null) return;
    long downtimeNanos = beginFault(kind, node);
    // A killed process closes its connections. A lost machine is silent until it returns.
    long silenceNanos = random.nextBoolean() ? 0 : downtimeNanos;
    node.changeClockSkew();
    cluster.crashNode(
        node,
        silenceNanos,
        downtimeNanos,
        random.drawElement(List.of(LocalDisk.Condition.values())));
  }

  void pauseNode(SimulatedNode node, String kind) {
    if (node.process != null) node.process.pauseFor(beginFault(kind, node));
  }

  /**
   * Cuts what a node sends to the others, what it receives, or both. It still reaches the servers.
   */
  void isolateNode(SimulatedNode node, String kind) {
    int directions = random.nextInt(3);
    long durationNanos =
        beginFault(kind, node + List.of(" outbound", " inbound", "").get(directions));
    for (SimulatedNode other : cluster.getNodes()) {
      if (directions != 1) cluster.getNetwork().cutRoute(node.name, other.name, durationNanos);
      if (directions != 0) cluster.getNetwork().cutRoute(other.name, node.name, durationNanos);
    }
  }

  private void shutDownNode() {
    SimulatedNode node = drawNode();
    if (node.process == null) return;
    var _ = cluster.shutDownNode(node.name, Duration.ofNanos(beginFault("shutdown", node)));
    if (random.nextBoolean())
      loop.scheduleAction(random.drawNanos(1, 500), () -> crashNode(node, "crash during shutdown"));
  }

  /** For the rest of the run, loses one worker, or its route to another worker or to a server. */
  void injectPermanentFault() {
    List<SimulatedNode> workers = new ArrayList<>(cluster.getNodes());
    workers.removeIf(node -> node.isCoordinator);
    Collections.shuffle(workers, random);
    SimulatedNode worker = workers.getFirst();
    int kind = random.nextInt(3);
    if (kind == 0) {
      RemoteService service = random.drawElement(cluster.getServices());
      loop.getTrace().countEvent("permanent cut from a server", worker + " to " + service);
      service.startOutage(worker.name, PERMANENT_NANOS);
    } else if (kind == 1) {
      loop.getTrace().countEvent("permanent loss", worker);
      cluster.crashNode(worker, PERMANENT_NANOS, PERMANENT_NANOS, LocalDisk.Condition.EMPTY);
    } else {
      loop.getTrace().countEvent("permanent one-way cut", workers.subList(0, 2));
      cluster.getNetwork().cutRoute(worker.name, workers.get(1).name, PERMANENT_NANOS);
    }
  }

  /** For the rest of the run, cuts one coordinator from all workers or from the snapshot store. */
  void cutOffCoordinator() {
    SimulatedNode coordinator =
        random.drawElement(cluster.getNodes().stream().filter(node -> node.isCoordinator).toList());
    loop.getTrace().countEvent("permanent cut of a coordinator", coordinator);
    int kind = random.nextInt(4);
    if (kind == 0) {
      cluster.getService("objects").startOutage(coordinator.name, PERMANENT_NANOS);
      return;
    }
    for (SimulatedNode other : cluster.getNodes()) {
      if (kind != 1) cluster.cutRoute(coordinator.name, other.name, PERMANENT_NANOS);
      if (kind != 2) cluster.cutRoute(other.name, coordinator.name, PERMANENT_NANOS);
    }
  }

  private void switchOffCluster() {
    loop.getTrace().countEvent("cluster power-off", "all nodes");
    for (SimulatedNode node : cluster.getNodes()) {
      node.changeClockSkew();
      cluster.crashNode(
          node, 0, random.drawNanos(100, 4000), LocalDisk.Condition.UNSYNCED_WRITES_LOST);
    }
  }

  private void cutRoute() {
    SimulatedNode sender = drawNode();
    SimulatedNode receiver = drawNode();
    cluster
        .getNetwork()
        .cutRoute(
            sender.name, receiver.name, beginFault("one-way cut", sender + " to " + receiver));
  }

  /** Separates some nodes from the others and from the metadata store, so two attempts may run. */
  private void splitCluster() {
    List<SimulatedNode> side =
        cluster.getNodes().stream().filter(_ -> random.nextBoolean()).toList();
    long durationNanos = beginFault("split", side);
    for (SimulatedNode node : side) {
      cluster.getMetadata().getService().startOutage(node.name, durationNanos);
      for (SimulatedNode other : cluster.getNodes()) {
        if (side.contains(other)) continue;
        cluster.getNetwork().cutRoute(node.name, other.name, durationNanos);
        cluster.getNetwork().cutRoute(other.name, node.name, durationNanos);
      }
    }
  }

  private void startOutage() {
    RemoteService service = random.drawElement(cluster.getServices());
    List<SimulatedNode> nodes = random.nextBoolean() ? cluster.getNodes() : List.of(drawNode());
    long durationNanos = beginFault(service + " outage", nodes);
    nodes.forEach(node -> service.startOutage(node.name, durationNanos));
  }

  private void startSlowdown() {
    RemoteService service = random.drawElement(cluster.getServices());
    service.startSlowdown(random.drawNanos(20, 1500), beginFault("slowdown", service));
  }

  private void freezeServer() {
    RemoteService service = random.drawElement(cluster.getServices());
    service.freezeServer(beginFault("frozen server", service));
  }

  private void slowDownMachine() {
    SimulatedNode node = drawNode();
    Slowness kind = random.drawElement(List.of(Slowness.values()));
    cluster.slowDownNode(node.name, kind, Duration.ofNanos(beginFault("slow " + kind, node)));
  }

  private void slowDownExecutors() {
    SimulatedProcess process = drawNode().process;
    if (process == null) return;
    process.setExecutorDelays(random.drawNanos(1, 500), random.drawNanos(1, 500));
    loop.scheduleAction(
        beginFault("executor slowdown", process), () -> process.setExecutorDelays(0, 0));
  }
}
