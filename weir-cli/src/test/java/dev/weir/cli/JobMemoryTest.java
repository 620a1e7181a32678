package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.testing.CopyJob;
import dev.weir.cli.testing.CountingJobFiles;
import dev.weir.cli.testing.ProcessTest;
import dev.weir.cli.testing.SeparateCluster;
import dev.weir.cli.testing.Weir;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Fills the reservations of workers whose heap of 128 MiB has room for 61 MiB of them. */
class JobMemoryTest extends ProcessTest {
  @Test
  void refusesHighParallelismAndRunsTheHighestThatFitsUnderLoad() throws Exception {
    int fileCount = 1500;
    int fileRowCount = 300;
    CountingJobFiles.writeJar(directory, CopyJob.class, "copy.jar", "CopyJob");
    Path input = Files.createDirectory(directory.resolve("input"));
    String content =
        IntStream.range(0, fileRowCount)
            .mapToObj(index -> index + "," + "0".repeat(200) + "\n")
            .collect(Collectors.joining("", "index,padding\n", ""));
    for (int index = 0; index < fileCount; index++)
      Files.writeString(input.resolve(index + ".csv"), content);
    weir.addEnvironment(Map.of("WEIR_JAVA_OPTIONS", "-Xms64m -Xmx128m -XX:ActiveProcessorCount=2"));
    String command =
        "run copy --jar copy.jar --input input --output output --directory state --parallelism ";

    weir.tryCommand(command + 1500).assertFailure(3, "375 MiB of heap", "--parallelism");
    weir.tryCommand(command + 248).assertFailure(3, "62 MiB of heap", "has 61 MiB");
    weir.runCommand(command + 244);

    long rowCount = 0;
    try (Stream<Path> files = Files.walk(output)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".jsonl")).toList())
        rowCount += Files.readAllLines(file).size();
    }
    assertThat(rowCount).isEqualTo((long) fileCount * fileRowCount);
  }

  /** Staged output has a limit of 11 MiB without the declaration, and of 1.4 MiB with it. */
  @Test
  void stagesLessOutputBesideDeclaredHeap() throws Exception {
    int rowCount = 20_000;
    CountingJobFiles.writeJar(directory, CopyJob.class, "copy.jar", "CopyJob");
    Random random = new Random(1);
    byte[] padding = new byte[750];
    List<String> lines = new ArrayList<>(List.of("index,padding"));
    for (int index = 0; index < rowCount; index++) {
      random.nextBytes(padding);
      lines.add(index + "," + Base64.getEncoder().encodeToString(padding));
    }
    Files.write(directory.resolve("input.csv"), lines);
    weir.addEnvironment(Map.of("WEIR_JAVA_OPTIONS", "-Xms64m -Xmx128m -XX:ActiveProcessorCount=2"));

    weir.runCommand(
        "run copy --jar copy.jar --input input.csv --output output --directory state"
            + " --parallelism 1 --checkpoint-interval 1m --job-memory 60m");

    Map<Path, Integer> rowCountsByCheckpoint = new HashMap<>();
    try (Stream<Path> files = Files.walk(output)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".jsonl")).toList())
        rowCountsByCheckpoint.merge(
            file.getParent(), Files.readAllLines(file).size(), Integer::sum);
    }
    assertThat(rowCountsByCheckpoint.values().stream().mapToInt(count -> count).sum())
        .isEqualTo(rowCount);
    assertThat(rowCountsByCheckpoint.values()).allMatch(count -> count < 5000);
  }

  @Test
  void acceptsOnlyThoseConcurrentSubmissionsThatFit() throws Exception {
    try (SeparateCluster cluster = new SeparateCluster(weir, directory)) {
      cluster.startWorker("worker", 128);
      List<Weir.Command> submissions = new ArrayList<>();
      for (int index = 0; index < 3; index++)
        submissions.add(
            weir.startCommand(formatSubmission(cluster, "job" + index, "--job-memory 25m")));
      List<String> acceptedNames = new ArrayList<>();
      for (int index = 0; index < submissions.size(); index++) {
        Weir.Outcome outcome = submissions.get(index).waitForExit();
        if (outcome.exitCode() == 0) acceptedNames.add("job" + index);
        else outcome.assertFailure(3, "25 MiB of heap", "has 11 MiB", "--job-memory");
      }
      assertThat(acceptedNames).hasSize(2);
      weir.tryCommand(
              "rescale %s --parallelism 2048".formatted(acceptedNames.getFirst())
                  + cluster.getClientFlags())
          .assertFailure(3, "512 MiB of heap");
      for (String name : acceptedNames) CountingJobFiles.waitForProgress(directory.resolve(name));
    }
  }

  @Test
  void restartsWorkersWhoseReservationsAreFull() throws Exception {
    try (SeparateCluster cluster = new SeparateCluster(weir, directory)) {
      List<Weir.Command> workers =
          new ArrayList<>(
              List.of(cluster.startWorker("worker0", 128), cluster.startWorker("worker1", 128)));
      weir.tryCommand(formatSubmission(cluster, "first", "--parallelism 1300 --min-workers 2"))
          .assertFailure(3, "163 MiB of heap");
      weir.runCommand(formatSubmission(cluster, "first", "--parallelism 192 --min-workers 2"));
      weir.runCommand(formatSubmission(cluster, "second", "--parallelism 148"));
      CountingJobFiles.waitForProgress(directory.resolve("first"));

      for (int restartCount = 0; restartCount < 4; restartCount++) {
        int index = restartCount % 2;
        workers.get(index).process().destroyForcibly().onExit().join();
        CountingJobFiles.waitForProgress(directory.resolve("second"));
        workers.set(index, cluster.startWorker("worker" + index, 128));
        CountingJobFiles.waitForProgress(directory.resolve("first"));
        assertThat(workers).allMatch(worker -> worker.process().isAlive());
      }
    }
    CountingJobFiles.verifyOutput(directory.resolve("first"), 0);
    CountingJobFiles.verifyOutput(directory.resolve("second"), 0);
  }

  private static String formatSubmission(SeparateCluster cluster, String name, String flags) {
    return "submit counting --jar counting.jar --checkpoint-interval 500ms --name %s --output %s %s%s"
        .formatted(name, name, flags, cluster.getClientFlags());
  }
}
