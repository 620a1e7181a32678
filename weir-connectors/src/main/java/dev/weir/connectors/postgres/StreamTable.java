package dev.weir.connectors.postgres;

import static dev.weir.connectors.postgres.Identifiers.quoteName;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The table of one stream, and its SQL. Appends are copied into it. Upserts are copied into a
 * temporary table and merged from there.
 */
final class StreamTable {
  private static final String RESERVED_PREFIX = "weir_";

  /** Leaves room for a second version of every row, so that updates do not touch the index. */
  private static final int UPSERT_FILL_FACTOR = 45;

  /** The bits ROW, BEFORE and INSERT of {@code pg_trigger.tgtype}. */
  private static final int BEFORE_INSERT_ROW_TRIGGER = 0b111;

  /** The bits INSTEAD and INSERT of {@code pg_trigger.tgtype}. */
  private static final int INSTEAD_OF_INSERT_TRIGGER = 0b1000100;

  private final String table;

  /** What readers query: {@link #table}, or the view of {@link #versions}. */
  private final String visibleTable;

  private final @Nullable RowVersions versions;
  private final String temporaryTable;
  private final String temporaryColumns;
  private final String lastRowQuery;
  private final Map<String, String> typesByColumn = new LinkedHashMap<>();

  /** Empty for an append stream. */
  private final List<String> keyColumns;

  private final Set<String> nullableColumns;
  private final boolean hasDeletes;
  private final String columnList;
  private final String keyList;
  private final TimeColumns timeColumns;

  /**
   * Returns the last row of each key in the temporary table, in key order, unless it is a delete.
   */
  private final String upsertQuery;

  /** Selects the rows whose key's last row in the temporary table is a delete. */
  private final @Nullable String deleteCondition;

  private final UpsertCheck upsertCheck;

  /**
   * What the statements of a transaction need to know of the table that it has locked.
   *
   * @param versionedColumns those with a published version, also if the stream no longer has them
   */
  record Definition(String primaryKeyName, List<String> versionedColumns) {}

  StreamTable(String schema, OutputSchema<?> stream, boolean hasWriters) {
    checkUnreservedName(stream.name());
    boolean isVersioned = hasWriters && stream.isUpsert();
    visibleTable = Identifiers.quoteTable(schema, stream.name());
    table =
        isVersioned
            ? Identifiers.quoteTable(schema, RowVersions.TABLE_PREFIX + stream.name())
            : visibleTable;
    for (Column<?> column : stream.format().columns()) {
      checkUnreservedName(column.name());
      typesByColumn.put(column.name(), getSqlType(column));
    }
    nullableColumns = stream.format().nullFlags().keySet();
    hasDeletes = stream.format().deleteFlag() != null;
    timeColumns = new TimeColumns(stream);
    typesByColumn.put("weir_checkpoint", "bigint");
    keyColumns =
        stream.isUpsert() ? stream.keyColumns().stream().map(Column::name).toList() : List.of();
    columnList = typesByColumn.keySet().stream().map(Identifiers::quoteName).collect(joining(", "));
    keyList = keyColumns.stream().map(Identifiers::quoteName).collect(joining(", "));
    versions = isVersioned ? new RowVersions(table, visibleTable, typesByColumn, keyColumns) : null;
    temporaryColumns =
        formatColumnDefinitions(typesByColumn, typesByColumn.keySet())
            + (hasDeletes ? ", weir_deleted boolean" : "");
    // A pooler's backend keeps the tables of other jobs and versions.
    temporaryTable =
        "pg_temp." + quoteName("weir_" + UUID.nameUUIDFromBytes(temporaryColumns.getBytes(UTF_8)));
    lastRowQuery =
        "SELECT DISTINCT ON (%1$s) %2$s FROM %3$s ORDER BY %1$s, weir_row_index DESC"
            .formatted(keyList, formatCopyColumns(), temporaryTable);
    upsertQuery =
        hasDeletes
            ? "SELECT %s FROM (%s) last WHERE NOT weir_deleted".formatted(columnList, lastRowQuery)
            : lastRowQuery;
    deleteCondition =
        hasDeletes
            ? "(%1$s) IN (SELECT %1$s FROM (%2$s) last WHERE weir_deleted)"
                .formatted(keyList, lastRowQuery)
            : null;
    upsertCheck =
        new UpsertCheck(table, upsertQuery, deleteCondition, typesByColumn.keySet(), keyColumns);
  }

