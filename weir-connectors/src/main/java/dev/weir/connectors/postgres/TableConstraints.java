package dev.weir.connectors.postgres;

import dev.weir.api.JobHaltedException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/**
 * Checks what users have added to the tables of a sink.
 *
 * <p>Only whole checkpoints are consistent: a transaction writes its streams, keys and deletes in
 * any order. So a constraint that relates those rows must be deferred to the commit, and nothing
 * may change or hide a row as a side effect.
 */
final class TableConstraints {
  /** What the checks need to know of a stream's table. */
  record Target(
      String table,
      Collection<String> columns,
      List<String> keyColumns,
      boolean hasDeletes,
      boolean isVersioned) {}

  private static final String DEFERRABLE = "deferrable";

  /**
   * Returns a refusal, or {@link #DEFERRABLE} for a constraint to defer, in each row. A foreign key
   * with an action is followed through other tables, which pass a change on. An invalid index is
   * the copy that {@code REINDEX CONCURRENTLY} builds.
   */
  private static final String QUERY =
      """
      WITH RECURSIVE roots AS (
        SELECT to_regclass(name)::oid AS root, string_to_array(columns, E'\\n') AS columns,
          string_to_array(key, E'\\n') AS key, has_deletes, is_versioned
        FROM unnest(?::text[], ?::text[], ?::text[], ?::boolean[], ?::boolean[])
          AS targets (name, columns, key, has_deletes, is_versioned)),
      tables AS (
        SELECT root AS relid, * FROM roots UNION ALL
        SELECT inhrelid, root, columns, key, has_deletes, is_versioned FROM tables
        JOIN pg_inherits ON inhparent = relid JOIN pg_class ON pg_class.oid = inhrelid WHERE relispartition),
      actions AS (
        SELECT conname, conrelid, confrelid FROM tables JOIN pg_constraint ON conrelid = relid
        WHERE contype = 'f' AND (confdeltype <> 'a' OR confupdtype <> 'a') UNION
        SELECT actions.conname, actions.conrelid, next.confrelid FROM actions
        JOIN pg_constraint next ON next.conrelid = actions.confrelid
        WHERE contype = 'f' AND (confdeltype IN ('c', 'n', 'd') OR confupdtype IN ('c', 'n', 'd'))),
      ordered AS (
        SELECT 'foreign key' AS kind, conname AS name, conrelid AS relid, condeferrable, condeferred
        FROM tables JOIN pg_constraint ON conrelid = relid
        WHERE contype = 'f' AND confrelid IN (SELECT relid FROM tables) UNION ALL
        SELECT 'unique or exclusion index', coalesce(conname, relname), relid, coalesce(condeferrable, false), coalesce(condeferred, false)
        FROM tables JOIN pg_index ON indrelid = relid JOIN pg_class ON pg_class.oid = indexrelid
        LEFT JOIN pg_constraint ON conrelid = relid AND conindid = indexrelid AND contype IN ('u', 'x'),
        LATERAL (SELECT array_agg(attname::text) AS names, bool_or(attgenerated <> '') AS is_generated FROM pg_attribute
          WHERE attrelid = relid AND attnum = ANY (indkey[0:indnkeyatts - 1])) indexed
        WHERE key <> '{}' AND indisvalid AND NOT indisprimary AND (indisexclusion OR indisunique
          AND NOT coalesce(names @> key, false)
          AND (names && columns OR is_generated OR indexprs IS NOT NULL OR indpred IS NOT NULL))),
      additions AS (
        SELECT root, 'the trigger ' || coalesce(conname, tgname) AS name FROM tables JOIN pg_trigger ON tgrelid = relid
        LEFT JOIN pg_constraint ON pg_constraint.oid = tgconstraint WHERE is_versioned UNION ALL
        SELECT root, 'the rule ' || rulename FROM tables JOIN pg_rewrite ON ev_class = relid WHERE is_versioned UNION ALL
        SELECT root, 'the index ' || name FROM tables JOIN ordered USING (relid) WHERE is_versioned UNION ALL
        SELECT root, 'the inheriting table ' || relname FROM tables JOIN pg_inherits ON inhparent = relid
        JOIN pg_class ON pg_class.oid = inhrelid WHERE is_versioned AND NOT relispartition)
      SELECT format('Table %s has %s, which would act on unpublished rows. Drop it and try again, or use a sink with writers=1.',
        root::regclass, name) FROM additions UNION ALL
      SELECT format('The foreign key %I of table %s has an ON DELETE or ON UPDATE action, which the order of one checkpoint''s writes could trigger. '
        || 'Replace it with one that is NO ACTION and DEFERRABLE, and try again.', conname, conrelid::regclass)
      FROM actions WHERE confrelid IN (SELECT relid FROM tables WHERE key <> '{}') UNION ALL
      SELECT CASE WHEN condeferrable THEN 'deferrable'
        ELSE format('The %s %I of table %s is checked after each write, but only a whole checkpoint is consistent. '
          || 'Replace it with a DEFERRABLE constraint, and try again.', kind, name, relid::regclass) END
      FROM ordered WHERE NOT condeferred UNION ALL
      SELECT format('Row-level security could hide rows of table %s from the sink''s deletes. '
        || 'Give the role BYPASSRLS, or policies with USING (true) and no restrictive one, and try again.', root::regclass)
      FROM roots, unnest(CASE WHEN is_versioned THEN '{r,w,d}' ELSE '{r,d}'::text[] END) command
      WHERE (has_deletes OR is_versioned) AND row_security_active(root) AND (
        SELECT (bool_or(polpermissive AND pg_get_expr(polqual, polrelid) = 'true') AND bool_and(polpermissive)) IS NOT TRUE
        FROM pg_policy WHERE polrelid = root AND polcmd::text IN ('*', command) AND EXISTS (
          SELECT FROM unnest(polroles) role WHERE CASE role WHEN 0 THEN true ELSE pg_has_role(role, 'USAGE') END))
      """;

