package dev.weir.iceberg;

import static dev.weir.iceberg.TestOutput.STREAMS;
import static dev.weir.iceberg.TestOutput.createCommit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.iceberg.TestOutput.Row;
import dev.weir.servers.PostgresServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.Transactions;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What other engines and the catalog's operators do to an output. */
class ForeignChangeTest {
  private static CatalogDatabase database;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws IOException {
    database = new CatalogDatabase(directory, directory.resolve("warehouse").toString(), Map.of());
  }

  @AfterAll
  static void stopServers() throws IOException {
    database.close();
  }

  /** If the copy lacks one commit, the job accepts it, and may still return to the original. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsPublishedFilesOnOutdatedCatalog(int missingCommitCount) throws Exception {
    try (TestOutput output = database.createOutput("")) {
      output.prepareStreams(STREAMS);
      try (SinkSession session = output.openSession(1)) {
        output.publishCheckpoint(session, 1);
        database.executeStatement("CREATE TABLE standby AS TABLE iceberg_tables");
        for (int index = 0; index < missingCommitCount; index++)
          output.publishCheckpoint(session, 2 + index);
      }
      database.executeStatement("CREATE TABLE original AS TABLE iceberg_tables");
      restoreCatalog("standby");
      try (SinkSession session = output.openSession(2)) {
        assertThat(session.getLastCommit()).contains(createCommit(1));
        if (missingCommitCount == 1) output.publishCheckpoint(session, 2);
      }
      restoreCatalog("original");
      assertThat(output.readRows("events")).hasSize(1 + missingCommitCount);
    }
  }

  private static void restoreCatalog(String copy) throws SQLException {
    database.executeStatement(
        "DELETE FROM iceberg_tables; INSERT INTO iceberg_tables TABLE %1$s; DROP TABLE %1$s"
            .formatted(copy));
  }

  @ParameterizedTest
  @CsvSource({
    "events, replace_old, false",
    "events, overwrite_old, false",
    "events, rollback compact expire, false",
    "events, rollback compact compact expire, false",
    "events, replace_old compact expire, false",
    "totals, replace_old, false",
    "weir_commits, replace_old, false",
    "events, replace_current, true",
    "events, compact expire, true",
    "events, compact compact expire, true",
    "events, delete_old expire, true",
    "events, delete_all, true",
    "events, delete_all compact_manifests expire, true",
    "events, delete_all append_old, false",
    "weir_commits, compact compact expire, true"
  })
  void continuesOnlyIfTableHasLastCommit(String name, String changes, boolean isIntact)
      throws IOException {
    try (TestOutput output = database.createOutput("")) {
      output.prepareStreams(STREAMS);
      long oldId;
      try (SinkSession session = output.openSession(1)) {
        output.publishCheckpoint(session, 1);
        oldId = output.loadTable(name).currentSnapshot().snapshotId();
        output.publishCheckpoint(session, 2);
      }
      for (String change : changes.split(" ", -1))
        changeTable(output.loadTable(name), change, oldId);
      if (!isIntact) {
        assertThatThrownBy(() -> publishThirdCheckpoint(output))
            .isInstanceOf(JobHaltedException.class)
            .hasMessageContaining(name + " is behind");
        Table table = output.loadTable(name);
        table
            .updateProperties()
            .set("weir.snapshot-id", Long.toString(table.currentSnapshot().snapshotId()))
            .commit();
      }
      publishThirdCheckpoint(output);
      assertThat(output.sink.readLastCommit()).contains(createCommit(3));
    }
  }

  private static void publishThirdCheckpoint(TestOutput output) throws IOException {
    try (SinkSession session = output.openSession(2)) {
      output.publishCheckpoint(session, 3);
    }
  }

  @Test
  void marksSnapshotOfAnotherEngineWithItsCheckpoint() throws IOException {
    try (TestOutput output = database.createOutput("")) {
      output.prepareStreams(STREAMS);
      try (SinkSession session = output.openSession(1)) {
        output.publishCheckpoint(session, 1);
        output.loadTable("totals").rewriteManifests().clusterBy(_ -> 0).commit();
        changeTable(output.loadTable("totals"), "expire", 0);
        session.beginTransaction(createCommit(2), Map.of()).commitTransaction();
      }
      assertThat(output.loadTable("totals").currentSnapshot().summary())
          .containsEntry("weir.checkpoint", "1");
      assertThat(output.readRows("totals")).hasSize(2);
    }
  }

  @Test
  void haltsIfRowsAreRepartitionedDuringTransaction() throws IOException {
    OutputSchema<Row> stream =
        OutputSchema.forUpserts("days", createFormat("text"), List.of("day"));
    Shard shard = new Shard("days", 0);
    try (TestOutput output = database.createOutput("&partition=days.day")) {
      output.prepareStreams(List.of(stream));
      output.publishRows(1, stream, List.of(new Row(0, "old")));
      try (SinkSession session = output.openSession(1)) {
        SinkTransaction transaction = session.beginTransaction(createCommit(2), Map.of(shard, 1L));
        transaction.writeShard(
            shard, TestOutput.encodeRows(output.sink, stream, List.of(new Row(0, "new"))));
        Table table = output.loadTable("days");
        DataFile file = listFiles(table, table.currentSnapshot().snapshotId()).getFirst();
        table.updateSpec().removeField(table.spec().fields().getFirst().name()).commit();
        table
            .newRewrite()
            .validateFromSnapshot(table.currentSnapshot().snapshotId())
            .deleteFile(file)
            .addFile(copyFile(table, file))
            .commit();
        assertThatThrownBy(transaction::commitTransaction)
            .isInstanceOf(JobHaltedException.class)
            .hasMessageContaining("would not replace");
      }
    }
  }

  @Test
  void addsColumnWithDefaultPartitionNameAndRefusesConflict() throws IOException {
    try (TestOutput output = database.createOutput("&partition=days.day")) {
      for (String column : List.of("text", "day_day"))
        output.prepareStreams(
            List.of(new OutputSchema<>("days", createFormat(column), List.of(), false)));
      assertThatThrownBy(
              () ->
                  output.prepareStreams(
                      List.of(
                          new OutputSchema<>("days", createFormat("weir_day"), List.of(), false))))
          .isInstanceOf(JobHaltedException.class)
          .hasMessageContaining("weir_day");
    }
  }

  private static RowFormat<Row> createFormat(String textColumn) {
    return new RowFormat<Row>()
        .withDate("day", row -> LocalDate.ofEpochDay(row.id()))
        .withString(textColumn, Row::text);
  }

  @Test
  void commitsSynchronouslyOnAsynchronousServer() throws Exception {
    try (TestOutput output = database.createOutput("")) {
      output.prepareStreams(STREAMS);
      database.executeStatement(
          """
          ALTER DATABASE postgres SET synchronous_commit = off;
          CREATE TABLE settings (value text);
          CREATE FUNCTION record_setting() RETURNS trigger LANGUAGE plpgsql AS
            $$BEGIN INSERT INTO settings VALUES (current_setting('synchronous_commit')); RETURN NULL; END$$;
          CREATE CONSTRAINT TRIGGER setting AFTER UPDATE ON iceberg_tables INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION record_setting()
          """);
      try (SinkSession session = output.openSession(1)) {
        output.publishCheckpoint(session, 1);
      }
      assertThat(database.executeStatement("DELETE FROM settings WHERE value = 'on'")).isEqualTo(5);
      assertThat(database.executeStatement("DELETE FROM settings")).isZero();
    } finally {
      database.executeStatement("DROP FUNCTION record_setting CASCADE");
    }
  }

  /** The trigger fails one commit after the update, as a cancelled wait for a standby does. */
  @Test
  void repeatsNoCatalogUpdateWhoseOutcomeIsUnknown() throws Exception {
    try (TestOutput output = database.createOutput("")) {
      output.prepareStreams(STREAMS);
      database.executeStatement(
          """
          CREATE SEQUENCE commit_count;
          CREATE FUNCTION fail_once() RETURNS trigger LANGUAGE plpgsql AS
            $$BEGIN IF nextval('commit_count') = 1 THEN RAISE 'unknown outcome'; END IF; RETURN NULL; END$$;
          CREATE CONSTRAINT TRIGGER failure AFTER UPDATE ON iceberg_tables INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION fail_once()
          """);
      assertThatThrownBy(() -> output.openSession(1)).hasMessageContaining("unknown outcome");
    } finally {
      database.executeStatement("DROP FUNCTION fail_once CASCADE");
    }
  }

