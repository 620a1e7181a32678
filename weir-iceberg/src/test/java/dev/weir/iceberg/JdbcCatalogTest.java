package dev.weir.iceberg;

import static dev.weir.iceberg.TestOutput.STREAMS;
import static dev.weir.iceberg.TestOutput.createCommit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.SinkSession;
import dev.weir.servers.MinioServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A catalog in PostgreSQL, with tables on MinIO. */
class JdbcCatalogTest extends CommitContract {
  private static MinioServer minio;
  private static CatalogDatabase database;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws IOException {
    minio = MinioServer.start(directory);
    Map<String, String> environment = minio.getClientEnvironment();
    database =
        new CatalogDatabase(
            directory,
            "s3://" + MinioServer.BUCKET + "/warehouse",
            Map.of(
                "s3.endpoint", minio.getEndpoint().toString(),
                "s3.region", environment.get("AWS_REGION"),
                "s3.access-key-id", environment.get("AWS_ACCESS_KEY_ID"),
                "s3.secret-access-key", environment.get("AWS_SECRET_ACCESS_KEY")));
  }

  @AfterAll
  static void stopServers() throws IOException {
    database.close();
    minio.close();
  }

  @Override
  TestOutput createOutput() throws IOException {
    return database.createOutput("");
  }

  @Test
  void haltsIfTableIsAheadOrMissing() throws Exception {
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
    }
    database.dropTable(output, "totals");
    assertThatThrownBy(() -> output.prepareStreams(STREAMS))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("totals does not exist");
    database.dropTable(output, CommitTable.NAME);
    output.prepareStreams(STREAMS);
    assertThatThrownBy(() -> output.openSession(2))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining(
            "events is ahead of the table weir_commits: it has checkpoint 1, expected 0");
  }

  @Test
  void haltsIfPendingFileIsLostAndItsCheckpointIsNotWrittenAgain() throws IOException {
    output.loadTable("events").io().deleteFile(failPublication(1));
    CommitRecord ofCopy = new CommitRecord(1, Map.of("0", 10L), List.of(), "job", "another id", 1);
    for (CommitRecord other : List.of(createCommit(2), ofCopy)) {
      try (SinkSession session = output.openSession(2)) {
        assertThatThrownBy(() -> session.beginTransaction(other, Map.of()))
            .isInstanceOf(JobHaltedException.class)
            .hasMessageContaining("events has lost a file of checkpoint 1");
      }
    }
    assertThatThrownBy(() -> output.sink.readFinalCommit("job", STREAMS))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("events has lost a file of checkpoint 1");
  }

  /** The files of each table that lacks the checkpoint are removed as orphans. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void writesCheckpointAgainIfPendingFilesAreLost(int commitIndex) throws IOException {
    var _ = failPublication(commitIndex);
    String directory =
        CommitTable.readState(output.loadTable(CommitTable.NAME)).pending().directory();
    for (String name : List.of("events", "totals", CommitTable.NAME).subList(commitIndex - 1, 3)) {
      Table table = output.loadTable(name);
      table
          .io()
          .deleteFile(
              new TransactionFiles(table, directory)
                  .formatFileLocation(name.equals("totals") ? 1 : 0, 0, false));
    }

    for (long checkpoint = 1; checkpoint <= 4; checkpoint++) {
      try (SinkSession session = output.openSession(2)) {
        assertThat(session.getLastCommit().map(CommitRecord::checkpoint).orElse(0L))
            .isEqualTo(checkpoint - 1);
        output.publishCheckpoint(session, checkpoint);
      }
    }

    assertPublished(4);
  }

  @Test
  void fencesOnlySessionsOfJobsThatHaveNotCommitted() throws IOException {
    TestOutput.Context otherJob = new TestOutput.Context("other", 9, STREAMS);
    output.sink.openSession(otherJob).close();
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
      assertThatThrownBy(() -> output.sink.openSession(otherJob))
          .hasMessageContaining("belongs to another job");
      output.publishCheckpoint(session, 2);
    }
    assertPublished(2);
  }
}
