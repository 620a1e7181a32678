package dev.weir.connectors.postgres;

import dev.weir.api.JobHaltedException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.util.PSQLWarning;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection, with the settings that the sink's promises depend on.
 *
 * <p>Invariant: a call that commits a write returns only once the synchronous standbys have it.
 * They then also have every earlier commit, so a session's claim confirms the commit that it reads.
 */
final class Database implements AutoCloseable {
  static final String SET_LOCK_TIMEOUT = "SET lock_timeout = '20s'";

  static final Duration SOCKET_TIMEOUT = Duration.ofMinutes(2);

  private static final Logger LOGGER = LoggerFactory.getLogger(Database.class);

  private static final String TRANSACTION_RESOLUTION_UNKNOWN = "08007";

  /**
   * SQLSTATE classes that no retry resolves: unsupported feature, authentication, missing database
   * or schema, data, constraint, privilege or undefined object, and program limit.
   */
  private static final Pattern PERMANENT_STATE =
      Pattern.compile("(0A|22|23|28|3D|3F|42|54)...|08004");

  /** The timeouts only bound waiting; safety depends on none of them. */
  private static final String SETTINGS =
      """
      SET default_transaction_isolation = 'read committed';
      SELECT set_config(name, '0', false) FROM pg_settings
      WHERE name IN ('statement_timeout', 'idle_session_timeout', 'transaction_timeout');
      SET client_min_messages = 'warning';
      SET idle_in_transaction_session_timeout = '10min';
      SELECT set_config('synchronous_commit', 'on', false)
        WHERE current_setting('synchronous_commit') <> 'remote_apply'
      """;

  private final Connection connection;
  private final String applicationName;

  private Database(Connection connection, String applicationName) {
    this.connection = connection;
    this.applicationName = applicationName;
  }

  /** Connects. With a null {@code password}, the driver consults PGPASSFILE or ~/.pgpass. */
  static Database openConnection(PostgresLocation location, @Nullable String password)
      throws SQLException {
    String applicationName = "weir-" + UUID.randomUUID();
    Properties properties = new Properties();
    location.tlsOptions().forEach(properties::setProperty);
    properties.setProperty("user", location.user());
    if (password != null) properties.setProperty("password", password);
    properties.setProperty("ApplicationName", applicationName);
    properties.setProperty("connectTimeout", "10");
    properties.setProperty("loginTimeout", "20");
    properties.setProperty("socketTimeout", Long.toString(SOCKET_TIMEOUT.toSeconds()));
    properties.setProperty("tcpKeepAlive", "true");
    properties.setProperty("logServerErrorDetail", "false");
    Connection connection = new Driver().connect(location.formatJdbcUrl(), properties);
    Database database = new Database(Objects.requireNonNull(connection), applicationName);
    try {
      database.executeStatement(SET_LOCK_TIMEOUT + ";" + SETTINGS);
    } catch (SQLException exception) {
      database.close();
      throw exception;
    }
    return database;
  }

  /** Halts the job if no retry can succeed; otherwise returns the exception to throw. */
  static IOException convertFailure(PostgresLocation location, SQLException cause) {
    String message =
        "Output %s failed with SQLSTATE %s: %s"
            .formatted(
                location.describeLocation(),
                cause.getSQLState(),
                String.valueOf(cause.getMessage()).lines().findFirst().orElse(""));
    if (PERMANENT_STATE.matcher(String.valueOf(cause.getSQLState())).matches()) {
      throw new JobHaltedException(
          message
              + "; correct the database, or the password in PGPASSWORD or ~/.pgpass, and resume.",
          cause);
    }
    return new IOException(message, cause);
  }

  /** Returns the unique name of this connection in {@code pg_stat_activity}. */
  String getApplicationName() {
    return applicationName;
  }

  /** Runs statements with no parameters. Outside a transaction, they commit together. */
  void executeStatement(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      checkReplicated(statement.getWarnings());
    }
  }

  /** Returns the first column of each result row, as text; a null is the empty string. */
  List<String> queryValues(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      try (ResultSet rows = statement.executeQuery()) {
        checkReplicated(statement.getWarnings());
        List<String> values = new ArrayList<>();
        while (rows.next()) values.add(Objects.requireNonNullElse(rows.getString(1), ""));
        return values;
      }
    }
  }

  boolean hasTable(String quotedTable) throws SQLException {
    return !queryValues("SELECT 1 WHERE to_regclass(?) IS NOT NULL", quotedTable).isEmpty();
  }

  CopyIn beginCopy(String sql) throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql);
  }

  /**
   * Closes the connection if the write takes longer than {@code timeout}. The driver's socket
   * timeout covers only reads, so a write to a silent server would block without limit.
   */
  void writeCopyData(CopyIn copy, byte[] bytes, Duration timeout) throws SQLException {
    CompletableFuture<Boolean> isFinished = new CompletableFuture<>();
    var _ =
        isFinished
            .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
            .thenAccept(
                isInTime -> {
                  if (!isInTime) close();
                });
    try {
      copy.writeToCopy(bytes, 0, bytes.length);
    } finally {
      isFinished.complete(true);
    }
  }

  void beginTransaction() throws SQLException {
    connection.setAutoCommit(false);
  }

  void commitTransaction() throws SQLException {
    connection.clearWarnings();
    connection.commit();
    checkReplicated(connection.getWarnings());
    connection.setAutoCommit(true);
  }

  /**
   * When its wait for a standby is cancelled, the server reports success with a warning. That has
   * no SQLSTATE of its own and its text is localized, so the routine's name identifies it.
   */
  private static void checkReplicated(@Nullable SQLWarning firstWarning) throws SQLException {
    for (SQLWarning warning = firstWarning; warning != null; warning = warning.getNextWarning()) {
      if (warning instanceof PSQLWarning serverWarning
          && "SyncRepWaitForLSN".equals(serverWarning.getServerErrorMessage().getRoutine())) {
        throw new SQLException(
            "The primary has committed, but no synchronous standby has confirmed it: "
                + warning.getMessage(),
            TRANSACTION_RESOLUTION_UNKNOWN,
            warning);
      }
    }
  }

  /** Closes the socket without waiting for the server, which rolls an open transaction back. */
  @Override
  public void close() {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException exception) {
      LOGGER.warn("Cannot close connection {}: {}", applicationName, exception.toString());
    }
  }
}