  private final List<Target> targets;

  TableConstraints(Collection<StreamTable> tables) {
    targets = tables.stream().map(StreamTable::describeTarget).toList();
  }

  /**
   * Halts unless the tables are safe to write. Returns the statements, if any, that defer their
   * constraints until the commit. Triggers of upsert tables still precede the {@link UpsertCheck}.
   */
  String formatDeferral(Database database) throws SQLException {
    if (!checkConstraints(database)) return "";
    // A name would also select the constraints of other tables.
    List<String> statements = new ArrayList<>(List.of("SET CONSTRAINTS ALL DEFERRED"));
    statements.addAll(
        database.queryValues(
            """
            SELECT DISTINCT format('SET CONSTRAINTS %%s.%%I IMMEDIATE', connamespace::regnamespace, conname)
            FROM pg_constraint WHERE contype = 't' AND condeferrable AND NOT condeferred AND conrelid = ANY (ARRAY(%s))
            """
                .formatted(
                    StreamTable.formatPartitionQuery(
                        "SELECT to_regclass(name)::oid FROM unnest(?::text[]) name")),
            (Object)
                targets.stream()
                    .filter(target -> !target.keyColumns().isEmpty())
                    .map(Target::table)
                    .toArray(String[]::new)));
    return String.join(";", statements);
  }

  /** Halts unless the tables are safe to write, and no crash can empty one. */
  void checkTables(Database database, ProgressTable progress) throws SQLException {
    checkLogged(database, progress);
    var _ = checkConstraints(database);
  }

  /** Returns whether a transaction must defer a constraint. */
  private boolean checkConstraints(Database database) throws SQLException {
    List<String> results =
        database.queryValues(
            QUERY,
            listValues(Target::table),
            listValues(target -> String.join("\n", target.columns())),
            listValues(target -> String.join("\n", target.keyColumns())),
            listValues(Target::hasDeletes),
            listValues(Target::isVersioned));
    for (String result : results) {
      if (!result.equals(DEFERRABLE)) throw new JobHaltedException(result);
    }
    return !results.isEmpty();
  }

  private String[] listValues(Function<Target, Object> getter) {
    return targets.stream().map(getter).map(Object::toString).toArray(String[]::new);
  }

  /** A crash empties an unlogged table, or partition, and leaves the commit records. */
  private void checkLogged(Database database, ProgressTable progress) throws SQLException {
    List<String> names = new ArrayList<>(progress.listTables());
    targets.forEach(target -> names.add(target.table()));
    List<String> unloggedTables =
        database.queryValues(
            """
            SELECT oid::regclass::text FROM pg_class WHERE relpersistence = 'u' AND oid = ANY (ARRAY(%s))
            """
                .formatted(
                    StreamTable.formatPartitionQuery(
                        "SELECT to_regclass(name)::oid FROM unnest(?::text[]) name")),
            (Object) names.toArray(String[]::new));
    if (unloggedTables.isEmpty()) return;
    String message =
        "Table %s is unlogged, so a server crash would delete its rows. Change it with ALTER TABLE ... SET LOGGED."
            .formatted(unloggedTables.getFirst());
    if (progress.readLastCommit().isPresent()) {
      message +=
          " If the server has crashed or failed over since the table became unlogged, its published rows are lost:"
              + " restore them from a backup before you resume, or start a new job with another schema.";
    }
    throw new JobHaltedException(message);
  }
}
