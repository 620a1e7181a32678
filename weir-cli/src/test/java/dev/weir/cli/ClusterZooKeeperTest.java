package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.testing.ProcessTest;
import dev.weir.cli.testing.Weir;
import dev.weir.servers.ZooKeeperEnsemble;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ClusterZooKeeperTest extends ProcessTest {
  private static final String START = "cluster start --directory cluster --workers 1";

  @Test
  void reportsEmbeddedServerThatCannotStartAgain() throws Exception {
    weir.runCommand(START);
    long pid =
        Long.parseLong(Files.readString(directory.resolve("cluster/pids/zookeeper.pid")).strip());
    ProcessHandle server = ProcessHandle.of(pid).orElseThrow();
    server.destroyForcibly();
    Weir.waitUntil(() -> Files.exists(Path.of("/proc/" + pid + "/fd/0")), isOpen -> !isOpen);
    Files.move(directory.resolve("cluster/zookeeper"), directory.resolve("moved"));
    Files.writeString(directory.resolve("cluster/zookeeper"), "not a directory");

    weir.tryCommand(START).assertFailure(1, "zookeeper exited");
  }

  @Test
  void acceptsOtherServersOnlyForSameEnsembleAndRoot() throws Exception {
    try (ZooKeeperEnsemble ensemble = ZooKeeperEnsemble.start(directory.resolve("first"), 1);
        ZooKeeperEnsemble other = ZooKeeperEnsemble.start(directory.resolve("second"), 1)) {
      String address = ensemble.getConnectString();
      weir.runCommand(START + " --zookeeper " + address + "/a");

      weir.tryCommand(START + " --zookeeper " + address + "/b").assertFailure(3, "is refused");
      weir.tryCommand(START + " --zookeeper " + other.getConnectString() + "/a")
          .assertFailure(3, "is refused");
      assertThat(weir.runCommand(START + " --zookeeper " + address + "," + address + "/a"))
          .contains("ready");
    }
  }
}
