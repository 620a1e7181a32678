package dev.weir.connectors.postgres;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.connectors.ProbeSize;
import dev.weir.connectors.chunk.CompressedChunkEncoder;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Publishes each checkpoint in one SQL transaction, into one table for each stream. */
final class PostgresSink implements Sink {
  /**
   * A pooler may hand a new session the very backend that this session has just terminated. The
   * server reports that as 57P01, and PgBouncer as 08P01.
   */
  private static final Set<String> TERMINATION_STATES = Set.of("57P01", "08P01");

  private static final int MAX_OPEN_ATTEMPTS = 3;

  /** The SQLSTATEs of a duplicate catalog row, schema, table and row type. */
  private static final Set<String> DUPLICATE_OBJECT_STATES =
      Set.of("23505", "42P06", "42P07", "42710");

  private final PostgresLocation location;
  private final @Nullable String password;

  PostgresSink(PostgresLocation location, @Nullable String password) {
    this.location = location;
    this.password = password;
  }

  @Override
  public boolean supportsNullsAndDeletes() {
    return true;
  }

  @Override
  public String describeLocation() {
    return location.describeLocation();
  }

  /** Each connection that can write a stream has one shard. */
  @Override
  public Map<String, Integer> prepareStreams(List<OutputSchema<?>> streams, int parallelism)
      throws IOException {
    Map<String, StreamTable> tables = describeTables(streams);
    try (Database database = Database.openConnection(location, password)) {
      checkEncoding(database);
      ProgressTable progress = new ProgressTable(database, location.schema());
      for (StreamTable table : tables.values()) table.checkNoForeignRows(database, progress);
      createMissingObjects(database, tables.values(), progress);
      new TableConstraints(tables.values()).checkTables(database, progress);
      return tables.keySet().stream()
          .collect(
              Collectors.toMap(
                  name -> name,
                  name ->
                      Objects.requireNonNull(tables.get(name)).isVersioned()
                          ? location.writerCount()
                          : 1));
    } catch (SQLException exception) {
      throw Database.convertFailure(location, exception);
    }
  }

  @Override
  public void checkSavedStreams(
      List<OutputSchema<?>> streams, Map<String, List<String>> savedUpsertKeys) throws IOException {
    try (Database database = Database.openConnection(location, password)) {
      ProgressTable progress = new ProgressTable(database, location.schema());
      boolean hasCommit = progress.readLastCommit().isPresent();
      for (Map.Entry<String, StreamTable> table : describeTables(streams).entrySet()) {
        List<String> savedKey = savedUpsertKeys.get(table.getKey());
        if (savedKey != null) table.getValue().checkContinuation(database, savedKey, hasCommit);
        else table.getValue().checkNoLeftoverRows(database, progress);
      }
    } catch (SQLException exception) {
      throw Database.convertFailure(location, exception);
    }
  }

  /** A backend outlives its client, and its commit is invisible while it waits for a standby. */
  @Override
  public Optional<CommitRecord> readFinalCommit(String jobId, List<OutputSchema<?>> streams)
      throws IOException {
    try (Database database = Database.openConnection(location, password)) {
      ProgressTable progress = new ProgressTable(database, location.schema());
      progress.revokeOwnership(jobId);
      return progress.readLastCommit();
    } catch (SQLException exception) {
      throw Database.convertFailure(location, exception);
    }
  }

  @Override
  public Optional<CommitRecord> readLastCommit() throws IOException {
    try (Database database = Database.openConnection(location, password)) {
      return new ProgressTable(database, location.schema()).readLastCommit();
    } catch (SQLException exception) {
      throw Database.convertFailure(location, exception);
    }
  }

  /** The start time tells a server from its clones, which have its system identifier. */
  @Override
  public String readOutputIdentity() throws IOException {
    try (Database database = Database.openConnection(location, password)) {
      return database
          .queryValues(
              "SELECT concat_ws(' ', extract(epoch FROM pg_postmaster_start_time()), quote_ident(current_database()), ?::text)",
              location.schema())
          .getFirst();
    } catch (SQLException exception) {
      throw Database.convertFailure(location, exception);
    }
  }

