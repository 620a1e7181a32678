package dev.weir.cli.testing;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A test with a working directory that holds {@code counting.jar}. It is kept after a failure. */
public abstract class ProcessTest {
  protected static final String COUNTING_JOB =
      "counting --jar counting.jar --output output --checkpoint-interval 200ms";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  protected Path directory;

  protected Path output;
  protected Weir weir;

  @BeforeEach
  final void prepareDirectory() throws IOException {
    CountingJobFiles.writeJar(directory);
    output = directory.resolve("output");
    weir = new Weir(directory);
  }

  @AfterEach
  final void endProcesses() throws Exception {
    weir.close();
  }
}
