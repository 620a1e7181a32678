package dev.weir.systemtests.meter;

import static dev.weir.systemtests.meter.MeterCommands.generateLoad;
import static dev.weir.systemtests.meter.StoredJob.CURRENT_FIXTURE_DIRECTORY;
import static dev.weir.systemtests.meter.StoredJob.FIRST_HALT_OFFSET;
import static dev.weir.systemtests.meter.StoredJob.SECOND_HALT_OFFSET;
import static dev.weir.systemtests.meter.StoredJob.rejectClockJump;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.systemtests.meter.MeterCommands.WeirProcess;
import dev.weir.systemtests.meter.StoredJob.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Writes the fixtures of {@link StoredFormatTest}. Only {@code scripts/write-format-fixtures} runs
 * it, because its name does not end in Test.
 */
@Execution(ExecutionMode.CONCURRENT)
final class StoredFormatWriter {
  /**
   * Caches, process files, certificates, MinIO's files, and Kafka's configuration, log and
   * preallocated indexes.
   */
  private static final Pattern OMITTED_FILE =
      Pattern.compile(
          "(state|cluster)/((local|pids|logs|credentials)/.*|zookeeper/identity)|"
              + "minio/.*|kafka/broker-0\\..*|kafka/.*\\.(time)?index");

  private static final int KILLED_EXIT_CODE = 137;

  @TempDir Path scratchDirectory;

  @ParameterizedTest
  @EnumSource(Kind.class)
  void writeFixture(Kind kind) throws Exception {
    Path directory = Files.createDirectory(scratchDirectory.resolve("job"));
    List<String> lines = generateReadings();
    try (StoredJob job = new StoredJob(kind, directory)) {
      Files.write(job.getReadingsFile(), lines);
      if (kind.readsKafka()) job.produceRecords(lines.subList(0, SECOND_HALT_OFFSET + 1));
      try (WeirProcess process = job.startJob("--parallelism=2")) {
        process.waitForExit().assertFailure("offset=" + FIRST_HALT_OFFSET);
      }
      if (kind == Kind.SAVEPOINT) {
        job.runUntilPublished(
            SECOND_HALT_OFFSET + 1,
            rejectClockJump(FIRST_HALT_OFFSET),
            rejectClockJump(SECOND_HALT_OFFSET));
      } else {
        killBeforePublication(job);
      }
    }
    writeArchive(directory, kind.getArchiveName());
  }

  @Test
  void writeClusterFixture(@TempDir Path serverDirectory) throws Exception {
    Path directory = Files.createDirectory(scratchDirectory.resolve("job"));
    try (StoredCluster cluster = new StoredCluster(directory, serverDirectory)) {
      Files.write(cluster.getReadingsFile(), generateReadings());
      cluster
          .runCommand(
              "cluster",
              "start",
              "--snapshots",
              StoredObjects.LOCATION,
              "--workers",
              StoredCluster.WORKER_COUNT,
              "--worker-cores=2",
              "--worker-memory=512m")
          .assertSuccess();
      cluster
          .runCommand(
              "submit",
              "meter",
              cluster.listJobFlags(),
              "--parallelism=2",
              "--wait",
              rejectClockJump(FIRST_HALT_OFFSET))
          .assertFailure("offset=" + SECOND_HALT_OFFSET);
    }
    writeArchive(directory, StoredCluster.ARCHIVE_NAME);
  }

  @Test
  void writeTableFixture() throws Exception {
    Path directory = Files.createDirectory(scratchDirectory.resolve("job"));
    try (StoredTables job = new StoredTables(directory)) {
      job.writeTariff("day", "0.25");
      job.writeTariff("night", "0.1");
      for (int meterId = 1; meterId <= StoredTables.METER_COUNT; meterId++) {
        job.writeContract(meterId, meterId == 2 ? "night" : "day");
      }
      job.writeContract(4, null);
      job.runRound(/* parallelism= */ 2);
    }
    writeArchive(directory, StoredTables.ARCHIVE_NAME);
  }

  /** Leaves requests 1 and 2 at 1000 ms unsorted and unmatched, and a response for request 3. */
  @Test
  void writeOperatorFixture() throws Exception {
    Path directory = Files.createDirectory(scratchDirectory.resolve("job"));
    try (StoredOperators job = new StoredOperators(directory)) {
      job.writeEvent("requests", 1, 100);
      job.writeEvent("requests", 1, 1000);
      job.writeEvent("requests", 2, 1000);
      job.writeEvent("responses", 1, 110);
      job.writeEvent("responses", 3, 1020);
      job.writeCustomer(1, "north");
      job.writeCustomer(2, "south");
      job.writeOrder(1, 1, 10);
      job.writeOrder(2, 1, 30);
      job.writeOrder(3, 2, 5);
      job.writeOrder(4, 3, 7);
      job.runUntilPublished(/* parallelism= */ 2, /* recordCount= */ 11, /* requestCount= */ 1);
    }
    writeArchive(directory, StoredOperators.ARCHIVE_NAME);
  }

  /** Each third of the readings closes a window, so that each checkpoint has all kinds of state. */
  private List<String> generateReadings() throws IOException {
    Path directory = scratchDirectory.resolve("generated");
    generateLoad(
        "--output",
        directory,
        "--format=json --partitions=1 --meters=6 --rounds=220 --dirty=0.1 --late=0.05".split(" "));
    List<String> lines;
    try (Stream<Path> files = Files.list(directory)) {
      lines = new ArrayList<>(Files.readAllLines(files.findFirst().orElseThrow()));
    }
    String heartbeat =
        "{\"received_at\":%d}".formatted(Instant.parse("2000-01-01T00:00:00Z").toEpochMilli());
    lines.add(FIRST_HALT_OFFSET, heartbeat);
    lines.add(SECOND_HALT_OFFSET, heartbeat);
    return lines;
  }

  private void killBeforePublication(StoredJob job) throws Exception {
    Path triggerFile =
        Files.writeString(scratchDirectory.resolve("trigger"), "CHECKPOINT_SAVED kill");
    try (WeirProcess process =
        job.startJob(
            "--parallelism=2",
            "--fault-trigger",
            triggerFile,
            rejectClockJump(FIRST_HALT_OFFSET))) {
      assertThat(process.waitForExit().exitCode()).isEqualTo(KILLED_EXIT_CODE);
    }
  }

  private static void writeArchive(Path directory, String archiveName) throws IOException {
    Path archive = Files.createDirectories(CURRENT_FIXTURE_DIRECTORY).resolve(archiveName);
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(archive));
        Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
        String name = directory.relativize(path).toString();
        if (OMITTED_FILE.matcher(name).matches()) continue;
        output.putNextEntry(new ZipEntry(name));
        Files.copy(path, output);
      }
    }
  }
}
