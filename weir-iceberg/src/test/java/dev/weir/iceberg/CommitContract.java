package dev.weir.iceberg;

import static dev.weir.iceberg.TestOutput.STREAMS;
import static dev.weir.iceberg.TestOutput.createCommit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.FencedException;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The commit protocol on one kind of catalog. A publication of both streams has four commits: the
 * decision, one for each stream, and the commit record.
 */
abstract class CommitContract {
  TestOutput output;

  abstract TestOutput createOutput() throws IOException;

  static Path writeConfigFile(Path directory, Map<String, String> s3Properties) throws IOException {
    List<String> lines = new ArrayList<>(List.of("io-impl=" + InterceptingFileIo.class.getName()));
    s3Properties.forEach((name, value) -> lines.add(name + "=" + value));
    return Files.write(directory.resolve("catalog.properties"), lines);
  }

  @BeforeEach
  void prepareOutput() throws IOException {
    output = createOutput();
    assertThat(output.sink.readLastCommit()).isEmpty();
    output.prepareStreams(STREAMS);
  }

  @AfterEach
  void closeOutput() {
    output.close();
  }

  @Test
  void exposesNothingBeforeCommitAndDeletesAbandonedFiles() throws IOException {
    String abandonedFile;
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
      abandonedFile = formatDataFile(output.stageCheckpoint(session, 2, "abandoned"));
      assertPublished(1);
      assertThat(hasFile(abandonedFile)).isTrue();
    }
    try (SinkSession session = output.openSession(1)) {
      assertThat(session.getLastCommit()).contains(createCommit(1));
      output.publishCheckpoint(session, 2);
      assertPublished(2);
      session.beginTransaction(createCommit(5), Map.of()).commitTransaction();
      assertThat(hasFile(abandonedFile)).isTrue();
      session.beginTransaction(createCommit(7), Map.of()).commitTransaction();
      assertThat(hasFile(abandonedFile)).isFalse();
    }
    assertThat(output.sink.readLastCommit()).contains(createCommit(7));
    for (String name : List.of("events", CommitTable.NAME))
      assertThat(output.loadTable(name).snapshots())
          .extracting(Snapshot::operation)
          .containsOnly("append");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void fencesPublisherThatPausesBeforeCommit(int commitIndex) throws IOException {
    try (SinkSession staleSession = output.openSession(1)) {
      output.publishCheckpoint(staleSession, 1);
      SinkTransaction staleTransaction =
          output.stageCheckpoint(staleSession, 2, commitIndex == 0 ? "stale" : "new");
      InterceptingFileIo.interceptCommit(
          commitIndex,
          () -> {
            try (SinkSession session = output.openSession(2)) {
              assertThat(session.getLastCommit()).contains(createCommit(commitIndex == 0 ? 1 : 2));
              if (commitIndex == 0) output.publishCheckpoint(session, 2);
              if (commitIndex % 2 == 0) output.publishCheckpoint(session, 3);
            }
          });
      assertThatThrownBy(staleTransaction::commitTransaction).isInstanceOf(FencedException.class);
    }
    assertPublished(commitIndex % 2 == 0 ? 3 : 2);
  }

  @Test
  void fencesPublisherWhoseSuccessorHasCommittedNothing() throws IOException {
    try (SinkSession staleSession = output.openSession(5)) {
      SinkTransaction staleTransaction = output.stageCheckpoint(staleSession, 1, "stale");
      InterceptingFileIo.interceptCommit(0, () -> output.openSession(5).close());
      assertThatThrownBy(staleTransaction::commitTransaction).isInstanceOf(FencedException.class);
    }
    assertThatThrownBy(() -> output.openSession(4)).isInstanceOf(FencedException.class);
    assertThat(output.readRows("events")).isEmpty();
  }

  @Test
  void completesPublicationOfFailedPublisher() throws IOException {
    failPublication(2);
    assertThat(output.sink.readLastCommit()).isEmpty();
    assertThat(output.readRows("events")).hasSize(1);
    assertThat(output.readRows("totals")).isEmpty();
    assertThat(output.sink.readFinalCommit("job", STREAMS)).contains(createCommit(1));
    assertPublished(1);
  }