  /** The commit record and the columns are the largest responses that a session needs. */
  @Override
  public void checkReachable(List<OutputSchema<?>> streams) throws IOException {
    try (Database database = Database.openProbeConnection(location, password)) {
      var _ = new ProgressTable(database, location.schema()).readLastCommit();
      for (StreamTable table : describeTables(streams).values()) {
        var _ = table.listExistingColumns(database);
      }
      // A parameter would be in a second message, for which idle_session_timeout does not run.
      database.executeStatement("SELECT /*" + " ".repeat(ProbeSize.FULL_PACKET_BYTES) + "*/ 1");
    } catch (SQLException exception) {
      throw Database.convertFailure(location, exception);
    }
  }

  @Override
  public <T> ChunkEncoder<T> createEncoder(OutputSchema<T> stream, long checkpoint) {
    return new CompressedChunkEncoder<>(
        CompressedChunkEncoder.Content.POSTGRES_COPY,
        new CopyRowEncoder<>(stream, checkpoint)::writeRow);
  }

  @Override
  public SinkSession openSession(SessionContext context) throws IOException {
    Map<String, StreamTable> tables = describeTables(context.getStreams());
    for (int attempt = 1; ; attempt++) {
      try {
        return tryOpenSession(tables, context);
      } catch (SQLException exception) {
        boolean isTerminated = TERMINATION_STATES.contains(String.valueOf(exception.getSQLState()));
        if (!isTerminated || attempt == MAX_OPEN_ATTEMPTS)
          throw Database.convertFailure(location, exception);
      }
    }
  }

  private SinkSession tryOpenSession(Map<String, StreamTable> tables, SessionContext context)
      throws SQLException, IOException {
    Database database = Database.openConnection(location, password);
    try {
      return new PostgresSession(
          location,
          database,
          new WriterPool(() -> database.openWriterConnection(location, password)),
          tables,
          context);
    } catch (SQLException | IOException | RuntimeException exception) {
      database.close();
      throw exception;
    }
  }

  private Map<String, StreamTable> describeTables(List<OutputSchema<?>> streams) {
    Map<String, StreamTable> tables = new LinkedHashMap<>();
    for (OutputSchema<?> stream : streams) {
      CopyRowEncoder.checkColumnCount(stream);
      tables.put(
          stream.name(), new StreamTable(location.schema(), stream, location.writerCount() > 1));
    }
    return tables;
  }

  /** A replaced process may create the schema and the tables too, and can win once for each. */
  private void createMissingObjects(
      Database database, Collection<StreamTable> tables, ProgressTable progress)
      throws SQLException {
    for (int retryCount = 0; ; retryCount++) {
      try {
        createSchema(database);
        progress.createTables();
        for (StreamTable table : tables) table.prepareTable(database, progress);
        return;
      } catch (SQLException exception) {
        boolean isDuplicate =
            DUPLICATE_OBJECT_STATES.contains(String.valueOf(exception.getSQLState()));
        if (!isDuplicate || retryCount == 2 * tables.size() + 2) throw exception;
      }
    }
  }

  /** CREATE SCHEMA IF NOT EXISTS needs a privilege even if the schema exists. */
  private void createSchema(Database database) throws SQLException {
    String query = "SELECT 1 FROM pg_namespace WHERE nspname = ?";
    if (database.queryValues(query, location.schema()).isEmpty()) {
      database.executeStatement("CREATE SCHEMA " + Identifiers.quoteName(location.schema()));
    }
  }

  private void checkEncoding(Database database) throws SQLException {
    String encoding = database.queryValues("SHOW server_encoding").getFirst();
    if (encoding.equals("UTF8")) return;
    throw new JobHaltedException(
        "Output %s has the encoding %s, which cannot store all text. Choose a database with the encoding UTF8."
            .formatted(describeLocation(), encoding));
  }
}
