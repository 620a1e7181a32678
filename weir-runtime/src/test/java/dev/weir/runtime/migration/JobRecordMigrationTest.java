package dev.weir.runtime.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobSpec;
import dev.weir.runtime.checkpoint.RecordJson;
import dev.weir.runtime.checkpoint.RequestLog;
import dev.weir.state.table.Checksums;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class JobRecordMigrationTest {
  private static final String CHECKPOINT = "{\"checkpoint\": 7, \"manifestObject\": \"m\"}";
  private static final String REQUEST_IDS =
      """
      "requestIds": ["a", "refused:b", "withdrawn:c", "stop:d:3", "stop:e:7"],
      """;

  @Test
  void migratesVersion1() throws IOException {
    JobRecord record = decodeStoppedJob(1, "", "");

    assertThat(record.spec()).isEqualTo(JobSpec.INITIAL);
    assertThat(record.shares()).isEmpty();
    assertThat(JobRecord.FORMAT.decodeDocument("job", JobRecord.FORMAT.encodeDocument(record)))
        .isEqualTo(record);
  }

  @Test
  void keepsOutcomesOfRequests() throws IOException {
    RequestLog requests = decodeStoppedJob(3, REQUEST_IDS, "").requests();

    assertThat(requests.accepted())
        .containsExactly(
            new RequestLog.Accepted("a", 0),
            new RequestLog.Accepted("d", 3),
            new RequestLog.Accepted("e", 7));
    assertThat(requests.refusedIds()).containsExactly("b", "c");
  }

  @Test
  void keepsStopPendingUntilItsSavepointIsPublished() throws IOException {
    JobRecord record = decodeStoppedJob(3, REQUEST_IDS, CHECKPOINT);

    assertThat(record.spec().isPending(JobSpec.Action.STOP)).isTrue();
    assertThat(record.requests().findAccepted("e")).isEmpty();
    assertThat(
            record
                .withPublished(record.checkpoints().withPublished("default", null))
                .requests()
                .findAccepted("e"))
        .contains(new RequestLog.Accepted("e", 7));
  }

  private static JobRecord decodeStoppedJob(int version, String extraFields, String unpublished)
      throws IOException {
    byte[] json =
        """
        {%s "name": "job", "id": "id", "term": 1, "epoch": 1, "workerCount": 1,
         "goal": {"state": "STOPPED", "message": "", "publishesFirst": true},
         "checkpoints": {"nextCheckpoint": 8, "saved": %s, "unpublished": [%s], "savepoints": [%s]}}
        """
            .formatted(extraFields, CHECKPOINT, unpublished, CHECKPOINT)
            .getBytes(UTF_8);
    String header =
        "weir-job %d %08x".formatted(version, Checksums.computeChecksum(json, 0, json.length));
    return JobRecord.FORMAT.decodeDocument("job", RecordJson.prependHeader(header, json));
  }
}
