package dev.weir.iceberg;

import static dev.weir.iceberg.TestOutput.STREAMS;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.SinkSession;
import dev.weir.servers.MinioServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
  void haltsIfPendingFileIsLost() throws IOException {
    output.loadTable("events").io().deleteFile(failPublication(1));
    assertThatThrownBy(() -> output.openSession(2))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("events has lost a file of checkpoint 1");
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
