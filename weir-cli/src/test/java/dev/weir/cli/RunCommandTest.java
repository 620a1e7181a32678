package dev.weir.cli;

import static dev.weir.cli.testing.CountingJobFiles.readPublishedOffset;
import static dev.weir.cli.testing.CountingJobFiles.verifyOutput;
import static dev.weir.cli.testing.CountingJobFiles.waitForProgress;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.testing.ProcessTest;
import dev.weir.cli.testing.Weir;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.StagedPart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunCommandTest extends ProcessTest {
  private static final String RUN_METER =
      "run meter --input input --output output --directory state";

  @Test
  void publishesBoundedInputAndExplainsItsState() throws Exception {
    weir.runCommand(
        "generate --output input --meters 50 --rounds 130 --partitions 2 --start 2027-01-04T00:00:00Z");
    assertThat(weir.runCommand(RUN_METER + " --parallelism 3")).contains("finished");
    assertThat(weir.runCommand(RUN_METER)).contains("finished");
    assertThat(weir.runCommand("verify --input input --output output")).startsWith("OK");

    weir.tryCommand("verify --input input --output s3://bucket/output")
        .assertFailure(2, "kafka://");
    weir.tryCommand("status --cluster state").assertFailure(5, "has ended", "--http-port");
    weir.tryCommand(RUN_METER + " --time-zone UTC").assertFailure(3, "time-zone");
    weir.tryCommand("run " + COUNTING_JOB + " --directory state").assertFailure(3, "the job meter");
    JsonNode states =
        weir.readJson(
            "state get meter --directory state --function meters --key " + readFirstMeterId());
    assertThat(states.at("/states/latest/billing/readingCount").asInt()).isEqualTo(130);

    assertThat(weir.readJson("state inspect meter --directory state").get("verified").asBoolean())
        .isTrue();
    corruptStateObjects();
    weir.tryCommand("state inspect meter --directory state").assertFailure(1, "damaged");
  }

  /** Flips a bit in the middle of each bundle's state, which follows its staged output. */
  private void corruptStateObjects() throws IOException {
    Map<String, Integer> stateOffsets = new HashMap<>();
    for (Path file : listSnapshotFiles("-manifest")) {
      for (StagedPart part :
          CheckpointManifest.FORMAT
              .decodeDocument(file.toString(), Files.readAllBytes(file))
              .output()) {
        stateOffsets.merge(
            Path.of(part.object()).getFileName().toString(),
            part.offset() + part.length(),
            Math::max);
      }
    }
    for (Path file : listSnapshotFiles("-bundle")) {
      byte[] bytes = Files.readAllBytes(file);
      int stateOffset = stateOffsets.getOrDefault(file.getFileName().toString(), 0);
      if (stateOffset < bytes.length) bytes[(stateOffset + bytes.length) / 2] ^= 1;
      Files.write(file, bytes);
    }
  }

  private List<Path> listSnapshotFiles(String namePart) throws IOException {
    try (Stream<Path> files = Files.walk(directory.resolve("state/snapshots"))) {
      return files.filter(path -> path.getFileName().toString().contains(namePart)).toList();
    }
  }

  private long readFirstMeterId() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("input"))) {
      return Weir.JSON
          .readTree(files.sorted().findFirst().orElseThrow().toFile())
          .get("meter_id")
          .asLong();
    }
  }

  @Test
  void resumesAfterSigkillAndUpgradesAfterSigterm() throws Exception {
    String command = "run " + COUNTING_JOB + " --directory state";
    Weir.Command killed = weir.startCommand(command);
    waitForProgress(output);
    weir.tryCommand(command)
        .assertFailure(3, "in use by the process with pid " + killed.process().pid());
    killed.process().destroyForcibly().waitFor();

    Weir.Command terminated = weir.startCommand(command.replace("200ms", "1h") + " --http-port 0");
    Weir.waitUntil(
        () -> weir.tryCommand("jobs --cluster state").output(), text -> text.contains("running"));
    long offsetBeforeSigterm = readPublishedOffset(output);
    terminated.process().destroy();
    assertThat(terminated.waitForExit().error())
        .contains("Stopped at checkpoint")
        .doesNotContain("weir:");
    assertThat(readPublishedOffset(output)).isGreaterThan(offsetBeforeSigterm);

    weir.startCommand(command + " --label second --upgrade --http-port 0");
    waitForProgress(output);
    assertThat(weir.readJson("checkpoints counting --cluster state").get("savepoints")).isEmpty();
    assertThat(verifyOutput(output, 0).getLast().get("label").asText()).isEqualTo("second");
  }

  /** One checkpoint serves both requests. The process may exit before it has replied. */
  @ParameterizedTest
  @ValueSource(strings = {"savepoint", "stop"})
  void keepsConfirmedSavepointThatSigtermShares(String operation) throws Exception {
    String command = "run " + COUNTING_JOB + " --directory state --http-port 0";
    Weir.Command terminated = weir.startCommand(command);
    waitForProgress(output);
    Path blockFile = Files.createFile(directory.resolve("block"));
    Weir.Command request =
        weir.startCommand(operation + " counting --cluster state --leader-timeout 3s");
    weir.runCommand("jobs --cluster state");
    terminated.process().destroy();
    weir.runCommand("jobs --cluster state");
    Files.delete(blockFile);
    assertThat(terminated.waitForExit().error()).contains("Stopped at checkpoint");
    if (request.waitForExit().exitCode() != 0) return;

    weir.startCommand(command);
    waitForProgress(output);
    assertThat(weir.readJson("checkpoints counting --cluster state").get("savepoints")).hasSize(1);
  }

  @Test
  void haltsAtClockJumpAndResumesWithDecision() throws Exception {
    Files.writeString(
        directory.resolve("input.csv"),
        """
        meter_id,feeder_id,timestamp,received_at,energy_milliwh
        ,,,1800000000000,
        1,1,1800000000000,1800000015000,5
        1,1,1800000015000,1700000000000,5
        """);
    String command = RUN_METER.replace("--input input", "--input input.csv");
    weir.tryCommand(command).assertFailure(6, "halted", "--on-clock-jump");
    weir.runCommand(command + " --on-clock-jump 0:2=reject");
    weir.runCommand("verify --input input.csv --output output --on-clock-jump 0:2=reject");
  }

  @Test
  void reportsBadInputInOneLine() throws Exception {
    Files.writeString(directory.resolve("weir.conf"), "# A typo:\nparalelism = 2\n");
    weir.tryCommand(RUN_METER + " --settings weir.conf")
        .assertFailure(2, "Unknown flag --paralelism");
    weir.tryCommand(RUN_METER + " --checkpoint-interval 10").assertFailure(2, "such as 30s");
    weir.tryCommand(RUN_METER + " --parallelism 0").assertFailure(2, "--parallelism=0");
    weir.tryCommand(RUN_METER + " --jar weir.conf").assertFailure(2, "as a jar file");
    weir.tryCommand("run metre --directory state").assertFailure(2, "[meter]");
    weir.tryCommand("status --cluster absent").assertFailure(5, "No cluster runs");
    assertThat(directory.resolve("state")).doesNotExist();
    weir.tryCommand(RUN_METER).assertFailure(3, "input");
  }
}