  private String formatCopyColumns() {
    return hasDeletes ? columnList + ", weir_deleted" : columnList;
  }

  boolean isUpsert() {
    return !keyColumns.isEmpty();
  }

  /** Creates the table, or halts unless the existing one accepts this stream. */
  void prepareTable(Database database, ProgressTable progress) throws SQLException {
    checkLayout(database);
    if (database.hasTable(table)) {
      var _ = checkDefinition(database);
      checkNoOtherRequiredColumn(database);
      checkNullableColumns(database);
    } else {
      database.executeStatement(formatCreateStatement());
    }
    if (versions != null) versions.prepareView(database, progress);
  }

  private void checkLayout(Database database) throws SQLException {
    List<String> kinds =
        database.queryValues(
            "SELECT relkind FROM pg_class WHERE oid = to_regclass(?)", visibleTable);
    if (kinds.isEmpty() || kinds.contains("v") == (versions != null)) return;
    if (!isUpsert()) {
      String query =
          "SELECT 1 FROM pg_trigger WHERE tgrelid = ?::regclass AND tgtype & %1$s = %1$s"
              .formatted(INSTEAD_OF_INSERT_TRIGGER);
      if (!database.queryValues(query, table).isEmpty()) return;
      throw new JobHaltedException(
          "%s is a view, such as that of an upsert stream with several writers, and the job now writes appends to it. Give the stream a new name."
              .formatted(table));
    }
    throw new JobHaltedException(
        "%s is a %s, so the option writers must be %s. To change that, add a sink with another schema."
            .formatted(
                visibleTable,
                versions == null ? "view" : "table",
                versions == null ? "2 or more" : "1"));
  }

  boolean isVersioned() {
    return versions != null;
  }

  TableConstraints.Target describeTarget() {
    return new TableConstraints.Target(
        table, typesByColumn.keySet(), keyColumns, hasDeletes, isVersioned());
  }

  RowVersions getVersions() {
    return Objects.requireNonNull(versions);
  }

  private Map<String, String> listStoredColumns() {
    Map<String, String> types = new LinkedHashMap<>(typesByColumn);
    if (versions != null) types.putAll(versions.listAddedColumns());
    return types;
  }

  private String formatCreateStatement() {
    if (versions != null) {
      Set<String> nullableNames = new HashSet<>(listStoredColumns().keySet());
      keyColumns.forEach(nullableNames::remove);
      return "CREATE TABLE %s (%s, PRIMARY KEY (%s)) WITH (fillfactor = %s); %s"
          .formatted(
              table,
              formatColumnDefinitions(listStoredColumns(), nullableNames),
              keyList,
              UPSERT_FILL_FACTOR,
              versions.formatIndexStatement());
    }
    return isUpsert()
        ? "CREATE TABLE %s (%s, PRIMARY KEY (%s)) WITH (fillfactor = %s)"
            .formatted(
                table,
                formatColumnDefinitions(typesByColumn, nullableColumns),
                keyList,
                UPSERT_FILL_FACTOR)
        : "CREATE TABLE %s (%s)"
            .formatted(table, formatColumnDefinitions(typesByColumn, nullableColumns));
  }

  /**
   * Halts unless the table can continue a stream that had the upsert key {@code savedKey}, or none.
   */
  void checkContinuation(Database database, List<String> savedKey, boolean hasCommit)
      throws SQLException {
    checkLayout(database);
    if (!database.hasTable(table)) {
      if (!hasCommit) return;
      throw new JobHaltedException(
          "Table %s is missing, with the rows that the job has published. Restore it and resume. To continue without those rows, run: %s"
              .formatted(table, formatCreateStatement()));
    }
    if (isUpsert()
        || savedKey.isEmpty()
        || !Set.copyOf(readPrimaryKey(database)).equals(Set.copyOf(savedKey))) return;
    throw new JobHaltedException(
        "Table %s has the primary key %s of an upsert stream, which the job now writes as appends. Give the stream a new name, or stop the job and drop that key."
            .formatted(table, savedKey));
  }

