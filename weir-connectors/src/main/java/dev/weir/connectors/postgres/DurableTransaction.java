package dev.weir.connectors.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;

/** Gives SQL that a library writes the durability that {@link Database} gives the sink's. */
public final class DurableTransaction {
  /**
   * The first timeout frees the locks of a client that pauses before its commit. The second ends a
   * wait that would outlast the client's socket.
   */
  private static final String BEGIN_STATEMENTS =
      """
      BEGIN ISOLATION LEVEL READ COMMITTED;
      SELECT set_config('idle_in_transaction_session_timeout', '5s', true),
        set_config('lock_timeout', '10s', true),
        set_config('client_min_messages', 'warning', true),
        set_config('synchronous_commit',
          CASE current_setting('synchronous_commit') WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END, true)
      """;

  /** Statements on a connection. */
  @FunctionalInterface
  public interface Body<R> {
    R runStatements() throws SQLException;
  }

  private DurableTransaction() {}

  /** Returns whether the transaction may have committed, without a standby's confirmation. */
  public static boolean hasUnknownOutcome(Exception failure) {
    return failure instanceof SQLException exception
        && Database.TRANSACTION_RESOLUTION_UNKNOWN.equals(exception.getSQLState());
  }

  /**
   * Runs {@code body} in a transaction of {@code connection}, which is in auto-commit mode. On
   * return its writes are on disk, also on the synchronous standbys.
   *
   * @throws SQLException with the SQLSTATE 08007 if the transaction may have committed
   */
  public static <R> R runTransaction(Connection connection, Body<R> body) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      R result;
      try {
        statement.execute(BEGIN_STATEMENTS);
        result = body.runStatements();
      } catch (SQLException | RuntimeException failure) {
        try {
          statement.execute("ROLLBACK");
        } catch (SQLException rollbackFailure) {
          failure.addSuppressed(rollbackFailure);
        }
        throw failure;
      }
      try {
        // The COMMIT of a failed transaction would roll it back without an error.
        statement.execute("SELECT;COMMIT");
      } catch (SQLException failure) {
        throw new SQLException(
            failure.getMessage(), Database.TRANSACTION_RESOLUTION_UNKNOWN, failure);
      }
      Database.checkReplicated(statement.getWarnings());
      return result;
    }
  }
}