  @Test
  void continuesAfterCompactionAndExpiryByAnotherEngine() throws IOException {
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
      SinkTransaction transaction = output.stageCheckpoint(session, 2, "new");
      InterceptingFileIo.interceptCommit(1, () -> compactTable("events"));
      transaction.commitTransaction();
      assertThat(InterceptingFileIo.hasRunAction()).isTrue();
    }
    for (String name : List.of("events", CommitTable.NAME)) compactTable(name);
    try (SinkSession session = output.openSession(2)) {
      assertThat(session.getLastCommit()).contains(createCommit(2));
      output.publishCheckpoint(session, 3);
    }
    assertPublished(3);
  }

  @Test
  void expiresSnapshots() throws IOException {
    for (String name : List.of("totals", CommitTable.NAME))
      output
          .loadTable(name)
          .updateProperties()
          .set(TableProperties.MAX_SNAPSHOT_AGE_MS, "1")
          .commit();
    for (long checkpoint = 1; checkpoint <= 2; checkpoint++) {
      try (SinkSession session = output.openSession(1)) {
        output.publishCheckpoint(session, checkpoint);
      }
    }
    assertThat(output.loadTable("totals").snapshots()).hasSize(1);
    assertThat(output.loadTable(CommitTable.NAME).snapshots()).hasSize(1);
    assertThat(output.loadTable("events").snapshots()).hasSize(2);
    assertPublished(2);
  }

  @Test
  void haltsIfTableWasRolledBack() throws IOException {
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
      output.publishCheckpoint(session, 2);
      SinkTransaction transaction = output.stageCheckpoint(session, 3, "new");
      Table totals = output.loadTable("totals");
      totals.manageSnapshots().rollbackTo(totals.currentSnapshot().parentId()).commit();
      assertThatThrownBy(transaction::commitTransaction)
          .isInstanceOf(JobHaltedException.class)
          .hasMessageContaining(
              "totals is behind the table weir_commits: it has checkpoint 1, expected 2");
    }
    assertThat(output.readRows("events")).hasSize(2);
  }

  @Test
  void haltsIfTableWasRolledBackToCompaction() throws IOException {
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
      compactTable("events");
      long compactionId = output.loadTable("events").currentSnapshot().snapshotId();
      output.publishCheckpoint(session, 2);
      output.loadTable("events").manageSnapshots().rollbackTo(compactionId).commit();
    }
    assertThatThrownBy(() -> output.openSession(2))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("events is behind the table weir_commits");
  }

  /** Fails the first publication before its commit number {@code commitIndex}. */
  String failPublication(int commitIndex) throws IOException {
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = output.stageCheckpoint(session, 1, "new");
      InterceptingFileIo.interceptCommit(
          commitIndex,
          () -> {
            throw new IOException("The publisher fails");
          });
      assertThat(catchThrowable(transaction::commitTransaction))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("The publisher fails");
      return formatDataFile(transaction);
    }
  }

  /** Rewrites the table with PyIceberg, and then expires every snapshot that Weir has made. */
  private void compactTable(String name) throws IOException {
    output.queryTable("compact", name, "");
    output.loadTable(name).expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    assertThat(output.loadTable(name).snapshots())
        .noneMatch(snapshot -> snapshot.summary().containsKey(TableLineage.CHECKPOINT_PROPERTY));
  }

  private String formatDataFile(SinkTransaction transaction) throws IOException {
    String directory =
        TransactionHandle.decodeHandle(transaction.getSharedHandle().orElseThrow()).directory();
    return new TransactionFiles(output.loadTable("events"), directory)
        .formatFileLocation(0, 0, false);
  }

  private boolean hasFile(String location) {
    return output.loadTable("events").io().newInputFile(location).exists();
  }

  void assertPublished(long lastCheckpoint) throws IOException {
    assertThat(output.sink.readLastCommit()).contains(createCommit(lastCheckpoint));
    List<String> rows =
        new ArrayList<>(
            LongStream.rangeClosed(1, lastCheckpoint).mapToObj(id -> id + "|new|" + id).toList());
    assertThat(output.readRows("events")).containsExactlyInAnyOrderElementsOf(rows);
    rows.add("0|new|" + lastCheckpoint);
    assertThat(output.readRows("totals")).containsExactlyInAnyOrderElementsOf(rows);
    assertThat(output.readRows(CommitTable.NAME))
        .hasSize((int) lastCheckpoint)
        .anyMatch(
            row ->
                row.startsWith("{\"checkpoint\":" + lastCheckpoint + ",")
                    && row.endsWith("|" + lastCheckpoint));
  }
}
