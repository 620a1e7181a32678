package dev.weir.iceberg;

import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.ShardWriter;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.connectors.parquet.ParquetValues;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Publishes each stream to an Iceberg table of its name. {@link CommitProtocol} has the steps. */
final class IcebergSink implements Sink {
  private final IcebergLocation location;

  IcebergSink(IcebergLocation location) {
    this.location = location;
  }

  @Override
  public boolean supportsNullsAndDeletes() {
    return true;
  }

  @Override
  public String describeLocation() {
    return location.describeLocation();
  }

  @Override
  public Duration getCommitInterval() {
    return location.commitInterval();
  }

  @Override
  public boolean hasSharedTransactions() {
    return true;
  }

  @Override
  public Map<String, Integer> prepareStreams(List<OutputSchema<?>> streams, int parallelism)
      throws IOException {
    TableDefinitions.checkStreams(location, streams);
    Map<String, Integer> shardCounts = new HashMap<>();
    try (IcebergCatalog catalog = new IcebergCatalog(location)) {
      catalog.runAction(
          () -> {
            CommitState state = readState(catalog);
            TableDefinitions definitions = new TableDefinitions(catalog);
            for (OutputSchema<?> stream : streams) {
              // A new table must not hide the loss of one that had rows.
              if (state.findTableCheckpoint(stream.name()) > 0) catalog.loadTable(stream.name());
              definitions.prepareTable(stream);
              shardCounts.put(stream.name(), Math.min(parallelism, location.maxShardCount()));
            }
            definitions.prepareTable(CommitTable.STREAM);
          });
    }
    return shardCounts;
  }

  @Override
  public Optional<CommitRecord> readLastCommit() throws IOException {
    try (IcebergCatalog catalog = new IcebergCatalog(location)) {
      return catalog.runOperation(() -> readState(catalog).findLastCommit());
    }
  }

  /** The tables of a JDBC catalog's namespace have one directory in the warehouse. */
  @Override
  public String readOutputIdentity() {
    return IcebergLocation.isJdbcCatalog(location.catalog())
        ? String.join(" ", location.catalogName(), location.namespace(), location.warehouse())
        : describeLocation();
  }

  @Override
  public Optional<CommitRecord> readFinalCommit(String jobId, List<OutputSchema<?>> streams)
      throws IOException {
    try (IcebergCatalog catalog = new IcebergCatalog(location)) {
      return catalog.runOperation(
          () -> {
            CommitState state = readState(catalog);
            if (!state.jobId().equals(jobId)) return state.findLastCommit();
            CommitProtocol protocol =
                new CommitProtocol(
                    catalog,
                    (stored, session) ->
                        stored.withSession(stored.jobId(), stored.epoch(), session));
            protocol.runFenced(() -> protocol.checkNoLoss(null));
            return protocol.getState().findLastCommit();
          });
    }
  }

  /** A REST catalog answers without a request from this process to the warehouse. */
  @Override
  public void checkReachable(List<OutputSchema<?>> streams) throws IOException {
    try (IcebergCatalog catalog = new IcebergCatalog(location)) {
      catalog.runOperation(
          () ->
              catalog
                  .findTable(CommitTable.NAME)
                  .filter(table -> table.currentSnapshot() != null)
                  .map(table -> table.currentSnapshot().allManifests(table.io())));
    }
  }

  @Override
  public <T> ChunkEncoder<T> createEncoder(OutputSchema<T> stream, long checkpoint) {
    return ParquetValues.createEncoder(
        stream, checkpoint, location.timeColumns().get(stream.name()));
  }

  @Override
  public SinkSession openSession(SessionContext context) throws IOException {
    IcebergCatalog catalog = new IcebergCatalog(location);
    try {
      return catalog.runOperation(() -> new IcebergSession(catalog, context));
    } catch (IOException | RuntimeException failure) {
      catalog.close();
      throw failure;
    }
  }

  @Override
  public void warmUpWriter() throws IOException {
    checkReachable(List.of());
  }

  @Override
  public ShardWriter openWriter(byte[] sharedHandle) throws IOException {
    TransactionHandle handle = TransactionHandle.decodeHandle(sharedHandle);
    return new IcebergWriter(new IcebergCatalog(location), handle);
  }

  private static CommitState readState(IcebergCatalog catalog) {
    return catalog
        .findTable(CommitTable.NAME)
        .map(CommitTable::readState)
        .orElse(CommitState.INITIAL);
  }
}
