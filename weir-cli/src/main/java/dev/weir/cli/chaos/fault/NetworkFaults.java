package dev.weir.cli.chaos.fault;

import dev.weir.cli.chaos.cluster.ChaosCluster;
import dev.weir.cli.chaos.cluster.ChaosCluster.Role;
import dev.weir.cli.chaos.cluster.Node;
import dev.weir.cli.chaos.cluster.ProxyNetwork;
import dev.weir.cli.chaos.cluster.ProxyNetwork.Link;
import dev.weir.cli.chaos.cluster.Servers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** Cuts between a node and its peers, in one direction or both. */
final class NetworkFaults {
  private enum Direction {
    BOTH,
    OUTBOUND,
    INBOUND
  }

  private NetworkFaults() {}

  /** Returns faults that end after a few seconds, whatever the job does. */
  static List<Fault> listTimedFaults(ChaosCluster cluster) {
    List<Fault> faults = new ArrayList<>();
    for (Role role : Role.values()) {
      String roleName = role.getCommandName();
      faults.add(
          new Fault(
              "cut %s from all".formatted(roleName),
              context -> cutBriefly(context, role, listAllPeers(cluster))));
      faults.add(
          new Fault(
              "cut %s from nodes".formatted(roleName),
              context -> cutBriefly(context, role, listNodeNames(cluster))));
      faults.add(
          new Fault(
              "reset connections of " + roleName, context -> resetConnections(context, role)));
      for (String server : cluster.getServers().listProcesses().keySet()) {
        if (role == Role.COORDINATOR && !Set.of(Servers.ZOOKEEPER, Servers.MINIO).contains(server))
          continue;
        faults.add(
            new Fault(
                "cut %s from %s".formatted(roleName, server),
                context -> cutBriefly(context, role, List.of(server))));
      }
    }
    return faults;
  }

  /** Returns a cut that lasts until the job has published without the node. */
  static Fault createIsolationFault(Role role) {
    return new Fault(
        "isolate " + role.getCommandName(),
        context -> {
          Node node = context.chooseActiveNode(role);
          return cutUntilProgress(context, node, listAllPeers(context.cluster()), Direction.BOTH);
        });
  }

  /** Returns a one-way cut between two workers that lasts until the job has published. */
  static Fault createWorkerLinkFault() {
    return new Fault(
        "cut one link between workers",
        context -> {
          Node node = context.chooseActiveNode(Role.WORKER);
          List<Node> peers = new ArrayList<>(context.cluster().listNodes(Role.WORKER));
          peers.remove(node);
          String peer = context.chooseElement(peers).name();
          return cutUntilProgress(context, node, List.of(peer), Direction.OUTBOUND) + " to " + peer;
        });
  }

  private static String cutUntilProgress(
      FaultContext context, Node node, List<String> peers, Direction direction)
      throws InterruptedException {
    List<Link> links = listLinks(node, peers, direction);
    ProxyNetwork network = context.cluster().getNetwork();
    network.cutLinks(links);
    context.releaseAfterProgress(() -> network.healLinks(links));
    return describeCut(node, direction);
  }

  private static String cutBriefly(FaultContext context, Role role, List<String> peers)
      throws IOException, InterruptedException {
    Node node = context.chooseActiveNode(role);
    Direction direction = context.chooseElement(List.of(Direction.values()));
    List<Link> links = listLinks(node, peers, direction);
    ProxyNetwork network = context.cluster().getNetwork();
    network.cutLinks(links);
    Thread.sleep(context.chooseOutageDuration());
    // Closing the connections loses the requests or replies that the cut has held back.
    if (context.random().nextInt(3) == 0) network.resetConnections(node.name());
    network.healLinks(links);
    return describeCut(node, direction);
  }

  private static String resetConnections(FaultContext context, Role role)
      throws IOException, InterruptedException {
    Node node = context.chooseActiveNode(role);
    context.cluster().getNetwork().resetConnections(node.name());
    return node.name();
  }

  private static List<Link> listLinks(Node node, List<String> peers, Direction direction) {
    List<Link> links = new ArrayList<>();
    for (String peer : peers) {
      if (peer.equals(node.name())) continue;
      if (direction != Direction.INBOUND) links.add(new Link(node.name(), peer));
      if (direction != Direction.OUTBOUND) links.add(new Link(peer, node.name()));
    }
    return links;
  }

  private static List<String> listNodeNames(ChaosCluster cluster) {
    return cluster.listNodes().stream().map(Node::name).toList();
  }

  private static List<String> listAllPeers(ChaosCluster cluster) {
    return Stream.concat(
            listNodeNames(cluster).stream(), cluster.getServers().listProcesses().keySet().stream())
        .toList();
  }

  private static String describeCut(Node node, Direction direction) {
    return node.name() + ", " + direction.name().toLowerCase(Locale.ROOT);
  }
}