  /** Halts if the table has rows although its schema has no commit record. */
  void checkNoForeignRows(Database database, ProgressTable progress) throws SQLException {
    // The query for rows locks every partition, so only a schema without a commit record runs it.
    // The record is read again, because the rows may be those of a concurrent first commit.
    if (progress.readLastCommit().isPresent()
        || !hasPublishedRows(database, progress)
        || progress.readLastCommit().isPresent()) {
      return;
    }
    throw new JobHaltedException(
        "Table %s has rows, but its schema has no commit record. Choose another schema, or empty the table."
            .formatted(table));
  }

  /** Halts if this is an upsert stream that is new to the sink, and its table has rows. */
  void checkNoLeftoverRows(Database database, ProgressTable progress) throws SQLException {
    if (!isUpsert() || !hasRows(database, "true") || progress.readLastCommit().isEmpty()) return;
    throw new JobHaltedException(
        "Table %s has rows, but its upsert stream is new to this sink. Give the stream another name, or empty the table."
            .formatted(table));
  }

  /** A first transaction that has failed leaves versions, of which none has a predecessor. */
  private boolean hasPublishedRows(Database database, ProgressTable progress) throws SQLException {
    boolean mayHaveOwnRows = isVersioned() && progress.hasBeenClaimed();
    return hasRows(database, mayHaveOwnRows ? RowVersions.HAS_OLD_VERSION : "true");
  }

  private boolean hasRows(Database database, String condition) throws SQLException {
    return database.hasTable(table)
        && !database
            .queryValues("SELECT 1 FROM %s WHERE %s LIMIT 1".formatted(table, condition))
            .isEmpty();
  }

  /**
   * Excludes changes of the table's definition, but no reader or writer, until the commit.
   * Partitions stay unlocked, because their columns and key change only through the parent.
   */
  void lockTable(Database database) throws SQLException {
    database.executeStatement("LOCK TABLE ONLY " + table + " IN ROW EXCLUSIVE MODE");
  }

  /** Halts unless the table's columns and primary key fit this stream. */
  Definition checkDefinition(Database database) throws SQLException {
    List<String> existingColumns = listExistingColumns(database);
    checkColumns(existingColumns);
    if (!isUpsert()) return new Definition("", List.of());
    checkPrimaryKey(database);
    return new Definition(
        database
            .queryValues(
                "SELECT max(conname::text) FROM pg_constraint WHERE conrelid = ?::regclass AND contype = 'p'",
                table)
            .getFirst(),
        versions == null ? List.of() : versions.readVersionedColumns(database));
  }

  /** Prepares the open transaction for {@link #mergeUpserts}. */
  void createTemporaryTable(Database database) throws SQLException {
    database.executeStatement(
        "CREATE TEMPORARY TABLE IF NOT EXISTS %s (%s, weir_row_index bigint GENERATED ALWAYS AS IDENTITY (CACHE 100000))"
            .formatted(temporaryTable, temporaryColumns));
  }

  String formatCopyStatement() {
    return "COPY %s (%s) FROM STDIN (FORMAT binary)"
        .formatted(isUpsert() ? temporaryTable : table, formatCopyColumns());
  }

  /** Returns the tuples of a staged chunk in the form that the COPY statement expects. */
  byte[] convertTuples(byte[] stagedTuples) {
    return timeColumns.convertTuples(stagedTuples);
  }