  @Test
  void leavesNoBackendWaitingForLockedCatalog() throws Exception {
    PostgresServer postgres = database.postgres;
    try (TestOutput output = database.createOutput("");
        Connection locker =
            DriverManager.getConnection(
                postgres.getJdbcUrl(), postgres.getUser(), postgres.getPassword());
        Statement statement = locker.createStatement()) {
      output.prepareStreams(STREAMS);
      statement.execute("BEGIN; LOCK TABLE iceberg_tables");

      assertThatThrownBy(output.sink::readLastCommit).isInstanceOf(IOException.class);

      try (ResultSet waitingLocks =
          statement.executeQuery("SELECT FROM pg_locks WHERE NOT granted")) {
        assertThat(waitingLocks.next()).isFalse();
      }
    }
  }

  @Test
  void refusesUnloggedCatalog() throws Exception {
    try (TestOutput output = database.createOutput("")) {
      database.executeStatement("ALTER TABLE iceberg_tables SET UNLOGGED");
      assertThatThrownBy(() -> output.prepareStreams(STREAMS))
          .isInstanceOf(JobHaltedException.class)
          .hasMessageContaining("SET LOGGED");
    } finally {
      database.executeStatement("ALTER TABLE iceberg_tables SET LOGGED");
    }
  }

  private static void changeTable(Table table, String change, long oldId) throws IOException {
    long currentId = table.currentSnapshot().snapshotId();
    switch (change) {
      case "replace_old" -> replaceTable(table, listFiles(table, oldId));
      case "replace_current" -> replaceTable(table, listFiles(table, currentId));
      case "overwrite_old" -> {
        OverwriteFiles overwrite =
            table.newOverwrite().overwriteByRowFilter(Expressions.alwaysTrue());
        for (DataFile file : listFiles(table, oldId)) overwrite.addFile(copyFile(table, file));
        overwrite.commit();
      }
      case "delete_old" ->
          table.newDelete().deleteFromRowFilter(Expressions.lessThan("id", 2)).commit();
      case "delete_all" -> table.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
      case "append_old" ->
          table
              .newAppend()
              .appendFile(copyFile(table, listFiles(table, oldId).getFirst()))
              .commit();
      case "compact_manifests" -> table.rewriteManifests().clusterBy(_ -> 0).commit();
      case "rollback" -> table.manageSnapshots().rollbackTo(oldId).commit();
      case "compact" -> {
        RewriteFiles rewrite = table.newRewrite().validateFromSnapshot(currentId);
        for (DataFile file : listFiles(table, currentId))
          rewrite.deleteFile(file).addFile(copyFile(table, file));
        rewrite.commit();
      }
      case "expire" -> table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
      default -> throw new IllegalArgumentException(change);
    }
  }

