package dev.weir.systemtests.meter;

import static dev.weir.systemtests.meter.StoredJob.FIRST_HALT_OFFSET;
import static dev.weir.systemtests.meter.StoredJob.FIXTURE_DIRECTORY;
import static dev.weir.systemtests.meter.StoredJob.SECOND_HALT_OFFSET;
import static dev.weir.systemtests.meter.StoredJob.rejectClockJump;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.systemtests.meter.MeterCommands.WeirProcess;
import dev.weir.systemtests.meter.StoredJob.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Continues jobs that an earlier revision stored. On a failure, see docs/formats.md. */
@Execution(ExecutionMode.CONCURRENT)
final class StoredFormatTest {
  private static final List<String> DECISIONS =
      List.of(rejectClockJump(FIRST_HALT_OFFSET), rejectClockJump(SECOND_HALT_OFFSET));

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(Kind.class)
  void continuesStoredJobWithExactOutput(Kind kind) throws Exception {
    extractArchive(FIXTURE_DIRECTORY.resolve(kind.getArchiveName()));
    try (StoredJob job = new StoredJob(kind, directory)) {
      List<String> lines = Files.readAllLines(job.getReadingsFile());
      assertThat(lines).hasSizeGreaterThan(SECOND_HALT_OFFSET + 1);
      job.inspectState();
      if (kind.readsKafka()) {
        job.produceRecords(lines.subList(SECOND_HALT_OFFSET + 1, lines.size()));
        job.runUntilPublished(lines.size(), "--parallelism=3", DECISIONS);
      } else {
        try (WeirProcess process = job.startJob("--parallelism=3", DECISIONS)) {
          process.waitForExit().assertSuccess();
        }
      }
      job.verifyOutput(DECISIONS);
    }
  }

  private void extractArchive(Path archive) throws IOException {
    try (ZipInputStream input = new ZipInputStream(Files.newInputStream(archive))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(input, file);
      }
    }
  }
}
