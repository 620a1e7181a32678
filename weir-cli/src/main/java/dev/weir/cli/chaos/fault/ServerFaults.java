package dev.weir.cli.chaos.fault;

import dev.weir.cli.chaos.cluster.Servers;
import dev.weir.servers.ServerProcess;
import dev.weir.servers.ZooKeeperEnsemble;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** Faults of Kafka, ZooKeeper, MinIO and PostgreSQL. None destroys every copy of any data. */
final class ServerFaults {
  private ServerFaults() {}

  static List<Fault> listFaults(Servers servers) {
    List<Fault> faults = new ArrayList<>();
    servers
        .listProcesses()
        .forEach(
            (name, processes) -> {
              faults.add(
                  new Fault(
                      "kill " + name,
                      context -> killServers(context, List.of(context.chooseElement(processes)))));
              faults.add(
                  new Fault(
                      "pause " + name,
                      context -> pauseServer(context, context.chooseElement(processes))));
            });
    List<ServerProcess> ensemble =
        Objects.requireNonNull(servers.listProcesses().get(Servers.ZOOKEEPER));
    faults.add(new Fault("kill all of zookeeper", context -> killServers(context, ensemble)));
    faults.add(
        new Fault(
            "pause zookeeper leader",
            context -> pauseServer(context, findZooKeeperLeader(context))));
    faults.add(
        new Fault("wipe zookeeper leader", context -> wipeServer(findZooKeeperLeader(context))));
    faults.add(new Fault("wipe zookeeper", context -> wipeServer(context.chooseElement(ensemble))));
    return faults;
  }

  /** Kills every node and server, and starts them in a random order. Page caches survive. */
  static Fault createFullOutageFault() {
    return new Fault(
        "kill everything",
        context -> {
          List<ServerProcess> processes = new ArrayList<>(context.cluster().listProcesses());
          Collections.shuffle(processes, context.random());
          killServers(context, processes);
          return processes.size() + " processes";
        });
  }

  private static String killServers(FaultContext context, List<ServerProcess> processes)
      throws IOException, InterruptedException {
    processes.parallelStream().forEach(ServerProcess::kill);
    Thread.sleep(context.random().nextLong(context.maxOutage().toMillis() / 2));
    ServerProcess.startAll(processes);
    return processes.stream().map(ServerFaults::getName).collect(Collectors.joining(", "));
  }

  private static String pauseServer(FaultContext context, ServerProcess process)
      throws InterruptedException {
    process.pause();
    Thread.sleep(context.chooseOutageDuration());
    process.resume();
    return getName(process);
  }

  private static String wipeServer(ServerProcess process) throws IOException {
    process.wipe();
    process.restart();
    return getName(process);
  }

  private static ServerProcess findZooKeeperLeader(FaultContext context)
      throws InterruptedException {
    ZooKeeperEnsemble ensemble = context.cluster().getServers().getZooKeeper();
    AtomicInteger index = new AtomicInteger();
    context
        .monitor()
        .waitUntil(
            "a ZooKeeper leader",
            () -> {
              index.set(ensemble.findLeaderIndex());
              return true;
            });
    return ensemble.getServer(index.get());
  }

  private static String getName(ServerProcess process) {
    return String.valueOf(process.getDataDirectory().getFileName());
  }
}