  private static void replaceTable(Table table, List<DataFile> files) throws IOException {
    TableOperations operations = ((HasTableOperations) table).operations();
    Transaction transaction =
        Transactions.replaceTableTransaction(
            table.name(),
            operations,
            operations
                .current()
                .buildReplacement(
                    table.schema(), table.spec(), table.sortOrder(), table.location(), Map.of()));
    AppendFiles append = transaction.newAppend();
    for (DataFile file : files) append.appendFile(copyFile(table, file));
    append.commit();
    transaction.commitTransaction();
  }

  private static List<DataFile> listFiles(Table table, long snapshotId) throws IOException {
    List<DataFile> files = new ArrayList<>();
    try (var tasks = table.newScan().useSnapshot(snapshotId).includeColumnStats().planFiles()) {
      tasks.forEach(task -> files.add(task.file().copy()));
    }
    return files;
  }

  /** Returns a file of the table's current partitioning, which must have no field. */
  private static DataFile copyFile(Table table, DataFile file) throws IOException {
    String location = table.location() + "/data/" + UUID.randomUUID() + ".parquet";
    try (InputStream input = table.io().newInputFile(file.location()).newStream();
        OutputStream output = table.io().newOutputFile(location).create()) {
      input.transferTo(output);
    }
    return DataFiles.builder(table.spec())
        .withPath(location)
        .withFileSizeInBytes(file.fileSizeInBytes())
        .withMetrics(
            new Metrics(
                file.recordCount(),
                null,
                file.valueCounts(),
                file.nullValueCounts(),
                null,
                file.lowerBounds(),
                file.upperBounds()))
        .build();
  }
}
