package dev.weir.servers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServersTest {
  @TempDir Path directory;

  @Test
  void kafkaKeepsTopicsWhenStartedOnUsedDirectory() throws Exception {
    try (KafkaCluster kafka = KafkaCluster.start(directory);
        Admin admin = Admin.create(Map.of("bootstrap.servers", kafka.getBootstrapServers()))) {
      admin.createTopics(List.of(new NewTopic("readings", 2, (short) 1))).all().get();
    }
    try (KafkaCluster kafka =
            KafkaCluster.createBuilder(directory).addListener("SECOND", "PLAINTEXT").start();
        Admin admin =
            Admin.create(Map.of("bootstrap.servers", kafka.getBootstrapServers("SECOND")))) {
      assertThat(admin.listTopics().names().get()).containsExactly("readings");
    }
  }

  @Test
  void zooKeeperElectsAnotherLeaderAndAcceptsWipedServer() throws Exception {
    try (ZooKeeperEnsemble ensemble = ZooKeeperEnsemble.start(directory, 3)) {
      int firstLeaderIndex = ensemble.findLeaderIndex();
      ensemble.getServer(firstLeaderIndex).wipe();
      ensemble.getServer(firstLeaderIndex).restart();
      assertThat(ensemble.findLeaderIndex()).isNotEqualTo(firstLeaderIndex);
    }
  }

  @Test
  void postgresKeepsTableThroughKillAndLosesItThroughWipe() throws Exception {
    try (PostgresServer postgres = PostgresServer.start()) {
      executeSql(postgres, "CREATE TABLE totals (value bigint)");
      postgres.getProcess().restart();
      executeSql(postgres, "SELECT * FROM totals");
      postgres.getProcess().wipe();
      postgres.getProcess().restart();
      assertThatThrownBy(() -> executeSql(postgres, "SELECT * FROM totals"))
          .hasMessageContaining("does not exist");
    }
  }

  @Test
  void pausedMinioAnswersOnlyAfterResume() throws Exception {
    try (MinioServer minio = MinioServer.start(directory);
        Socket socket =
            new Socket(InetAddress.getLoopbackAddress(), minio.getEndpoint().getPort())) {
      minio.getProcess().pause();
      socket
          .getOutputStream()
          .write("GET /minio/health/live HTTP/1.0\r\nHost: 127.0.0.1\r\n\r\n".getBytes(UTF_8));
      socket.setSoTimeout(300);
      assertThatThrownBy(() -> socket.getInputStream().read())
          .isInstanceOf(SocketTimeoutException.class);
      minio.getProcess().resume();
      socket.setSoTimeout(60_000);
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains("200 OK");
    }
  }

  @Test
  void serverEndsWhenParentJvmIsKilled() throws Exception {
    Process parent =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                ParentMain.class.getName(),
                directory.toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try (BufferedReader output = parent.inputReader(UTF_8)) {
      ProcessHandle server = ProcessHandle.of(Long.parseLong(output.readLine())).orElseThrow();
      parent.destroyForcibly();
      assertThat(server.onExit().get(60, TimeUnit.SECONDS).isAlive()).isFalse();
    } finally {
      parent.destroyForcibly();
    }
  }

  /** Starts a server, prints its process id and waits to be killed. */
  static final class ParentMain {
    static void main(String[] arguments) throws Exception {
      try (MinioServer minio = MinioServer.start(Path.of(arguments[0]))) {
        System.out.println(minio.getProcess().getPid());
        System.in.readAllBytes();
      }
    }

    private ParentMain() {}
  }

  private static void executeSql(PostgresServer postgres, String sql) throws SQLException {
    try (Connection connection =
        DriverManager.getConnection(
            postgres.getJdbcUrl(), postgres.getUser(), postgres.getPassword())) {
      connection.createStatement().execute(sql);
    }
  }
}
