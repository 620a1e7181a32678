package dev.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.state.table.DiskCache;
import dev.weir.state.table.TemporaryFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A missing cache directory is created for its owner alone. */
class CacheDirectoryTest {
  @TempDir Path directory;

  @Test
  void createsPrivateDirectoryForTable() throws IOException {
    DiskCache.JobFiles files = createFiles();
    files.pinName("table");
    assertThat(files.writeFile("table", new byte[8], 8)).isTrue();
    checkPermissions();
  }

  @Test
  void createsPrivateDirectoryForTemporaryFile() throws Exception {
    try (TemporaryFile _ = createFiles().createTemporaryFile(8)) {
      checkPermissions();
    }
  }

  private DiskCache.JobFiles createFiles() {
    return new DiskCache(directory.resolve("state"), 1024).getJobFiles("job");
  }

  private void checkPermissions() throws IOException {
    assertThat(Files.getPosixFilePermissions(directory.resolve("state")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }
}