  /**
   * Moves the temporary rows into the table, in key order. The last row of a key stands. The
   * constraint is named, because a column list also selects unique indexes with a coarser equality.
   */
  void mergeUpserts(Database database, Definition definition) throws SQLException {
    if (deleteCondition != null)
      database.executeStatement("DELETE FROM " + table + " WHERE " + deleteCondition);
    String assignments =
        typesByColumn.keySet().stream()
            .filter(name -> !keyColumns.contains(name))
            .map(name -> quoteName(name) + " = EXCLUDED." + quoteName(name))
            .collect(joining(", "));
    database.executeStatement(
        "INSERT INTO %s AS weir_target (%s) %s ON CONFLICT ON CONSTRAINT %s DO UPDATE SET %s"
            .formatted(
                table,
                columnList,
                upsertQuery,
                quoteName(definition.primaryKeyName()),
                assignments));
    upsertCheck.checkBatch(database);
    database.executeStatement("TRUNCATE " + temporaryTable);
  }

  /**
   * Moves the temporary rows into the versioned table, and commits. A fenced session writes
   * nothing, and cannot commit its checkpoint either. That commit makes this one durable.
   */
  void commitVersions(Database writer, ProgressTable progress) throws SQLException {
    lockTable(writer);
    Definition definition = checkDefinition(writer);
    String query =
        "SELECT %s, %s FROM (%s) last WHERE %s"
            .formatted(
                columnList,
                hasDeletes ? "weir_deleted" : "false",
                lastRowQuery,
                progress.formatOwnerCondition());
    writer.commitTransaction(
        String.join(
            ";",
            "SET LOCAL synchronous_commit = off",
            progress.formatWriterLock(),
            getVersions()
                .formatMergeStatement(query, definition, progress.getPublishedCheckpoint()),
            "TRUNCATE " + temporaryTable));
  }

  /** Returns the name and the type of each column. */
  List<String> listExistingColumns(Database database) throws SQLException {
    return database.queryValues(
        """
            SELECT attname || ' ' || format_type(atttypid, atttypmod) FROM pg_attribute
            WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped
            """,
        table);
  }

  /** Binary COPY has no types, so a column of another type of equal size would get wrong values. */
  private void checkColumns(List<String> existingColumns) {
    checkNoTextTimes(existingColumns);
    List<String> missingColumns = new ArrayList<>();
    listStoredColumns()
        .forEach(
            (name, type) -> {
              if (!existingColumns.contains(name + " " + type)) {
                missingColumns.add(quoteName(name) + " " + type);
              }
            });
    if (missingColumns.isEmpty()) return;
    throw new JobHaltedException(
        "Table %s lacks the column %s. Add or convert it with ALTER TABLE, or choose another schema."
            .formatted(table, String.join(", ", missingColumns)));
  }

  /** ISO 8601 text has a variable width, so it does not sort in time order. */
  private void checkNoTextTimes(List<String> existingColumns) {
    String conversions =
        timeColumns.getNames().stream()
            .filter(name -> existingColumns.contains(name + " text"))
            .map(
                name ->
                    "ALTER %1$s TYPE timestamptz USING %1$s::timestamptz"
                        .formatted(quoteName(name)))
            .collect(joining(", "));
    if (conversions.isEmpty()) return;
    throw new JobHaltedException(
        ("Table %1$s stores times as text, which sorts incorrectly. To keep nanoseconds, write them as a String in the job."
                + " Otherwise run this statement and resume: ALTER TABLE %1$s %2$s")
            .formatted(table, conversions));
  }

  /** Such a column is left by a version of the job that wrote it. A trigger may supply a value. */
  private void checkNoOtherRequiredColumn(Database database) throws SQLException {
    String changes =
        database
            .queryValues(
                """
                SELECT attname FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
                WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped AND attnotnull
                AND NOT atthasdef AND attidentity = '' AND typdefaultbin IS NULL
                AND NOT EXISTS (
                  SELECT FROM pg_trigger WHERE tgtype & ? = ? AND tgenabled IN ('O', 'A')
                  AND tgrelid IN (%s))
                ORDER BY attnum
                """
                    .formatted(formatPartitionQuery("SELECT attrelid")),
                table,
                BEFORE_INSERT_ROW_TRIGGER,
                BEFORE_INSERT_ROW_TRIGGER)
            .stream()
            .filter(name -> !typesByColumn.containsKey(name))
            .map(name -> "ALTER " + quoteName(name) + " DROP NOT NULL")
            .collect(joining(", "));
    if (changes.isEmpty()) return;
    throw new JobHaltedException(
        "Table %1$s requires a column that the stream does not write. Run this statement and try again: ALTER TABLE %1$s %2$s"
            .formatted(table, changes));
  }

