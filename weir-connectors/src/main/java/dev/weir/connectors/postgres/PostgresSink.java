package dev.weir.connectors.postgres;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.connectors.chunk.CompressedChunkEncoder;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Publishes each checkpoint in one SQL transaction, into one table for each stream. */
final class PostgresSink implements Sink {
  private final PostgresLocation location;
  private final @Nullable String password;

  PostgresSink(PostgresLocation location, @Nullable String password) {
    this.location = location;
    this.password = password;
  }

  @Override
  public String describeLocation() {
    return location.describeLocation();
  }

  /** A transaction has one connection, so each stream has one shard. */
  @Override
  public Map<String, Integer> prepareStreams(List<OutputSchema<?>> streams, int parallelism)
      throws IOException {
    Map<String, StreamTable> tables = describeTables(streams);
    try (Database database = Database.openConnection(location, password)) {
      checkEncoding(database);
      ProgressTable progress = new ProgressTable(database, location.schema());
      for (StreamTable table : tables.values()) table.checkNoForeignRows(database, progress);
      createSchema(database);
      Map<String, Integer> shardCounts = new HashMap<>();
      for (Map.Entry<String, StreamTable> entry : tables.entrySet()) {
        entry.getValue().prepareTable(database);
        shardCounts.put(entry.getKey(), 1);
      }
      progress.createTables();
      return shardCounts;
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

  @Override
  public <T> ChunkEncoder<T> createEncoder(OutputSchema<T> stream, long checkpoint) {
    return new CompressedChunkEncoder<>(
        CompressedChunkEncoder.Content.POSTGRES_COPY,
        new CopyRowEncoder<>(stream, checkpoint)::writeRow);
  }

  @Override
  public SinkSession openSession(SessionContext context) throws IOException {
    Map<String, StreamTable> tables = describeTables(context.getStreams());
    try {
      Database database = Database.openConnection(location, password);
      try {
        return new PostgresSession(location, database, tables, context);
      } catch (SQLException | IOException | RuntimeException exception) {
        database.close();
        throw exception;
      }
    } catch (SQLException exception) {
      throw Database.convertFailure(location, exception);
    }
  }

  private Map<String, StreamTable> describeTables(List<OutputSchema<?>> streams) {
    Map<String, StreamTable> tables = new LinkedHashMap<>();
    for (OutputSchema<?> stream : streams) {
      CopyRowEncoder.checkColumnCount(stream);
      tables.put(stream.name(), new StreamTable(location.schema(), stream, tables.size()));
    }
    return tables;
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
