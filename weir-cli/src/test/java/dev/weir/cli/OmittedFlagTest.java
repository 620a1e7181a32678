package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.testing.ProcessTest;
import java.nio.file.Files;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The meter job halts at its third record, so that another command can continue it. */
class OmittedFlagTest extends ProcessTest {
  private static final String FLAGS = " --input readings.csv --output main";
  private static final String FIRST_FLAGS = FLAGS + " --output billing=bills --time-zone UTC";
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
        1,1,1700000040000,1700000055000,5
        """);
  }

  @Test
  void runKeepsSinkAndParameterUnlessTheyAreUnset() throws Exception {
    String run = "run meter --directory state";
    assertThat(weir.tryCommand(run + FIRST_FLAGS).exitCode()).isEqualTo(6);
    weir.tryCommand(run + FLAGS + " --unset time-zone")
        .assertFailure(3, "--time-zone=Europe/London differs");

    weir.tryCommand(run + FLAGS + " --unset billing").assertFailure(2, "Invalid --unset=billing");
    weir.tryCommand(run + FLAGS + " --drop-saved sink:billing")
        .assertFailure(3, "still has that sink");

    weir.runCommand(run + DECISION);
    assertLastBill();
  }

  @Test
  void submitKeepsSinkAndParameterOfItsOwnJobOnly() throws Exception {
    weir.runCommand("cluster start --directory cluster --workers 1");
    String submit = "submit meter --cluster cluster --wait";
    assertThat(weir.tryCommand(submit + FIRST_FLAGS).exitCode()).isEqualTo(6);

    assertThat(weir.runCommand("cancel meter --cluster cluster")).contains("stays halted");
    weir.runCommand(submit + DECISION);
    assertLastBill();

    weir.runCommand("backup meter --cluster cluster --to cluster/snapshots");
    weir.tryCommand("restore meter --cluster cluster --name copy --output other")
        .assertFailure(2, "The backup has --output.billing");
  }

  private void assertLastBill() throws Exception {
    try (var files = Files.walk(directory.resolve("bills"))) {
      assertThat(
              files.filter(file -> file.toString().endsWith(".jsonl")).sorted().toList().getLast())
          .content()
          .contains("\"reading_count\":3");
    }
  }
}
