package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.cluster.ClusterDirectory;
import dev.weir.cli.testing.ProcessTest;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.metadata.EmbeddedZooKeeper;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.servers.PostgresServer;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The meter job halts at its third record, so that it can be resumed. */
class ResumeCheckTest extends ProcessTest {
  private static final String RUN = "run meter --input readings.csv --directory state --output ";
  private static final String DECISION = " --on-clock-jump 0:2=reject";

  @BeforeEach
  void writeInput() throws Exception {
    Files.writeString(
        directory.resolve("readings.csv"),
        """
        meter_id,feeder_id,timestamp,received_at,energy_milliwh
        1,1,1700000010000,1700000025000,5
        1,1,1700000025000,1700000040000,5
        1,1,1600000005000,1600000020000,5
        """);
  }

  @Test
  void inspectsStateWithoutRewritingTheJobRecord() throws Exception {
    assertThat(weir.tryCommand(RUN + "bills").exitCode()).isEqualTo(6);
    byte[] expectedRecord = readJobRecord();

    weir.runCommand("state inspect meter --directory state");
    assertThat(readJobRecord()).isEqualTo(expectedRecord);
  }

  private byte[] readJobRecord() throws Exception {
    try (EmbeddedZooKeeper server =
            EmbeddedZooKeeper.startServer(
                new ClusterDirectory(directory.resolve("state")).getZooKeeperDirectory(),
                ClusterCredentials.createInMemory());
        MetadataStore metadata = server.openStore()) {
      return metadata.readEntry(JobRecord.getKey("meter")).orElseThrow().value();
    }
  }

  @Test
  void refusesLimitsFileWithoutRows() throws Exception {
    Files.writeString(directory.resolve("limits.csv"), "feeder_id,limit_w\n");
    weir.tryCommand(RUN + "bills --feeder-limits limits.csv")
        .assertFailure(3, "--feeder-limits=limits.csv has no row");
  }

  @Test
  void checksNewOptionsOfOneOfSeveralSinks() throws Exception {
    try (PostgresServer server = PostgresServer.start()) {
      weir.addEnvironment(Map.of("PGPASSWORD", server.getPassword()));
      String command =
          RUN
              + "bills --output billing=postgresql://%s@127.0.0.1:%d/postgres"
                  .formatted(server.getUser(), server.getPort());
      assertThat(weir.tryCommand(command).exitCode()).isEqualTo(6);

      weir.tryCommand(command + "?writers=8" + DECISION).assertFailure(3, "writers");
      weir.runCommand(command + DECISION);
    }
  }

  @Test
  void refusesTwoSpellingsOfOneSchema() throws Exception {
    try (PostgresServer server = PostgresServer.start()) {
      weir.addEnvironment(Map.of("PGPASSWORD", server.getPassword()));
      String command =
          RUN
              + "postgresql://%1$s@127.0.0.1:%2$d/postgres --output billing=postgresql://%1$s@localhost:%2$d/postgres"
                  .formatted(server.getUser(), server.getPort());

      weir.tryCommand(command).assertFailure(3, "are one output");
      assertThat(weir.tryCommand(command + "?schema=bills").exitCode()).isEqualTo(6);
    }
  }

  @Test
  void refusesMissingPostgresTableUntilItIsCreated() throws Exception {
    try (PostgresServer server = PostgresServer.start();
        Connection connection =
            DriverManager.getConnection(
                server.getJdbcUrl(), server.getUser(), server.getPassword());
        Statement statement = connection.createStatement()) {
      weir.addEnvironment(Map.of("PGPASSWORD", server.getPassword()));
      String command =
          RUN
              + "postgresql://%s@127.0.0.1:%d/postgres"
                  .formatted(server.getUser(), server.getPort());
      assertThat(weir.tryCommand(command).exitCode()).isEqualTo(6);
      statement.execute("DROP TABLE billing");

      String error = weir.tryCommand(command + DECISION).error();
      assertThat(error).contains("\"billing\" is missing");
      statement.execute(error.substring(error.indexOf("CREATE TABLE")));
      assertThat(weir.tryCommand(command + DECISION).exitCode()).isZero();
    }
  }
}
