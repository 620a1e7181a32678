package dev.weir.runtime.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.JobSettings;
import dev.weir.state.table.Checksums;
import dev.weir.state.table.TableLocation;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A backup of an earlier release must stay usable. */
final class BackupFormatTest {
  private static final String FIRST_VERSION =
      """
      {"jobId":"job","checkpoint":{"checkpoint":7,"checkpointId":"id","manifestObject":"data/m","triggerEpochMillis":5},\
      "configuration":{"definitionObject":"definitions/d","settings":{"parallelism":2,"checkpointIntervalMillis":1000,\
      "minWorkerCount":1,"clockJumpDecisions":{"0:5":true},"jobMemoryBytes":8388608}},\
      "fingerprintsBySource":{"readings":["kafkarecords1 start"]}}""";

  @Test
  void readsTheFirstVersionOfTheManifest() throws IOException {
    byte[] json = FIRST_VERSION.getBytes(UTF_8);
    String checksum = HexFormat.of().toHexDigits(Checksums.computeChecksum(json, 0, json.length));
    byte[] stored = ("weir-backup 1 " + checksum + "\n" + FIRST_VERSION).getBytes(UTF_8);

    BackupManifest manifest = BackupManifest.FORMAT.decodeDocument("backup", stored);

    assertThat(manifest)
        .isEqualTo(
            new BackupManifest(
                "job",
                new CheckpointRef(7, "id", "data/m", 5),
                new JobRecord.Configuration(
                    "definitions/d", new JobSettings(2, 1000, 1, Map.of("0:5", true))),
                Map.of("readings", List.of("kafkarecords1 start"))));
    assertThat(manifest.configuration().settings().withoutRecordDecisions().clockJumpDecisions())
        .isEmpty();
  }

  @Test
  void keepsTheIdsOfTables() {
    assertThat(CopyNames.computeTableId("job", new TableLocation("data/a", 9)))
        .isEqualTo("342dcb541865d9ee63d1b740370dae9a")
        .isEqualTo(CopyNames.computeTableId("fork", new TableLocation("/jobs/job/data/a", 9)));
  }
}
