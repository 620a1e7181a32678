package dev.weir.connectors.postgres;

import static dev.weir.connectors.chunk.CompressedChunkEncoder.Content.POSTGRES_COPY;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.chunk.CompressedChunkEncoder;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.postgresql.copy.CopyIn;

/**
 * One connection that owns the progress row. It never reconnects.
 *
 * <p>Invariant: a transaction writes only to tables that it has locked and then checked, because
 * users may alter a table at any time.
 */
final class PostgresSession implements SinkSession {
  /** Bounds the rows that the server sorts, or queues triggers for, in one statement. */
  private static final int BATCH_BYTES = 4 << 20;

  private final PostgresLocation location;
  private final Database database;
  private final Map<String, StreamTable> tablesByStream;
  private final ProgressTable progress;
  private final Optional<CommitRecord> lastCommit;

  PostgresSession(
      PostgresLocation location,
      Database database,
      Map<String, StreamTable> tablesByStream,
      SessionContext context)
      throws SQLException, IOException {
    this.location = location;
    this.database = database;
    this.tablesByStream = tablesByStream;
    progress = new ProgressTable(database, location.schema());
    lastCommit = progress.claimOwnership(context);
    for (StreamTable table : tablesByStream.values()) {
      table.checkDefinition(database);
      if (table.isUpsert()) table.createTemporaryTable(database);
    }
    checkLogged();
    // A batch then stays in memory while it is copied and sorted.
    database.executeStatement("SET work_mem = '64MB'");
  }

  @Override
  public Optional<CommitRecord> getLastCommit() {
    return lastCommit;
  }

  @Override
  public SinkTransaction beginTransaction(CommitRecord commit, Map<Shard, Long> rowCounts)
      throws IOException {
    try {
      database.beginTransaction();
      progress.recordCommit(commit);
      for (Shard shard : rowCounts.keySet()) {
        StreamTable table = getTable(shard);
        table.lockTable(database);
        table.checkDefinition(database);
      }
    } catch (SQLException exception) {
      throw Database.convertFailure(location, exception);
    }
    return new Transaction(rowCounts.keySet());
  }

  @Override
  public void close() {
    database.close();
  }

  private StreamTable getTable(Shard shard) {
    return Objects.requireNonNull(tablesByStream.get(shard.stream()), shard.stream());
  }

  private void checkLogged() throws SQLException {
    StreamTable.checkLogged(database, tablesByStream.values(), progress);
  }

  private final class Transaction implements SinkTransaction {
    private final Set<Shard> unwrittenShards;

    Transaction(Set<Shard> shards) {
      unwrittenShards = new HashSet<>(shards);
    }

    @Override
    public void writeShard(Shard shard, ChunkIterator chunks) throws IOException {
      StreamTable table = getTable(shard);
      try {
        for (byte[] chunk = chunks.readChunk(); chunk != null; chunk = chunks.readChunk()) {
          boolean hasMoreChunks = copyBatch(table, chunk, chunks);
          if (table.isUpsert()) table.mergeUpserts(database);
          if (!hasMoreChunks) break;
        }
      } catch (SQLException exception) {
        throw Database.convertFailure(location, exception);
      }
      unwrittenShards.remove(shard);
    }

    @Override
    public void commitTransaction() throws IOException {
      if (!unwrittenShards.isEmpty()) {
        throw new IllegalStateException(
            "Cannot commit: shards " + unwrittenShards + " are not written");
      }
      try {
        // The lock on a table does not exclude a new partition; only a write locks that.
        checkLogged();
        database.commitTransaction();
        progress.confirmCommit();
      } catch (SQLException exception) {
        throw Database.convertFailure(location, exception);
      }
    }

    /** Copies about {@link #BATCH_BYTES}. Returns false if {@code chunks} has ended. */
    private boolean copyBatch(StreamTable table, byte[] firstChunk, ChunkIterator chunks)
        throws SQLException, IOException {
      CopyIn copy = database.beginCopy(table.formatCopyStatement());
      database.writeCopyData(copy, CopyRowEncoder.COPY_HEADER);
      long byteCount = 0;
      byte[] chunk = firstChunk;
      while (chunk != null) {
        byte[] rows =
            table.convertTuples(CompressedChunkEncoder.decompressChunk(POSTGRES_COPY, chunk));
        database.writeCopyData(copy, rows);
        byteCount += rows.length;
        if (byteCount >= BATCH_BYTES) break;
        chunk = chunks.readChunk();
      }
      database.writeCopyData(copy, CopyRowEncoder.COPY_TRAILER);
      database.endCopy(copy);
      return chunk != null;
    }
  }
}
