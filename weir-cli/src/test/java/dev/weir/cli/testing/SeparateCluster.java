package dev.weir.cli.testing;

import dev.weir.servers.Ports;
import dev.weir.servers.ZooKeeperEnsemble;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** One coordinator, and workers whose heaps a test selects. No process restarts by itself. */
public final class SeparateCluster implements AutoCloseable {
  private static final int DEFAULT_HEAP_MEBIBYTES = 512;

  private final Weir weir;
  private final ZooKeeperEnsemble zooKeeper;
  private final int httpPort = Ports.findFreePort();
  private Weir.Command coordinator;

  public SeparateCluster(Weir weir, Path directory) throws Exception {
    this.weir = weir;
    setHeap(DEFAULT_HEAP_MEBIBYTES);
    weir.runCommand("credentials create --directory credentials");
    zooKeeper = ZooKeeperEnsemble.start(Files.createDirectory(directory.resolve("zookeeper")), 1);
    coordinator = startNode("coordinator --http-port " + httpPort);
  }

  /** Returns the flags of a client command, with a leading space. */
  public String getClientFlags() {
    return " --leader-timeout 3m --credentials credentials --coordinator http://127.0.0.1:"
        + httpPort;
  }

  /** Returns when the leader lists the worker. */
  public Weir.Command startWorker(String name, int heapMebibytes) throws Exception {
    setHeap(heapMebibytes);
    Weir.Command worker = startNode("worker --name %s --directory %s".formatted(name, name));
    setHeap(DEFAULT_HEAP_MEBIBYTES);
    Weir.waitUntil(
        () -> weir.readJson("status" + getClientFlags()).path("workers").findValuesAsText("pid"),
        pids -> pids.contains(Long.toString(worker.process().pid())));
    return worker;
  }

  public void restartCoordinator() throws Exception {
    coordinator.process().destroyForcibly().onExit().join();
    coordinator = startNode("coordinator --http-port " + httpPort);
  }

  private Weir.Command startNode(String arguments) throws Exception {
    return weir.startCommand(
        "%s --zookeeper %s --snapshots snapshots --credentials credentials --port 0"
            .formatted(arguments, zooKeeper.getConnectString()));
  }

  private void setHeap(int mebibytes) {
    weir.addEnvironment(
        Map.of(
            "WEIR_JAVA_OPTIONS",
            "-Xms64m -XX:ActiveProcessorCount=2 -Xmx%dm".formatted(mebibytes)));
  }

  @Override
  public void close() throws Exception {
    try (zooKeeper) {
      weir.close();
    }
  }
}
