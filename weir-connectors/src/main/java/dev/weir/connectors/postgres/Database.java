package dev.weir.connectors.postgres;

import dev.weir.api.JobHaltedException;
import dev.weir.connectors.postgres.CallWatchdog.Stall;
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
import java.util.Optional;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.util.GT;
import org.postgresql.util.PSQLWarning;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection, with the settings that the sink's promises depend on.
 *
 * <p>Invariant: a call that commits a write returns only once the synchronous standbys have it.
 * They then also have every earlier commit, so a session's claim confirms the commit that it reads.
 *
 * <p>Every call runs in a transaction with its own settings, and prepares no statement, so that a
 * pooler may give each transaction another backend.
 */
final class Database implements AutoCloseable {
  /** Two intervals and the login of the second check take at most 2 minutes. */
  private static final Duration STALL_CHECK_INTERVAL = Duration.ofSeconds(50);

  private static final Duration STALL_QUERY_CHECK_INTERVAL = Duration.ofSeconds(5);

  private static final String IDLE_BACKEND = "the connection is silent, and its backend is idle";

  private static final Logger LOGGER = LoggerFactory.getLogger(Database.class);

  static final String TRANSACTION_RESOLUTION_UNKNOWN = "08007";

  /**
   * SQLSTATE classes that no retry resolves: unsupported feature, authentication, missing database
   * or schema, data, constraint, privilege or undefined object, and program limit.
   */
  private static final Pattern PERMANENT_STATE =
      Pattern.compile("(0A|22|23|28|3D|3F|42|54)...|08004");

  private static final Pattern LOGIN_STATE = Pattern.compile("28...|08004");

  private final Connection connection;
  private final String applicationName;
  private final CallWatchdog watchdog;
  private final AtomicInteger writerCount = new AtomicInteger();
  private boolean isInTransaction;

  /** Null in a connection that only reads, and needs no settings. */
  private @Nullable String beginStatements;

  private Database(Connection connection, String applicationName, CallWatchdog watchdog) {
    this.connection = connection;
    this.applicationName = applicationName;
    this.watchdog = watchdog;
  }

  /** Connects. With a null {@code password}, the driver consults PGPASSFILE or ~/.pgpass. */
  static Database openConnection(PostgresLocation location, @Nullable String password)
      throws SQLException {
    return openConnection(location, password, STALL_CHECK_INTERVAL);
  }

  /**
   * Connects, and asks after each {@code checkInterval} of a call whether the server works on it.
   */
  static Database openConnection(
      PostgresLocation location, @Nullable String password, Duration checkInterval)
      throws SQLException {
    return openConnection(location, password, createApplicationName(), checkInterval);
  }

  /** Connects with a name by which this connection's successor finds and ends the backend. */
  Database openWriterConnection(PostgresLocation location, @Nullable String password)
      throws SQLException {
    return openConnection(
        location,
        password,
        applicationName + "/" + writerCount.incrementAndGet(),
        STALL_CHECK_INTERVAL);
  }

  private static Database openConnection(
      PostgresLocation location,
      @Nullable String password,
      String applicationName,
      Duration checkInterval)
      throws SQLException {
    Database database =
        openConnection(
            location,
            password,
            applicationName,
            new CallWatchdog(checkInterval, () -> findStall(location, password, applicationName)));
    try {
      database.setIdleTimeout("0");
      // A reload of the server's configuration must not weaken a session's commits.
      boolean isApplied = database.queryValues("SHOW synchronous_commit").contains("remote_apply");
      database.beginStatements = formatBeginStatements(isApplied ? "remote_apply" : "on");
      return database;
    } catch (SQLException exception) {
      database.close();
      throw exception;
    }
  }

