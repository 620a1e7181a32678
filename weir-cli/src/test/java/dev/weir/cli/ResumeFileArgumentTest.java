package dev.weir.cli;

import static dev.weir.cli.testing.CountingJobFiles.readPublishedOffset;
import static dev.weir.cli.testing.CountingJobFiles.verifyOutput;
import static dev.weir.cli.testing.CountingJobFiles.waitForProgress;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.testing.ProcessTest;
import dev.weir.cli.testing.Weir;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ResumeFileArgumentTest extends ProcessTest {
  private static final String RESUME = "resume counting --cluster cluster";

  @Test
  void appliesEditedFileAfterStopAndRefusesItAfterCancel() throws Exception {
    Path file = Files.writeString(directory.resolve("label.txt"), "first");
    weir.runCommand("cluster start --directory cluster --workers 1");
    weir.runCommand("submit " + COUNTING_JOB + " --cluster cluster --label-file label.txt");
    waitForProgress(output);
    weir.runCommand("stop counting --cluster cluster");
    long stopOffset = readPublishedOffset(output);

    Files.writeString(file, "second");
    Weir.Outcome upgrade = weir.tryCommand(RESUME);
    assertThat(upgrade.exitCode()).as(upgrade.error()).isZero();
    waitForProgress(output);
    weir.runCommand("cancel counting --cluster cluster");
    assertLabelChangesAt(stopOffset);
    assertThat(upgrade.error()).contains("label.txt has changed");

    Files.writeString(file, "third");
    Weir.Outcome refusal = weir.tryCommand(RESUME);
    assertThat(refusal.exitCode()).isEqualTo(3);
    assertThat(refusal.error()).contains("--label-file", "weir stop");

    Files.delete(file);
    Weir.Outcome resumption = weir.tryCommand(RESUME);
    assertThat(resumption.exitCode()).as(resumption.error()).isZero();
    assertThat(resumption.error()).contains("label.txt does not exist on this machine");
    waitForProgress(output);
    assertLabelChangesAt(stopOffset);
  }

  private void assertLabelChangesAt(long offset) throws Exception {
    assertThat(verifyOutput(output, 0))
        .allSatisfy(
            row ->
                assertThat(row.get("label").asText())
                    .isEqualTo(row.get("number").asLong() < offset ? "first" : "second"));
  }
}
