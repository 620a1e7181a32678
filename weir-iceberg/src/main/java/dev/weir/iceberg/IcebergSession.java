package dev.weir.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.FencedException;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.chunk.TypedRowWriter;
import dev.weir.connectors.json.CommitRecordJson;
import dev.weir.iceberg.CommitState.Publication;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.iceberg.Table;

/**
 * One publisher's transactions, and the maintenance between them.
 *
 * <p>Invariant: no file is deleted before the first commit. Until the engine has compared the last
 * commit with the job's state, the catalog may be an outdated copy.
 */
final class IcebergSession implements SinkSession {
  private static final int COMMITS_PER_MAINTENANCE = 10;

  private final IcebergCatalog catalog;
  private final List<OutputSchema<?>> streams;
  private final List<String> tableNames = new ArrayList<>(List.of(CommitTable.NAME));
  private final Map<String, List<String>> upsertKeys = new HashMap<>();
  private final CommitProtocol protocol;
  private final TableMaintenance maintenance;
  private final Optional<CommitRecord> lastCommit;
  private boolean hasOpenTransaction;
  private long commitCount;
  private List<String> deletedDirectories = List.of();

  /** Creates a session whose {@link #close} closes {@code catalog}. */
  IcebergSession(IcebergCatalog catalog, SessionContext context) throws IOException {
    this.catalog = catalog;
    streams = context.getStreams();
    for (OutputSchema<?> stream : streams) {
      tableNames.add(stream.name());
      upsertKeys.put(stream.name(), TableDefinitions.listUpsertKey(stream));
    }
    protocol = new CommitProtocol(catalog, (state, session) -> claimState(state, session, context));
    lastCommit = protocol.getState().findLastCommit();
    protocol.runFenced(this::loadCheckedTables);
    maintenance = new TableMaintenance(catalog);
  }

  private CommitState claimState(CommitState state, String session, SessionContext context)
      throws IOException {
    context.checkEpoch();
    boolean isSameJob = state.jobId().equals(context.getJobId());
    if (!isSameJob && (state.last() != null || state.pending() != null)) {
      throw new JobHaltedException(
          "The output %s belongs to another job (id %s, expected %s). Use a new output, or the state of that job."
              .formatted(
                  catalog.getLocation().describeLocation(), state.jobId(), context.getJobId()));
    }
    if (isSameJob && state.epoch() > context.getEpoch())
      throw new FencedException(
          "Epoch %d was replaced by epoch %d".formatted(context.getEpoch(), state.epoch()));
    return state.withSession(context.getJobId(), context.getEpoch(), session);
  }

  private List<Table> loadCheckedTables() {
    List<Table> tables = new ArrayList<>();
    for (OutputSchema<?> stream : streams) {
      Table table = catalog.loadTable(stream.name());
      protocol.checkTable(stream.name(), table);
      new TableDefinitions(catalog).checkLayout(stream, table);
      tables.add(table);
    }
    return tables;
  }

  @Override
  public Optional<CommitRecord> getLastCommit() {
    return lastCommit;
  }

  @Override
  public SinkTransaction beginTransaction(CommitRecord commit, Map<Shard, Long> rowCounts)
      throws IOException {
    // Both transactions would write to one directory.
    if (hasOpenTransaction)
      throw new IOException("The session's previous transaction was not committed");
    hasOpenTransaction = true;
    catalog.runAction(
        () ->
            protocol.runFenced(
                () -> {
                  protocol.checkNoLoss(commit);
                  for (Table table : loadCheckedTables()) TableCommits.markCurrentSnapshot(table);
                }));
    Map<String, List<Integer>> shards = new TreeMap<>(Map.of(CommitTable.NAME, List.of(0)));
    for (Shard shard : rowCounts.keySet())
      shards.computeIfAbsent(shard.stream(), _ -> new ArrayList<>()).add(shard.index());
    return new Transaction(
        new Publication(
            commit.checkpoint(),
            new String(CommitRecordJson.encodeCommit(commit), UTF_8),
            protocol.getState().formatNextDirectory(),
            shards));
  }

  @Override
  public void close() {
    catalog.close();
  }

  private final class Transaction implements SinkTransaction {
    private final Publication publication;
    private final byte[] sharedHandle;
    private final IcebergWriter writer;

    Transaction(Publication publication) throws IOException {
      this.publication = publication;
      TransactionHandle handle =
          new TransactionHandle(publication.checkpoint(), publication.directory(), upsertKeys);
      sharedHandle = handle.encodeHandle();
      writer = new IcebergWriter(catalog, handle);
    }

    @Override
    public Optional<byte[]> getSharedHandle() {
      return Optional.of(sharedHandle);
    }

    @Override
    public int getMaxConcurrency() {
      return writer.getMaxConcurrency();
    }

    @Override
    public void writeShard(Shard shard, ChunkIterator chunks) throws IOException {
      writer.writeShard(shard, chunks);
    }

    @Override
    public void commitTransaction() throws IOException {
      ChunkEncoder<String> encoder =
          TypedRowWriter.createEncoder(CommitTable.STREAM, publication.checkpoint());
      encoder.appendRow(publication.commitRecord());
      writer.writeShard(
          new Shard(CommitTable.NAME, 0), new ArrayDeque<>(List.of(encoder.finishChunk()))::poll);
      CommitState previous = protocol.getState();
      catalog.runAction(() -> protocol.commitPublication(publication));
      hasOpenTransaction = false;
      maintenance.deleteFileLists(publication);
      if (commitCount == 0 && previous.last() != null) maintenance.deleteFileLists(previous.last());
      boolean isMaintenanceDue = commitCount++ % COMMITS_PER_MAINTENANCE == 0;
      List<String> directories = previous.listDeletableDirectories();
      if (isMaintenanceDue || !directories.equals(deletedDirectories))
        maintenance.deleteAbandonedFiles(tableNames, directories);
      deletedDirectories = directories;
      if (isMaintenanceDue) maintenance.expireSnapshots(tableNames);
    }
  }
}
