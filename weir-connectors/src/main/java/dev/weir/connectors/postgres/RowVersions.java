package dev.weir.connectors.postgres;

import static dev.weir.connectors.postgres.Identifiers.quoteName;
import static java.util.stream.Collectors.joining;

import dev.weir.api.JobHaltedException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * The SQL of an upsert stream that several connections write. Each row of its table holds two
 * versions, and a view with the stream's name selects the published one. The layout is off by
 * default, because a view cannot be indexed, and each recovery scans the table. Turn it on if one
 * connection is too slow (journal/postgresql-sink.md).
 *
 * <p>Invariant: if a row's {@code weir_checkpoint} is above the published one, its {@code
 * weir_old_} columns have the key's published version, or are null if it has none. No delete is
 * published.
 */
final class RowVersions {
  static final String TABLE_PREFIX = "weir_rows_";
  private static final String OLD_PREFIX = "weir_old_";
  private static final String OLD_CHECKPOINT = quoteName(OLD_PREFIX + "weir_checkpoint");

  static final String HAS_OLD_VERSION = OLD_CHECKPOINT + " IS NOT NULL";

  private final String table;
  private final String view;
  private final Map<String, String> typesByColumn;
  private final List<String> keyColumns;

  RowVersions(
      String table, String view, Map<String, String> typesByColumn, List<String> keyColumns) {
    this.table = table;
    this.view = view;
    this.typesByColumn = typesByColumn;
    this.keyColumns = keyColumns;
  }

  /** Returns the columns that the table has beside those of the stream. */
  Map<String, String> listAddedColumns() {
    Map<String, String> types = new LinkedHashMap<>(Map.of("weir_deleted", "boolean"));
    listValueColumns()
        .forEach(name -> types.put(OLD_PREFIX + name, typesByColumn.getOrDefault(name, "")));
    return types;
  }

  String formatIndexStatement() {
    return "CREATE INDEX ON %s (weir_deleted) WHERE weir_deleted".formatted(table);
  }

  /**
   * Returns the columns of the table that have two versions. The view may show one that the stream
   * no longer writes, or that has become part of the key.
   */
  List<String> readVersionedColumns(Database database) throws SQLException {
    return database.queryValues(
        """
        SELECT value.attname FROM pg_attribute value JOIN pg_attribute old USING (attrelid)
        WHERE attrelid = ?::regclass AND old.attname::text = ? || value.attname ORDER BY value.attnum
        """,
        table,
        OLD_PREFIX);
  }

  /**
   * Creates the view, or halts unless it has all columns, and selects a version of each that is no
   * part of the key. {@code OFFSET 0} prevents inlining.
   */
  void prepareView(Database database, ProgressTable progress) throws SQLException {
    if (database.hasTable(view)) {
      List<String> names =
          database.queryValues(
              "SELECT attname FROM pg_attribute WHERE attrelid = ?::regclass", view);
      List<String> sourceNames =
          database.queryValues(
              """
              SELECT attname FROM pg_rewrite
              JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid
              JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
              WHERE ev_class = ?::regclass AND refclassid = 'pg_class'::regclass AND attrelid = ?::regclass
              """,
              view,
              table);
      if (names.containsAll(typesByColumn.keySet())
          && listValueColumns().stream().allMatch(name -> sourceNames.contains(OLD_PREFIX + name)))
        return;
      throw new JobHaltedException(
          "View %1$s lacks a column of the stream, or was made for another key. Run this statement and try again, which creates it anew: DROP VIEW %1$s"
              .formatted(view));
    }
    String columns =
        typesByColumn.keySet().stream()
            .map(
                name ->
                    keyColumns.contains(name)
                        ? quoteName(name)
                        : "CASE WHEN weir_checkpoint <= weir_published THEN %1$s ELSE %2$s END AS %1$s"
                            .formatted(quoteName(name), quoteName(OLD_PREFIX + name)))
            .collect(joining(", "));
    database.executeStatement(
        """
        CREATE VIEW %s AS SELECT %s FROM %s, (%s OFFSET 0) weir_progress (weir_published)
        WHERE weir_checkpoint <= weir_published OR %s IS NOT NULL
        """
            .formatted(view, columns, table, progress.formatCheckpointQuery(), OLD_CHECKPOINT));
  }

  /**
   * Returns the statement that writes the rows of {@code query}, which has the stream's columns and
   * {@code weir_deleted}.
   */
  String formatMergeStatement(
      String query, StreamTable.Definition definition, long publishedCheckpoint) {
    String assignments =
        formatAssignments(
                listValueColumns(), name -> "%1$s = EXCLUDED.%1$s".formatted(quoteName(name)))
            + ", "
            + formatAssignments(
                definition.versionedColumns(),
                name ->
                    "%2$s = CASE WHEN weir_target.weir_checkpoint <= %3$s THEN weir_target.%1$s ELSE weir_target.%2$s END"
                        .formatted(
                            quoteName(name), quoteName(OLD_PREFIX + name), publishedCheckpoint));
    return "INSERT INTO %s AS weir_target (%s, weir_deleted) %s ON CONFLICT ON CONSTRAINT %s DO UPDATE SET weir_deleted = EXCLUDED.weir_deleted, %s WHERE weir_target.weir_checkpoint <= EXCLUDED.weir_checkpoint"
        .formatted(
            table,
            typesByColumn.keySet().stream().map(Identifiers::quoteName).collect(joining(", ")),
            query,
            quoteName(definition.primaryKeyName()),
            assignments);
  }

  /** Applies the deletes, in the transaction that publishes them. */
  void deleteRows(Database database) throws SQLException {
    database.executeStatement("DELETE FROM " + table + " WHERE weir_deleted");
  }

  /**
   * Removes what an earlier session has left unpublished. Another copy of the job's state gives the
   * same checkpoint numbers other rows.
   */
  void restorePublishedRows(Database database, long publishedCheckpoint) throws SQLException {
    List<String> columns = new ArrayList<>(readVersionedColumns(database));
    columns.removeAll(keyColumns);
    String laterCheckpoint =
        database
            .queryValues(
                """
                WITH restored AS (
                  UPDATE %1$s SET weir_deleted = %2$s IS NULL, %3$s WHERE weir_checkpoint > %4$s RETURNING weir_checkpoint)
                SELECT max(weir_checkpoint) FROM restored WHERE weir_checkpoint > %4$s
                """
                    .formatted(
                        table,
                        OLD_CHECKPOINT,
                        formatAssignments(
                            columns,
                            name -> quoteName(name) + " = " + quoteName(OLD_PREFIX + name)),
                        publishedCheckpoint))
            .getFirst();
    if (!laterCheckpoint.isEmpty()) {
      throw new JobHaltedException(
          "Table %s has published rows of checkpoint %s, but its schema has published only %d. They are another job's, or weir_progress is an older copy. Correct that, and resume."
              .formatted(table, laterCheckpoint, publishedCheckpoint));
    }
    deleteRows(database);
  }

  List<String> listValueColumns() {
    return typesByColumn.keySet().stream().filter(name -> !keyColumns.contains(name)).toList();
  }

  private static String formatAssignments(List<String> columns, UnaryOperator<String> formatter) {
    return columns.stream().map(formatter).collect(joining(", "));
  }
}
