package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.testing.ProcessTest;
import dev.weir.cli.testing.Weir;
import dev.weir.servers.MinioServer;
import dev.weir.servers.Ports;
import dev.weir.servers.ZooKeeperEnsemble;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** The commands of docs/deployment.md, with an external ZooKeeper, S3, TLS and HTTPS. */
class SeparateProcessesTest extends ProcessTest {
  @Test
  void runsMeterJobAndRefusesMismatchedProcesses() throws Exception {
    try (ZooKeeperEnsemble zooKeeper =
            ZooKeeperEnsemble.start(Files.createDirectory(directory.resolve("zookeeper")), 1);
        MinioServer minio = MinioServer.start(Files.createDirectory(directory.resolve("minio")))) {
      weir.addEnvironment(minio.getClientEnvironment());
      weir.runCommand("credentials create --directory credentials");
      Files.writeString(
          directory.resolve("weir.conf"),
          """
          zookeeper = %s
          snapshots = s3://%s/test
          credentials = credentials
          bind-host = 0.0.0.0
          advertised-host = 127.0.0.1
          encryption = always
          port = 0
          """
              .formatted(zooKeeper.getConnectString(), MinioServer.BUCKET));
      int httpPort = Ports.findFreePort();
      weir.startCommand("coordinator --settings weir.conf --http-port " + httpPort);
      Path warmUpDirectory = Files.createDirectories(directory.resolve("worker/warm-up"));
      Files.writeString(warmUpDirectory.resolve("state"), "left by a killed process");
      Weir.Command worker =
          weir.startCommand(
              "worker --settings weir.conf --directory worker --warm-up --ready-file ready");
      weir.runCommand(
          "generate --output input --meters 50 --rounds 80 --partitions 2 --dirty 0.02");

      String cluster =
          " --coordinator https://127.0.0.1:%d --leader-timeout 3m --credentials credentials"
              .formatted(httpPort);
      assertThat(weir.runCommand("submit meter --input input --output output --wait" + cluster))
          .contains("finished");
      weir.runCommand("verify --input input --output output");
      assertThat(weir.runCommand("state inspect meter" + cluster))
          .contains("all checksums are correct");
      Weir.waitUntil(() -> Files.exists(directory.resolve("ready")), exists -> exists);
      // Only an overloaded machine lets the warm-up end by its timeout.
      assertThat(Files.readString(worker.errorFile()))
          .containsPattern("(?s)(The job warm-up finished|The job did not finish in).*listens on");
      assertThat(warmUpDirectory).doesNotExist();
      assertThat(weir.runCommand("status" + cluster)).doesNotContain("warm-up");

      weir.tryCommand("worker --settings weir.conf --directory other --snapshots s3://weir/other")
          .assertFailure(3, "keeps its snapshots in s3://weir/test");
      weir.tryCommand("worker --settings weir.conf --directory worker").assertFailure(3, "in use");
      weir.runCommand("credentials create --directory credentials-2");
      weir.tryCommand("status" + cluster.replace("3m", "1s") + "-2")
          .assertFailure(5, "No leader answered");
      weir.close();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void runsJobOnWorkerWhoseDiskIsFullAtItsStart() throws Exception {
    try (ZooKeeperEnsemble zooKeeper =
        ZooKeeperEnsemble.start(Files.createDirectory(directory.resolve("zookeeper")), 1)) {
      weir.runCommand("credentials create --directory credentials");
      String settings =
          " --zookeeper %s --snapshots snapshots --credentials credentials --port 0"
              .formatted(zooKeeper.getConnectString());
      Path cacheDirectory = Files.createDirectory(directory.resolve("worker"));
      Files.createSymbolicLink(cacheDirectory.resolve("lock"), Path.of("/dev/full"));
      int httpPort = Ports.findFreePort();
      weir.startCommand("coordinator --http-port " + httpPort + settings);
      Weir.Command worker = weir.startCommand("worker --directory worker" + settings);
      weir.runCommand("generate --output input --meters 50 --rounds 8 --partitions 2");
      assertThat(
              Weir.waitUntil(
                  () -> Files.readString(worker.errorFile()),
                  log -> log.contains("No space left on device")))
          .contains("the worker has no disk cache");

      weir.runCommand(
          ("submit meter --input input --output output --wait --leader-timeout 3m"
                  + " --coordinator http://127.0.0.1:%d --credentials credentials")
              .formatted(httpPort));
      weir.runCommand("verify --input input --output output");
      assertThat(cacheDirectory.resolve("state")).doesNotExist();
      weir.close();
    }
  }
}
