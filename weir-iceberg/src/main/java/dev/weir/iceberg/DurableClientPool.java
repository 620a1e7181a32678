package dev.weir.iceberg;

import dev.weir.api.JobHaltedException;
import dev.weir.connectors.postgres.DurableTransaction;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.jdbc.JdbcClientPool;

/**
 * The connections of a JDBC catalog, whose commits outlast a crash whatever the server's settings.
 */
final class DurableClientPool extends JdbcClientPool {
  DurableClientPool(Map<String, String> properties) {
    super(properties.get(CatalogProperties.URI), properties);
  }

  @Override
  public <R> R run(Action<R, Connection, SQLException> action, boolean retry)
      throws SQLException, InterruptedException {
    return super.run(
        connection ->
            DurableTransaction.runTransaction(
                connection,
                () -> {
                  R result = action.run(connection);
                  checkLogged(connection);
                  return result;
                }),
        retry);
  }

  /** A repeated update would match no row, and the first would then pass as confirmed. */
  @Override
  protected boolean isConnectionException(Exception failure) {
    return !DurableTransaction.hasUnknownOutcome(failure) && super.isConnectionException(failure);
  }

  private static void checkLogged(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT FROM pg_class WHERE oid = to_regclass('iceberg_tables') AND relpersistence = 'u'")) {
      if (!rows.next()) return;
    }
    throw new JobHaltedException(
        "The table iceberg_tables of the JDBC catalog is unlogged, so a server crash would delete the catalog. Run this statement and try again: ALTER TABLE iceberg_tables SET LOGGED");
  }
}
