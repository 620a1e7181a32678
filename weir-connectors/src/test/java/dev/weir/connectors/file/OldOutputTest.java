package dev.weir.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.connectors.SinkFixtures;
import dev.weir.connectors.json.CommitRecordJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldOutputTest {
  private static final int CHECKPOINT_COUNT = 20_000;

  public static void main(String[] arguments) throws IOException {
    OutputDirectory output = new OutputDirectory(Path.of(arguments[0]));
    output.checkNoForeignEntries();
    System.out.println("checkpoint=" + output.readLastCommit().orElseThrow().checkpoint());
  }

  /** With this long path, the entries together need over 40 MB. */
  @Test
  void findsLastCommitInSmallHeap(@TempDir Path directory) throws Exception {
    Path output = Files.createDirectories(directory.resolve(("d".repeat(199) + "/").repeat(10)));
    Path last =
        Files.createDirectory(
            output.resolve(OutputDirectory.formatCheckpointName(CHECKPOINT_COUNT)));
    Files.write(
        last.resolve("commit.json"),
        CommitRecordJson.encodeCommit(SinkFixtures.createCommit(CHECKPOINT_COUNT)));
    for (int checkpoint = 1; checkpoint < CHECKPOINT_COUNT; checkpoint++)
      Files.createFile(output.resolve(OutputDirectory.formatCheckpointName(checkpoint)));
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx24m",
                "-cp",
                System.getProperty("java.class.path"),
                OldOutputTest.class.getName(),
                output.toString())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("checkpoint=" + CHECKPOINT_COUNT);
  }
}
