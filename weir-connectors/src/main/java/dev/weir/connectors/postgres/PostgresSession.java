package dev.weir.connectors.postgres;

import static dev.weir.connectors.chunk.CompressedChunkEncoder.Content.POSTGRES_COPY;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.chunk.CompressedChunkEncoder;
import dev.weir.connectors.chunk.DecodingLimit;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyIn;

/**
 * One connection that owns the progress row. It never reconnects.
 *
 * <p>Invariant: a transaction writes only to tables that it has locked and then checked, because
 * users may alter a table at any time. While this connection waits for the writers, it holds no
 * lock on a table or catalog that they need, because the server could not detect a deadlock with an
 * {@code ALTER TABLE} or a {@code VACUUM FULL}.
 */
final class PostgresSession implements SinkSession {
  /** Bounds the rows that the server sorts, or queues triggers for, in one statement. */
  private static final int BATCH_BYTES = 4 << 20;

  private final PostgresLocation location;
  private final Database database;
  private final WriterPool writers;
  private final Map<String, StreamTable> tablesByStream;
  private final ProgressTable progress;
  private final TableConstraints constraints;
  private final Optional<CommitRecord> lastCommit;
  private boolean hasRestoredRows;

  PostgresSession(
      PostgresLocation location,
      Database database,
      WriterPool writers,
      Map<String, StreamTable> tablesByStream,
      SessionContext context)
      throws SQLException, IOException {
    this.location = location;
    this.database = database;
    this.writers = writers;
    this.tablesByStream = tablesByStream;
    progress = new ProgressTable(database, location.schema());
    lastCommit = progress.claimOwnership(context);
    constraints = new TableConstraints(tablesByStream.values());
    for (StreamTable table : tablesByStream.values()) {
      var _ = table.checkDefinition(database);
    }
    constraints.checkTables(database, progress);
  }

  /** Must not precede the first transaction, before which the engine checks the last commit. */
  private void restorePublishedRows() throws SQLException, IOException {
    for (StreamTable table : tablesByStream.values()) {
      if (!table.isVersioned()) continue;
      progress.waitForWriters();
      database.beginTransaction();
      progress.lockOwnRow();
      table.getVersions().restorePublishedRows(database, progress.getPublishedCheckpoint());
      database.commitTransaction();
    }
    hasRestoredRows = true;
  }

  @Override
  public Optional<CommitRecord> getLastCommit() {
    return lastCommit;
  }

  @Override
  public SinkTransaction beginTransaction(CommitRecord commit, Map<Shard, Long> rowCounts)
      throws IOException {
    Map<StreamTable, StreamTable.Definition> definitions = new HashMap<>();
    try {
      if (!hasRestoredRows) restorePublishedRows();
      List<StreamTable> tables = listTables(rowCounts.keySet());
      boolean usesWriters = tables.stream().anyMatch(StreamTable::isVersioned);
      List<StreamTable> ownTables = tables.stream().filter(table -> !table.isVersioned()).toList();
      database.beginTransaction();
      if (!usesWriters) progress.recordCommit(commit);
      for (StreamTable table : ownTables) table.lockTable(database);
      if (usesWriters) {
        database.executeStatement("SAVEPOINT checks");
        progress.recordCommit(commit);
      }
      for (StreamTable table : ownTables) {
        definitions.put(table, table.checkDefinition(database));
        if (table.isUpsert()) table.createTemporaryTable(database);
      }
      String deferral = tables.isEmpty() ? "" : constraints.formatDeferral(database);
      // With writers, this connection writes only appends, and records the commit at its end.
      if (usesWriters) database.executeStatement("ROLLBACK TO checks; RELEASE checks");
      if (!deferral.isEmpty()) database.executeStatement(deferral);
      return new Transaction(rowCounts.keySet(), definitions, usesWriters ? commit : null);
    } catch (SQLException exception) {
      throw Database.convertFailure(location, exception);
    }
  }

  @Override
  public void close() {
    database.close();
    writers.close();
  }

  private List<StreamTable> listTables(Set<Shard> shards) {
    return shards.stream().map(this::getTable).distinct().toList();
  }