  private static Database openConnection(
      PostgresLocation location,
      @Nullable String password,
      String applicationName,
      CallWatchdog watchdog)
      throws SQLException {
    Properties properties = new Properties();
    location.tlsOptions().forEach(properties::setProperty);
    properties.setProperty("user", location.user());
    if (password != null) properties.setProperty("password", password);
    properties.setProperty("ApplicationName", applicationName);
    properties.setProperty("connectTimeout", "10");
    properties.setProperty("loginTimeout", "20");
    properties.setProperty("socketFactory", SocketCapture.class.getName());
    properties.setProperty("socketFactoryArg", applicationName);
    properties.setProperty("prepareThreshold", "0");
    properties.setProperty("tcpKeepAlive", "true");
    properties.setProperty("logServerErrorDetail", "false");
    SocketCapture.OWNERS_BY_APPLICATION_NAME.put(applicationName, watchdog::setSocket);
    try {
      Connection connection = new Driver().connect(location.formatJdbcUrl(), properties);
      return new Database(Objects.requireNonNull(connection), applicationName, watchdog);
    } catch (SQLException exception) {
      watchdog.closeSocket();
      throw exception;
    } finally {
      SocketCapture.OWNERS_BY_APPLICATION_NAME.remove(applicationName);
    }
  }

  /**
   * Connects for a reachability check. The server ends the connection after 5 s without a complete
   * request: the client's close does not arrive behind a packet that is always dropped, so repeated
   * checks would exhaust {@code max_connections}.
   */
  static Database openProbeConnection(PostgresLocation location, @Nullable String password)
      throws SQLException {
    Database database =
        openConnection(location, password, createApplicationName(), createCheckWatchdog());
    try {
      database.setIdleTimeout("5s");
      return database;
    } catch (SQLException exception) {
      database.close();
      throw exception;
    }
  }

  /** The timeouts only bound waiting; safety depends on none of them. */
  private static String formatBeginStatements(String synchronousCommit) {
    return """
      BEGIN ISOLATION LEVEL READ COMMITTED;
      SET LOCAL statement_timeout = 0;
      SELECT set_config('lock_timeout', '20s', true), set_config('quote_all_identifiers', 'off', true),
        set_config('client_min_messages', 'warning', true), set_config('work_mem', '64MB', true),
        set_config('idle_in_transaction_session_timeout', '10min', true),
        CASE WHEN current_setting('transaction_timeout', true) IS NOT NULL THEN set_config('transaction_timeout', '0', true) END,
        set_config('synchronous_commit', '%s', true);
      """
        .formatted(synchronousCommit);
  }

  private static String createApplicationName() {
    return "weir-" + UUID.randomUUID();
  }

  private static CallWatchdog createCheckWatchdog() {
    return new CallWatchdog(
        STALL_QUERY_CHECK_INTERVAL, () -> Optional.of(new Stall("the server is silent", false)));
  }

  /** Asks on a second connection why the backend of {@code applicationName} does not work. */
  private static Optional<Stall> findStall(
      PostgresLocation location, @Nullable String password, String applicationName) {
    try (Database database =
        openConnection(location, password, applicationName + "-check", createCheckWatchdog())) {
      List<String> stalls =
          database.queryValues(
              """
              SELECT CASE
                WHEN wait_event = 'SyncRep' THEN 'the server waits for a synchronous standby'
                WHEN wait_event_type = 'Lock' THEN 'the server waits for a lock'
                WHEN state LIKE 'idle%' THEN ?
                WHEN wait_event_type = 'Client' THEN 'the connection is silent'
                  || coalesce(' after ' || bytes_processed || ' bytes of a COPY', '')
              END FROM pg_stat_activity LEFT JOIN pg_stat_progress_copy USING (pid)
              WHERE application_name = ?
              """,
              IDLE_BACKEND, applicationName);
      if (stalls.isEmpty())
        return Optional.of(new Stall("the server has lost the connection", true));
      if (stalls.contains("")) return Optional.empty();
      // A pooler's idle backends keep the name of their last client.
      Optional<String> wait =
          stalls.stream().filter(stall -> !stall.equals(IDLE_BACKEND)).findFirst();
      return Optional.of(new Stall(wait.orElse(IDLE_BACKEND), wait.isEmpty()));
    } catch (SQLException exception) {
      LOGGER.warn("Cannot check connection {}: {}", applicationName, exception.toString());
      return Optional.of(new Stall("a second connection failed too", false));
    }
  }

