package dev.weir.iceberg;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.ShardWriter;
import dev.weir.connectors.chunk.DecodingLimit;
import dev.weir.connectors.chunk.TypedRowReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.Table;

/** Writes shards as files that no table refers to yet. It therefore needs no fence. */
final class IcebergWriter implements ShardWriter {
  /** Each thread buffers row groups on the heap. */
  private static final int MAX_CONCURRENCY = 4;

  private final IcebergCatalog catalog;
  private final Map<String, Table> tables = new ConcurrentHashMap<>();
  private final DecodingLimit decodingLimit = new DecodingLimit();
  private volatile TransactionHandle handle;

  /** Creates a writer whose {@link #close} closes {@code catalog}. */
  IcebergWriter(IcebergCatalog catalog, TransactionHandle handle) {
    this.catalog = catalog;
    this.handle = handle;
  }

  @Override
  public int getMaxConcurrency() {
    return DecodingLimit.limitThreadCount(MAX_CONCURRENCY);
  }

  @Override
  public boolean joinTransaction(byte[] sharedHandle) throws IOException {
    handle = TransactionHandle.decodeHandle(sharedHandle);
    tables.clear();
    return true;
  }

  @Override
  public void writeShard(Shard shard, ChunkIterator chunks) throws IOException {
    catalog.runAction(() -> writeFiles(shard, chunks));
  }

  private void writeFiles(Shard shard, ChunkIterator chunks) throws IOException {
    TransactionFiles directory =
        new TransactionFiles(
            tables.computeIfAbsent(shard.stream(), catalog::loadTable), handle.directory());
    List<String> finishedFiles = new ArrayList<>();
    ShardFiles files = null;
    try {
      for (byte[] chunk = chunks.readChunk(); chunk != null; chunk = chunks.readChunk()) {
        try (var _ = decodingLimit.reserveChunk(chunk)) {
          TypedRowReader rows = new TypedRowReader(chunk);
          if (files == null || !rows.getSchema().equals(files.getSchema())) {
            if (files != null) files.finishFiles();
            files =
                new ShardFiles(catalog, directory, handle, shard, rows.getSchema(), finishedFiles);
          }
          files.writeRows(rows);
        }
      }
      if (files != null) files.finishFiles();
    } catch (Throwable failure) {
      try (ShardFiles _ = files) {
        throw failure;
      }
    }
    directory.writeFileList(shard.index(), finishedFiles);
  }

  @Override
  public void close() {
    catalog.close();
  }
}
