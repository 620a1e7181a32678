package dev.weir.benchmarks.state;

import dev.weir.state.KeyedStore;
import dev.weir.state.StateBackend;
import dev.weir.state.StoreSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * RocksDB as a {@link StateBackend}, for comparison only: it takes incremental snapshots but cannot
 * restore. Half of the budget is memtables and half is block cache, with Bloom filters, partitioned
 * indexes, LZ4 and no write-ahead log.
 */
final class RocksDbBackend implements StateBackend {
  static {
    RocksDB.loadLibrary();
  }

  private final Path directory;
  private final Options options;

  RocksDbBackend(Path directory, long memoryBudgetBytes, int storeCount) {
    this.directory = directory;
    BlockBasedTableConfig tableConfig =
        new BlockBasedTableConfig()
            .setBlockCache(new LRUCache(memoryBudgetBytes / 2, 2))
            .setFilterPolicy(new BloomFilter(10))
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setPartitionFilters(true)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinL0FilterAndIndexBlocksInCache(true);
    options =
        new Options()
            .setCreateIfMissing(true)
            .setTableFormatConfig(tableConfig)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setWriteBufferSize(Math.min(64 << 20, memoryBudgetBytes / 4 / storeCount))
            .setMaxWriteBufferNumber(2)
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setMemtableWholeKeyFiltering(true)
            .setMaxBackgroundJobs(4);
  }

  @Override
  public KeyedStore openStore(StoreSpec spec) throws IOException {
    if (!spec.restoredHandles().isEmpty()) {
      throw new IOException("The RocksDB benchmark backend cannot restore " + spec.taskName());
    }
    Path storeDirectory = Files.createDirectories(directory.resolve(spec.taskName()));
    try {
      RocksDB database = RocksDB.open(options, storeDirectory.resolve("db").toString());
      return new RocksDbStore(database, storeDirectory, spec);
    } catch (RocksDBException e) {
      throw new IOException(e);
    }
  }

  @Override
  public void deleteLocalFiles(String jobId) {
    // The benchmark deletes its whole directory.
  }

  @Override
  public void close() {
    options.close();
  }
}