  private StreamTable getTable(Shard shard) {
    return Objects.requireNonNull(tablesByStream.get(shard.stream()), shard.stream());
  }

  private final class Transaction implements SinkTransaction {
    private final List<StreamTable> tables;
    private final Map<StreamTable, StreamTable.Definition> definitions;
    private final Set<Shard> unwrittenShards = ConcurrentHashMap.newKeySet();
    private final @Nullable CommitRecord unrecordedCommit;
    private final DecodingLimit decodingLimit = new DecodingLimit();

    Transaction(
        Set<Shard> shards,
        Map<StreamTable, StreamTable.Definition> definitions,
        @Nullable CommitRecord unrecordedCommit) {
      this.unrecordedCommit = unrecordedCommit;
      this.definitions = definitions;
      tables = listTables(shards);
      unwrittenShards.addAll(shards);
    }

    @Override
    public int getMaxConcurrency() {
      return DecodingLimit.limitThreadCount(location.writerCount());
    }

    @Override
    public void writeShard(Shard shard, ChunkIterator chunks) throws IOException {
      StreamTable table = getTable(shard);
      try {
        if (table.isVersioned()) writeVersions(table, chunks);
        else writeRows(table, chunks);
      } catch (SQLException exception) {
        throw Database.convertFailure(location, exception);
      }
      unwrittenShards.remove(shard);
    }

    private synchronized void writeRows(StreamTable table, ChunkIterator chunks)
        throws SQLException, IOException {
      for (byte[] chunk = chunks.readChunk(); chunk != null; chunk = chunks.readChunk()) {
        boolean hasMoreChunks = copyBatch(database, table, chunk, chunks);
        if (table.isUpsert())
          table.mergeUpserts(database, Objects.requireNonNull(definitions.get(table)));
        if (!hasMoreChunks) break;
      }
    }

    private void writeVersions(StreamTable table, ChunkIterator chunks)
        throws SQLException, IOException {
      Database writer = writers.takeConnection();
      try {
        for (byte[] chunk = chunks.readChunk(); chunk != null; chunk = chunks.readChunk()) {
          writer.beginTransaction();
          table.createTemporaryTable(writer);
          boolean hasMoreChunks = copyBatch(writer, table, chunk, chunks);
          table.commitVersions(writer, progress);
          if (!hasMoreChunks) break;
        }
      } catch (Throwable failure) {
        writers.discardConnection(writer);
        throw failure;
      }
      writers.returnConnection(writer);
    }

    @Override
    public void commitTransaction() throws IOException {
      if (!unwrittenShards.isEmpty()) {
        throw new IllegalStateException(
            "Cannot commit: shards " + unwrittenShards + " are not written");
      }
      try {
        if (unrecordedCommit != null) progress.recordCommit(unrecordedCommit);
        for (StreamTable table : tables) {
          if (table.isVersioned()) table.getVersions().deleteRows(database);
        }
        // The lock on a table does not exclude a new partition; only a write locks that.
        constraints.checkTables(database, progress);
        database.commitTransaction();
        progress.confirmCommit();
      } catch (SQLException exception) {
        throw Database.convertFailure(location, exception);
      }
    }

    /** Copies about {@link #BATCH_BYTES}. Returns false if {@code chunks} has ended. */
    private boolean copyBatch(
        Database database, StreamTable table, byte[] firstChunk, ChunkIterator chunks)
        throws SQLException, IOException {
      CopyIn copy = database.beginCopy(table.formatCopyStatement());
      database.writeCopyData(copy, CopyRowEncoder.COPY_HEADER);
      long byteCount = 0;
      byte[] chunk = firstChunk;
      while (chunk != null) {
        try (var _ = decodingLimit.reserveChunk(chunk)) {
          byte[] rows =
              table.convertTuples(CompressedChunkEncoder.decompressChunk(POSTGRES_COPY, chunk));
          database.writeCopyData(copy, rows);
          byteCount += rows.length;
        }
        if (byteCount >= BATCH_BYTES) break;
        chunk = chunks.readChunk();
      }
      database.writeCopyData(copy, CopyRowEncoder.COPY_TRAILER);
      database.endCopy(copy);
      return chunk != null;
    }
  }
}
