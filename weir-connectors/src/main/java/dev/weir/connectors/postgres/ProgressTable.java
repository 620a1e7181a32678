package dev.weir.connectors.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.FencedException;
import dev.weir.api.sink.SessionContext;
import dev.weir.connectors.json.CommitRecordJson;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * The one row that names the session that may publish into a schema, and the table of commit
 * records (journal/postgresql-sink.md).
 *
 * <p>Invariant: every transaction updates the row before it commits, provided that it still names
 * the transaction's session. The row lock therefore orders each transaction wholly before the next
 * session's claim, which then sees its commit record, or after it, where it is refused. The row
 * must also still have the session's last commit record, so no commit follows one that was lost.
 */
final class ProgressTable {
  private static final int FORMAT_VERSION = 1;
  private static final String LOCK_NOT_AVAILABLE = "55P03";
  private static final String INSUFFICIENT_PRIVILEGE = "42501";
  private static final int ADVISORY_LOCK_CLASS = 0x57656972; // "Weir" in ASCII.
  private static final int MAX_CLAIM_ATTEMPTS = 5;
  private static final String IS_NOT_NEWER = "(job_id <> ? OR epoch <= ?)";

  private final Database database;
  private final String progressTable;
  private final String commitsTable;

  /** The value of {@code last_commit} that this session has claimed or committed. */
  private String committedJson = "";

  /** The value of {@code last_commit} in the open transaction. */
  private String pendingJson = "";

  ProgressTable(Database database, String schema) {
    this.database = database;
    progressTable = Identifiers.quoteTable(schema, "weir_progress");
    commitsTable = Identifiers.quoteTable(schema, "weir_commits");
  }

  List<String> listTables() {
    return List.of(progressTable, commitsTable);
  }

  void createTables() throws SQLException {
    if (database.hasTable(progressTable)) return;
    database.executeStatement(
        """
        CREATE TABLE %1$s (
          format_version integer PRIMARY KEY, job_id text NOT NULL, epoch bigint NOT NULL,
          session_id text NOT NULL, last_commit text NOT NULL);
        INSERT INTO %1$s VALUES (%3$s, '', 0, 'none', '');
        CREATE TABLE %2$s (
          checkpoint bigint PRIMARY KEY, commit_record jsonb NOT NULL,
          published_at timestamptz NOT NULL DEFAULT clock_timestamp())
        """
            .formatted(progressTable, commitsTable, FORMAT_VERSION));
  }

  Optional<CommitRecord> readLastCommit() throws SQLException {
    if (!database.hasTable(progressTable)) return Optional.empty();
    checkFormatVersion();
    return decodeCommit(
        database.queryValues("SELECT last_commit FROM " + progressTable).getFirst());
  }

  /** Returns whether a session has ever been opened. */
  boolean hasBeenClaimed() throws SQLException {
    return database.hasTable(progressTable)
        && !database.queryValues("SELECT job_id FROM " + progressTable).contains("");
  }

  /**
   * Makes this connection the only one that may publish, and returns the last commit record. The
   * claim is one statement that commits by itself, so a paused client cannot hold its lock.
   */
  Optional<CommitRecord> claimOwnership(SessionContext context) throws SQLException, IOException {
    checkFormatVersion();
    for (int attempt = 1; ; attempt++) {
      context.checkEpoch();
      terminateOwner(IS_NOT_NEWER, context.getJobId(), context.getEpoch());
      try {
        List<String> lastCommits =
            database.queryValues(
                "SET LOCAL lock_timeout = '2s'; UPDATE %s SET job_id = ?, epoch = ?, session_id = ? WHERE %s RETURNING last_commit"
                    .formatted(progressTable, IS_NOT_NEWER),
                context.getJobId(),
                context.getEpoch(),
                database.getApplicationName(),
                context.getJobId(),
                context.getEpoch());
        if (lastCommits.isEmpty()) {
          throw new FencedException(
              "Epoch %d cannot open %s, which a later epoch has opened"
                  .formatted(context.getEpoch(), progressTable));
        }
        committedJson = lastCommits.getFirst();
        return decodeCommit(committedJson);
      } catch (SQLException exception) {
        boolean isLocked = LOCK_NOT_AVAILABLE.equals(exception.getSQLState());
        if (!isLocked || attempt == MAX_CLAIM_ATTEMPTS) throw exception;
      }
    }
  }

  /**
   * Fences the session of {@code jobId}, if it owns the row. On return, its transactions have
   * ended, and the synchronous standbys have those that committed.
   */
  void revokeOwnership(String jobId) throws SQLException {
    if (!database.hasTable(progressTable)) return;
    checkFormatVersion();
    terminateOwner("job_id = ?", jobId);
    database.queryValues(
        "UPDATE %s SET session_id = 'none' WHERE job_id = ? RETURNING 1".formatted(progressTable),
        jobId);
  }

