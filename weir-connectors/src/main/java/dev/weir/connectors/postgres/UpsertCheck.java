package dev.weir.connectors.postgres;

import static java.util.stream.Collectors.joining;

import dev.weir.api.JobHaltedException;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads upserts back from a table on which a trigger, a rule or an inheriting table can change the
 * effect of {@code INSERT ... ON CONFLICT} without an error. Other tables need no read.
 */
final class UpsertCheck {
  private static final String CUSTOMIZATION_QUERY =
      """
      WITH tables(relid) AS (%s)
      SELECT 'the trigger ' || tgname FROM pg_trigger JOIN tables ON tgrelid = relid WHERE NOT tgisinternal
      UNION SELECT 'the rule ' || rulename FROM pg_rewrite JOIN tables ON ev_class = relid
      UNION SELECT 'the inheriting table ' || relname FROM pg_inherits JOIN tables ON inhparent = relid
        JOIN pg_class ON pg_class.oid = inhrelid WHERE NOT relispartition
      ORDER BY 1
      """
          .formatted(StreamTable.formatPartitionQuery("SELECT ?::regclass::oid"));

  private final String table;

  /** Describes the first key that lacks its upserted row, or has another row. */
  private final String mismatchQuery;

  /**
   * @param upsertQuery returns the last upsert of each key in the current batch
   * @param deleteCondition selects the rows that the batch deletes, if the stream has deletes
   */
  UpsertCheck(
      String table,
      String upsertQuery,
      @Nullable String deleteCondition,
      Collection<String> columns,
      List<String> keyColumns) {
    this.table = table;
    String upsertMismatchQuery =
        """
        SELECT 'the key (' || left(concat_ws(', ', %3$s), 200) || ') has '
          || CASE count(actual.tableoid) WHEN 1 THEN 'a row with other values' ELSE count(actual.tableoid) || ' rows' END
        FROM (%2$s) expected LEFT JOIN %1$s actual ON (%3$s) = (%4$s)
        GROUP BY %3$s HAVING count(*) > 1 OR bool_or(ROW(%5$s)::text <> ROW(%6$s)::text) LIMIT 1
        """
            .formatted(
                table,
                upsertQuery,
                qualifyColumns("expected", keyColumns),
                qualifyColumns("actual", keyColumns),
                qualifyColumns("expected", columns),
                qualifyColumns("actual", columns));
    mismatchQuery =
        deleteCondition == null
            ? upsertMismatchQuery
            : "(%s) UNION ALL (SELECT 'the deleted key (' || left(concat_ws(', ', %s), 200) || ') has a row' FROM %s actual WHERE %s LIMIT 1)"
                .formatted(
                    upsertMismatchQuery,
                    qualifyColumns("actual", keyColumns),
                    table,
                    deleteCondition);
  }

  /**
   * Halts unless each key of the batch has exactly its upserted row. It must follow the write,
   * whose locks exclude a new trigger on a partition.
   */
  void checkBatch(Database database) throws SQLException {
    List<String> customizations = database.queryValues(CUSTOMIZATION_QUERY, table);
    if (customizations.isEmpty()) return;
    List<String> mismatches = database.queryValues(mismatchQuery);
    if (mismatches.isEmpty()) return;
    throw new JobHaltedException(
        ("Table %s did not apply an upsert: %s; expected one row with the stream's values, or none after a delete. Correct or drop %s, leave at most one row for each key, and resume."
                + " To partition the table, use PARTITION BY.")
            .formatted(table, mismatches.getFirst(), String.join(" or ", customizations)));
  }

  private static String qualifyColumns(String alias, Collection<String> columns) {
    return columns.stream()
        .map(name -> alias + "." + Identifiers.quoteName(name))
        .collect(joining(", "));
  }
}