  /** Halts the job if no retry can succeed; otherwise returns the exception to throw. */
  static IOException convertFailure(PostgresLocation location, SQLException cause) {
    String message =
        "Output %s failed with SQLSTATE %s: %s"
            .formatted(
                location.describeLocation(),
                cause.getSQLState(),
                String.valueOf(cause.getMessage()).lines().findFirst().orElse(""));
    // The driver's message, which is localized, is the same for every refusal of its TLS request.
    if (GT.tr("The server does not support SSL.").equals(cause.getMessage())) {
      return new IOException(
          message + " A server that cannot start another backend gives the same response.", cause);
    }
    String state = String.valueOf(cause.getSQLState());
    if (PERMANENT_STATE.matcher(state).matches()) {
      String correction =
          LOGIN_STATE.matcher(state).matches()
              ? "the database, or the password in PGPASSWORD or ~/.pgpass,"
              : "the database";
      throw new JobHaltedException(message + "; correct " + correction + " and resume.", cause);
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
      String text = encloseInTransaction(sql);
      runStatement(statement, () -> statement.execute(text));
    }
  }

  /**
   * Returns the first column of each row of the last result, as text; a null is the empty string.
   */
  List<String> queryValues(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(encloseInTransaction(sql))) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      List<String> values = new ArrayList<>();
      for (boolean hasRows = runStatement(statement, statement::execute);
          hasRows || statement.getUpdateCount() >= 0;
          hasRows = statement.getMoreResults()) {
        if (!hasRows) continue;
        values.clear();
        ResultSet rows = statement.getResultSet();
        while (rows.next()) values.add(Objects.requireNonNullElse(rows.getString(1), ""));
      }
      return values;
    }
  }

  /** The driver sends all statements of one text at once, so a paused client holds no lock. */
  private String encloseInTransaction(String sql) {
    return isInTransaction || beginStatements == null ? sql : beginStatements + sql + "\n;COMMIT";
  }

  private boolean runStatement(Statement statement, CallWatchdog.SqlCall<Boolean> call)
      throws SQLException {
    boolean hasRows;
    try {
      hasRows = watchdog.runCall(call);
    } catch (SQLException exception) {
      if (!isInTransaction && beginStatements != null) rollBackTransaction(exception);
      throw exception;
    }
    checkReplicated(statement.getWarnings());
    return hasRows;
  }

  private void rollBackTransaction(SQLException cause) {
    try (Statement statement = connection.createStatement()) {
      watchdog.runCall(() -> statement.execute("ROLLBACK"));
    } catch (SQLException exception) {
      cause.addSuppressed(exception);
    }
  }

  /** Sets the only value that outlasts a transaction, unless the backend is a pooler's. */
  private void setIdleTimeout(String timeout) throws SQLException {
    queryValues(
        "SELECT set_config(name, ?, false) FROM pg_settings WHERE name = 'idle_session_timeout' AND pg_backend_pid() = ?",
        timeout,
        connection.unwrap(PGConnection.class).getBackendPID());
  }

  boolean hasTable(String quotedTable) throws SQLException {
    return !queryValues("SELECT 1 WHERE to_regclass(?) IS NOT NULL", quotedTable).isEmpty();
  }

  CopyIn beginCopy(String sql) throws SQLException {
    return watchdog.runCall(() -> connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql));
  }

  void writeCopyData(CopyIn copy, byte[] bytes) throws SQLException {
    watchdog.runCall(
        () -> {
          copy.writeToCopy(bytes, 0, bytes.length);
          return true;
        });
  }

  void endCopy(CopyIn copy) throws SQLException {
    watchdog.runCall(copy::endCopy);
  }

  void beginTransaction() throws SQLException {
    isInTransaction = true;
    executeStatement(Objects.requireNonNull(beginStatements));
  }

  void commitTransaction() throws SQLException {
    commitTransaction("");
  }

  /** Sends {@code lastStatements} with the commit, so a paused client holds none of their locks. */
  void commitTransaction(String lastStatements) throws SQLException {
    // The COMMIT of a failed transaction would roll it back without an error, but a query fails.
    executeStatement(lastStatements + ";SELECT;COMMIT");
    isInTransaction = false;
  }

  /**
   * When its wait for a standby is cancelled, the server reports success with a warning. That has
   * no SQLSTATE of its own and its text is localized, so the routine's name identifies it.
   */
  static void checkReplicated(@Nullable SQLWarning firstWarning) throws SQLException {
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
    watchdog.closeSocket();
    try {
      connection.abort(Runnable::run);
    } catch (SQLException exception) {
      LOGGER.warn("Cannot close connection {}: {}", applicationName, exception.toString());
    }
  }
}