  /** Records {@code commit} in the open transaction, which holds the row lock from here on. */
  void recordCommit(CommitRecord commit) throws SQLException, IOException {
    pendingJson = new String(CommitRecordJson.encodeCommit(commit), UTF_8);
    List<String> insertedRows =
        database.queryValues(
            """
            WITH owned AS (
              UPDATE %s SET last_commit = ? WHERE session_id = ? AND last_commit = ? RETURNING last_commit)
            INSERT INTO %s (checkpoint, commit_record) SELECT ?, last_commit::jsonb FROM owned
            RETURNING checkpoint
            """
                .formatted(progressTable, commitsTable),
            pendingJson,
            database.getApplicationName(),
            committedJson,
            commit.checkpoint());
    if (!insertedRows.isEmpty()) return;
    if (database
        .queryValues("SELECT session_id FROM " + progressTable)
        .contains(database.getApplicationName())) {
      // The engine compares the next session's last commit with the job's state.
      throw new IOException(
          "Checkpoint %d cannot be published: %s no longer has the previous commit"
              .formatted(commit.checkpoint(), progressTable));
    }
    throw new FencedException(
        "Checkpoint %d cannot be published: a later session has opened %s"
            .formatted(commit.checkpoint(), progressTable));
  }

  /** Returns a query for the published checkpoint, or 0. */
  String formatCheckpointQuery() {
    return "SELECT coalesce((nullif(last_commit, '')::json ->> 'checkpoint')::bigint, 0) FROM "
        + progressTable;
  }

  long getPublishedCheckpoint() {
    return decodeCommit(committedJson).map(CommitRecord::checkpoint).orElse(0L);
  }

  /**
   * Returns a statement that each transaction of another connection of this session runs before it
   * tests {@link #formatOwnerCondition}.
   */
  String formatWriterLock() {
    return formatAdvisoryLock("pg_advisory_xact_lock_shared");
  }

  String formatOwnerCondition() {
    return "EXISTS (SELECT FROM %s WHERE session_id = '%s')"
        .formatted(progressTable, database.getApplicationName());
  }

  /** After a claim, waits for the writers that have seen the previous owner. */
  void waitForWriters() throws SQLException {
    database.executeStatement(formatAdvisoryLock("pg_advisory_xact_lock"));
  }

  private String formatAdvisoryLock(String function) {
    return "SELECT %s(%s, tableoid::int) FROM %s"
        .formatted(function, ADVISORY_LOCK_CLASS, progressTable);
  }

  /** Locks the row in the open transaction, and throws unless this session owns it. */
  void lockOwnRow() throws SQLException, FencedException {
    if (database
        .queryValues(
            "SELECT 1 FROM %s WHERE session_id = ? FOR UPDATE".formatted(progressTable),
            database.getApplicationName())
        .isEmpty()) throw new FencedException("A later session has opened " + progressTable);
  }

  /** Must follow the commit of the transaction that called {@link #recordCommit}. */
  void confirmCommit() {
    committedJson = pendingJson;
  }

  /**
   * Ends the previous session's backends, which releases their locks even if its client is paused
   * in the middle of a COPY. This is for liveness only.
   */
  private void terminateOwner(String condition, Object... parameters) throws SQLException {
    try {
      database.queryValues(
          """
          SELECT pg_terminate_backend(pid) FROM pg_stat_activity
          WHERE split_part(application_name, '/', 1) IN (SELECT session_id FROM %s WHERE %s)
          """
              .formatted(progressTable, condition),
          parameters);
    } catch (SQLException exception) {
      // The backend of another role ends at its idle timeout instead.
      if (!INSUFFICIENT_PRIVILEGE.equals(exception.getSQLState())) throw exception;
    }
  }

  private void checkFormatVersion() throws SQLException {
    List<String> versions = database.queryValues("SELECT format_version FROM " + progressTable);
    if (versions.equals(List.of(Integer.toString(FORMAT_VERSION)))) return;
    throw new JobHaltedException(
        "Table %s has rows with format_version=%s; expected one row with %d. Restore the row, or run the release that wrote it."
            .formatted(progressTable, versions, FORMAT_VERSION));
  }

  private static Optional<CommitRecord> decodeCommit(String json) {
    return json.isEmpty()
        ? Optional.empty()
        : Optional.of(CommitRecordJson.decodeCommit(json.getBytes(UTF_8)));
  }
}
