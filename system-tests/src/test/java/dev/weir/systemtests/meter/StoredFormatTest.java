package dev.weir.systemtests.meter;

import static dev.weir.systemtests.meter.MeterCommands.verifyOutput;
import static dev.weir.systemtests.meter.StoredJob.CURRENT_FIXTURE_DIRECTORY;
import static dev.weir.systemtests.meter.StoredJob.FIRST_HALT_OFFSET;
import static dev.weir.systemtests.meter.StoredJob.FIXTURE_DIRECTORY;
import static dev.weir.systemtests.meter.StoredJob.SECOND_HALT_OFFSET;
import static dev.weir.systemtests.meter.StoredJob.rejectClockJump;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.systemtests.meter.MeterCommands.Result;
import dev.weir.systemtests.meter.MeterCommands.WeirProcess;
import dev.weir.systemtests.meter.StoredJob.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Continues jobs that an earlier revision stored. On a failure, see docs/formats.md. */
@Execution(ExecutionMode.CONCURRENT)
final class StoredFormatTest {
  private static final List<String> DECISIONS =
      List.of(rejectClockJump(FIRST_HALT_OFFSET), rejectClockJump(SECOND_HALT_OFFSET));

  @TempDir Path directory;

  @ParameterizedTest
  @MethodSource("listJobArchives")
  void continuesStoredJobWithExactOutput(Kind kind, Path archive) throws Exception {
    extractArchive(archive, directory);
    try (StoredJob job = new StoredJob(kind, directory)) {
      List<String> lines = Files.readAllLines(job.getReadingsFile());
      assertThat(lines).hasSizeGreaterThan(SECOND_HALT_OFFSET + 1);
      job.inspectState();
      if (kind.readsKafka()) {
        job.produceRecords(lines.subList(SECOND_HALT_OFFSET + 1, lines.size()));
        // An endless job of the first release must choose its clock rule.
        List<String> clockFlags =
            archive.getParent().getFileName().toString().matches("manifest-[12]")
                ? List.of("--clock-confirmation=0s")
                : List.of();
        job.runUntilPublished(lines.size(), "--parallelism=3", DECISIONS, clockFlags);
      } else {
        try (WeirProcess process = job.startJob("--parallelism=3", DECISIONS)) {
          process.waitForExit().assertSuccess();
        }
      }
      job.verifyOutput(DECISIONS);
    }
  }

  @ParameterizedTest
  @MethodSource("listClusterArchives")
  void restartsStoredClusterWithItsSettingsAndJob(Path archive, @TempDir Path serverDirectory)
      throws Exception {
    extractArchive(archive, directory);
    try (StoredCluster cluster = new StoredCluster(directory, serverDirectory)) {
      Result start = cluster.runCommand("cluster", "start");
      start.assertSuccess();
      assertThat(start.output()).contains("Workers: " + StoredCluster.WORKER_COUNT);
      cluster
          .runCommand(
              "resume", "meter", cluster.listJobFlags(), "--parallelism=3", "--wait", DECISIONS)
          .assertSuccess();
      verifyOutput(cluster.listJobFlags(), DECISIONS);
    }
    // A cluster that had not found its record of the location would have stored a second marker.
    assertThat(directory.resolve("objects").resolve("clusters").toFile().list()).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("listTableArchives")
  void continuesWithStoredTableRowsAndPositions(Path archive) throws Exception {
    extractArchive(archive, directory);
    try (StoredTables job = new StoredTables(directory)) {
      List<String> expectedTotals = job.readTotals();
      assertThat(expectedTotals)
          .containsExactlyInAnyOrder("1 1 2.5", "2 1 1.0", "3 1 2.5", "4 1 0.0");
      job.deleteRecords(List.of("contracts", "tariffs"));
      job.writeTariff("night", "0.2");
      job.writeContract(3, null);

      job.runRound(/* parallelism= */ 3);

      expectedTotals.addAll(List.of("1 2 5.0", "2 2 3.0", "3 2 2.5", "4 2 0.0"));
      assertThat(job.readTotals()).containsExactlyInAnyOrderElementsOf(expectedTotals);
    }
  }

  @ParameterizedTest
  @MethodSource("listOperatorArchives")
  void continuesWithStoredChangeStreamsJoinsAndOrderedState(Path archive) throws Exception {
    extractArchive(archive, directory);
    try (StoredOperators job = new StoredOperators(directory)) {
      assertThat(job.readRegions()).containsExactlyInAnyOrder("north 2 40 30", "south 1 5 5");
      assertThat(job.readValues("matches")).containsExactly("1 100 110");
      assertThat(job.readValues("sums")).containsExactly("1 100 100000");
      job.deleteRecords(StoredOperators.TOPICS);
      job.writeEvent("requests", 3, 990);
      job.writeEvent("responses", 1, 1050);
      job.writeEvent("requests", 9, 5000);
      job.writeEvent("responses", 8, 5000);
      job.writeRecord("orders", 2, null);
      job.writeCustomer(2, "north");
      job.writeCustomer(3, "east");

      job.runUntilPublished(/* parallelism= */ 3, /* recordCount= */ 18, /* requestCount= */ 4);

      assertThat(job.readRegions()).containsExactlyInAnyOrder("north 2 15 10", "east 1 7 7");
      assertThat(job.readValues("matches"))
          .containsExactlyInAnyOrder("1 100 110", "1 1000 1050", "2 1000 -1", "3 990 1020");
      assertThat(job.readValues("sums"))
          .containsExactlyInAnyOrder(
              "1 100 100000", "1 1000 1100000", "2 1000 1000000", "3 990 990000");
    }
  }

  private static List<Path> listOperatorArchives() throws IOException {
    return listArchives(StoredOperators.ARCHIVE_NAME);
  }

  private static List<Path> listTableArchives() throws IOException {
    return listArchives(StoredTables.ARCHIVE_NAME);
  }

  private static List<Arguments> listJobArchives() throws IOException {
    List<Arguments> arguments = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      listArchives(kind.getArchiveName()).forEach(path -> arguments.add(Arguments.of(kind, path)));
    }
    return arguments;
  }

  private static List<Path> listClusterArchives() throws IOException {
    return listArchives(StoredCluster.ARCHIVE_NAME);
  }

  private static List<Path> listArchives(String name) throws IOException {
    assertThat(CURRENT_FIXTURE_DIRECTORY.resolve(name)).exists();
    try (Stream<Path> paths = Files.walk(FIXTURE_DIRECTORY)) {
      return paths.filter(path -> path.endsWith(name)).sorted().toList();
    }
  }

  static void extractArchive(Path archive, Path directory) throws IOException {
    try (ZipInputStream input = new ZipInputStream(Files.newInputStream(archive))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(input, file);
      }
    }
  }
}
