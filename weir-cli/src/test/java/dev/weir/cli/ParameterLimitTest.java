package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.testing.ProcessTest;
import dev.weir.cli.testing.SeparateCluster;
import dev.weir.cli.testing.Weir;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gives parameter files of up to 16 MiB to processes with a heap of 128 MiB. */
class ParameterLimitTest extends ProcessTest {
  private static final String METER_JOB =
      "meter --input readings.csv --output output --feeder-limits limits.csv";

  @BeforeEach
  void writeReadings() throws IOException {
    Files.writeString(
        directory.resolve("readings.csv"),
        "meter_id,feeder_id,timestamp,received_at,energy_milliwh\n1,1,1700000010000,1700000025000,5000000\n");
    weir.addEnvironment(Map.of("WEIR_JAVA_OPTIONS", "-Xms64m -Xmx128m -XX:ActiveProcessorCount=2"));
  }

  @Test
  void refusesLargeFileAndRunsOneNearTheLimit() throws Exception {
    String command = "run " + METER_JOB + " --directory state";
    writeLimits(1_300_000);
    weir.tryCommand(command).assertFailure(2, "--feeder-limits=limits.csv");
    writeLimits(220_000);
    weir.tryCommand(command).assertFailure(2, "fields exceed the limit for a heap of");
    writeLimits(130_000);
    weir.runCommand(command);
  }

  @Test
  void refusesTooManyFilesAndRunsThoseNearTheLimit() throws Exception {
    Path input = Files.createDirectory(directory.resolve("files"));
    String command = "run meter --input files --output output --directory state";
    writeReadingFiles(input, 0, 11_000);
    weir.runCommand(command);
    writeReadingFiles(input, 11_000, 13_000);
    weir.tryCommand(command.replace("output --directory state", "other --directory other-state"))
        .assertFailure(3, "files or partitions exceed the limit for a heap of");
  }

  private static void writeReadingFiles(Path input, int startIndex, int endIndex)
      throws IOException {
    for (int index = startIndex; index < endIndex; index++) {
      Files.writeString(
          input.resolve(index + ".csv"),
          "meter_id,feeder_id,timestamp,received_at,energy_milliwh\n%d,1,1700000010000,1700000025000,5\n"
              .formatted(index + 1));
    }
  }

  @Test
  void keepsTheClusterRunningIfOnlyTheClientHasRoom() throws Exception {
    weir.runCommand(
        "cluster start --directory cluster --workers 1 --coordinators 1 --worker-cores 2 --worker-memory 1g");
    weir.addEnvironment(Map.of("WEIR_JAVA_OPTIONS", "-Xmx1g -XX:ActiveProcessorCount=2"));
    String command = "submit " + METER_JOB + " --cluster cluster --wait";
    for (int feederCount : new int[] {1_200_000, 500_000, 220_000}) {
      writeLimits(feederCount);
      var outcome = weir.tryCommand(command);
      assertThat(outcome.exitCode()).isNotZero();
      assertThat(outcome.toString()).contains("exceed the limit for a heap of");
    }
    writeLimits(130_000);
    weir.runCommand(command);
  }

  @ParameterizedTest
  @CsvSource({"128, 145000, 13", "256, 100000, 79", "256, 340000, 14"})
  void runsFileWhoseBytesAreNearTheLimit(int heapMebibytes, int feederCount, int noteLength)
      throws Exception {
    weir.addEnvironment(
        Map.of(
            "WEIR_JAVA_OPTIONS", "-Xms64m -XX:ActiveProcessorCount=2 -Xmx" + heapMebibytes + "m"));
    Files.writeString(
        directory.resolve("limits.csv"),
        IntStream.rangeClosed(1, feederCount)
            .mapToObj(feederId -> feederId + ",1000," + "n".repeat(noteLength) + "\n")
            .collect(Collectors.joining("", "feeder_id,limit_w,note\n", "")));
    weir.runCommand(
        "cluster start --directory cluster --workers 1 --coordinators 1 --worker-cores 2 --worker-memory 1g");
    weir.runCommand("submit " + METER_JOB + " --cluster cluster --wait");
    weir.runCommand(
        "run " + METER_JOB.replace("output output", "output other") + " --directory state");
    assertThat(directory.resolve("other")).isNotEmptyDirectory();
  }

  @Test
  void givesNoTasksToWorkerThatCannotLoadTheParameters() throws Exception {
    try (SeparateCluster cluster = new SeparateCluster(weir, directory)) {
      String client = cluster.getClientFlags();
      cluster.startWorker("large", 512);
      weir.runCommand(
          "submit meter --input generate://?meters=100&rounds=10 --output output --parallelism 1 --checkpoint-interval 500ms"
              + client);
      Weir.Command smallWorker = cluster.startWorker("small", 128);
      writeLimits(200_000);
      String upgrade = "upgrade meter --feeder-limits limits.csv" + client;

      weir.tryCommand(upgrade + " --parallelism 2")
          .assertFailure(3, "Worker small", "fields exceed the limit for a heap of");
      // With one task, the small worker stays idle.
      weir.runCommand(upgrade);
      weir.runCommand("rescale meter --parallelism 8" + client);
      assertRunsOnLargeWorker(client);
      // A new leader deploys tasks before it knows of a failed load.
      cluster.restartCoordinator();
      assertRunsOnLargeWorker(client);

      // A worker that is absent during an upgrade cannot refuse it.
      smallWorker.process().destroyForcibly().onExit().join();
      writeLimits(205_000);
      weir.runCommand(upgrade);
      cluster.startWorker("small", 128);
      weir.runCommand("rescale meter --parallelism 4" + client);
      weir.runCommand("rescale meter --parallelism 8" + client);
      assertRunsOnLargeWorker(client);

      // A worker that cannot hold the reservation does not refuse an upgrade.
      writeLimits(210_000);
      weir.runCommand(upgrade + " --job-memory 100m");
    }
  }

  private void assertRunsOnLargeWorker(String clientFlags) throws Exception {
    JsonNode status =
        Weir.waitUntil(
            () -> weir.readJson("status" + clientFlags),
            current ->
                current.path("workers").size() == 2
                    && current.at("/jobs/0/state").asText().matches("running|halted"));
    assertThat(status.at("/jobs/0/state").asText()).isEqualTo("running");
    assertThat(status.path("workers").findValuesAsText("task_count")).containsExactly("8", "0");
    weir.runCommand("savepoint meter" + clientFlags);
  }

  private void writeLimits(int feederCount) throws IOException {
    Files.writeString(
        directory.resolve("limits.csv"),
        IntStream.rangeClosed(1, feederCount)
            .mapToObj(feederId -> feederId + ",1000\n")
            .collect(Collectors.joining("", "feeder_id,limit_w\n", "")));
  }
}