  private void checkNullableColumns(Database database) throws SQLException {
    String changes =
        database
            .queryValues(
                "SELECT attname FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0 AND attnotnull ORDER BY attnum",
                table)
            .stream()
            .filter(nullableColumns::contains)
            .map(name -> "ALTER " + quoteName(name) + " DROP NOT NULL")
            .collect(joining(", "));
    if (changes.isEmpty()) return;
    throw new JobHaltedException(
        "Table %1$s requires a value in a nullable column of the stream. Run this statement and try again: ALTER TABLE %1$s %2$s"
            .formatted(table, changes));
  }

  /**
   * Returns a query for the OIDs of {@code tableQuery} and of their partitions at every level.
   * Unlike {@code pg_partition_tree}, it locks no partition.
   */
  static String formatPartitionQuery(String tableQuery) {
    return """
        WITH RECURSIVE tree(relid) AS (
          %s UNION ALL
          SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = relid
          JOIN pg_class ON pg_class.oid = inhrelid WHERE relispartition)
        SELECT relid FROM tree
        """
        .formatted(tableQuery);
  }

  /** {@code ON CONFLICT} cannot use a deferrable key, so that counts as another key. */
  private List<String> readPrimaryKey(Database database) throws SQLException {
    return database.queryValues(
        """
            SELECT attname || CASE WHEN condeferrable THEN ' DEFERRABLE' ELSE '' END
            FROM pg_constraint
            JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
            WHERE conrelid = ?::regclass AND contype = 'p'
            """,
        table);
  }

  private void checkPrimaryKey(Database database) throws SQLException {
    List<String> existingKey = readPrimaryKey(database);
    if (!Set.copyOf(existingKey).equals(Set.copyOf(keyColumns))) {
      throw new JobHaltedException(
          "Table %s has the primary key %s; expected %s. Change it with ALTER TABLE, or choose another schema."
              .formatted(table, existingKey, keyColumns));
    }
    checkKeyCollations(database);
  }

  private void checkKeyCollations(Database database) throws SQLException {
    List<String> descriptions =
        database.queryValues(
            """
            SELECT attname || ' has the nondeterministic collation ' || collname FROM pg_constraint
            JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
            JOIN pg_collation ON pg_collation.oid = attcollation
            WHERE conrelid = ?::regclass AND contype = 'p' AND NOT collisdeterministic
            """,
            table);
    if (descriptions.isEmpty()) return;
    throw new JobHaltedException(
        "In table %s, the key column %s, which would merge distinct keys. Change it with ALTER TABLE, or choose another schema."
            .formatted(table, descriptions.getFirst()));
  }

  private static String formatColumnDefinitions(
      Map<String, String> types, Set<String> nullableNames) {
    return types.entrySet().stream()
        .map(
            column ->
                quoteName(column.getKey())
                    + " "
                    + column.getValue()
                    + (nullableNames.contains(column.getKey()) ? "" : " NOT NULL"))
        .collect(joining(", "));
  }

  private static String getSqlType(Column<?> column) {
    return switch (column) {
      case Column.OfLong<?> _ -> "bigint";
      case Column.OfDouble<?> _ -> "double precision";
      case Column.OfBoolean<?> _ -> "boolean";
      case Column.OfString<?> text ->
          switch (text.type()) {
            case STRING -> "text";
            case INSTANT -> "timestamp with time zone";
            case DATE -> "date";
            case UUID -> "uuid";
            case DECIMAL -> "numeric";
            case JSON -> "jsonb";
          };
    };
  }

  private static void checkUnreservedName(String name) {
    if (!name.startsWith(RESERVED_PREFIX)) return;
    throw new ConfigurationException(
        "The stream or column name %s starts with %s, which the PostgreSQL sink reserves"
            .formatted(name, RESERVED_PREFIX));
  }
}
