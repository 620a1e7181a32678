package dev.weir.iceberg;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.ShardWriter;
import dev.weir.connectors.chunk.TypedRowReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.Table;
import org.jspecify.annotations.Nullable;

/** Writes shards as files that no table refers to yet. It therefore needs no fence. */
final class IcebergWriter implements ShardWriter {
  /** Each thread buffers row groups on the heap. */
  private static final int MAX_CONCURRENCY = 4;

  private final IcebergCatalog catalog;
  private final Map<String, Table> tables = new ConcurrentHashMap<>();
  private volatile TransactionHandle handle;

  /** Creates a writer whose {@link #close} closes {@code catalog}. */
  IcebergWriter(IcebergCatalog catalog, TransactionHandle handle) {
    this.catalog = catalog;
    this.handle = handle;
  }

  @Override
  public int getMaxConcurrency() {
    return MAX_CONCURRENCY;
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
    List<ContentFile<?>> finishedFiles = new ArrayList<>();
    TypedRowReader rows = readChunk(chunks);
    while (rows != null) {
      try (ShardFiles files =
          new ShardFiles(catalog, directory, handle, shard, rows.getSchema(), finishedFiles)) {
        for (; rows != null && rows.getSchema().equals(files.getSchema()); rows = readChunk(chunks))
          files.writeRows(rows);
        files.finishFiles();
      }
    }
    directory.writeFileList(shard.index(), finishedFiles);
  }

  private static @Nullable TypedRowReader readChunk(ChunkIterator chunks) throws IOException {
    byte[] chunk = chunks.readChunk();
    return chunk == null ? null : new TypedRowReader(chunk);
  }

  @Override
  public void close() {
    catalog.close();
  }
}
