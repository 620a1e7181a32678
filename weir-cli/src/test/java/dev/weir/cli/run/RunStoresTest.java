package dev.weir.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.cluster.ClusterDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunStoresTest {
  @TempDir Path root;

  @Test
  void firstRunContinuesInARestoredDirectoryWithoutItsTemporaryDirectory() throws Exception {
    ClusterDirectory directory = new ClusterDirectory(root);
    RunStores stores = new RunStores(directory);
    try {
      stores.getObjects().putObject("jobs/id/a", new byte[] {1});
      Files.delete(directory.getSnapshotDirectory().resolve(".temporary"));

      stores.getObjects().putObject("jobs/id/b", new byte[] {7});

      assertThat(stores.getObjects().getObject("jobs/id/b")).containsExactly(7);
    } finally {
      stores.releaseStores();
    }
  }
}
