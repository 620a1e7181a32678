package dev.weir.systemtests.fault;

import dev.weir.cli.chaos.cluster.ChaosCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A test class with a cluster of its own. The cluster's logs are kept after a failure. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class FaultTest {
  protected FaultTestCluster fixture;
  protected ChaosCluster cluster;

  @BeforeAll
  final void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    fixture = new FaultTestCluster(directory, needsPostgres());
    cluster = fixture.getCluster();
  }

  @BeforeEach
  final void repairCluster() throws IOException {
    fixture.startProcesses();
  }

  @AfterAll
  final void stopCluster() throws IOException {
    fixture.close();
  }

  boolean needsPostgres() {
    return false;
  }
}
