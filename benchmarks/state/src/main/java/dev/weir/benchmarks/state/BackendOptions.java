package dev.weir.benchmarks.state;

import dev.weir.state.StateBackend;
import dev.weir.state.StateSettings;
import dev.weir.state.TieredStateBackend;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import picocli.CommandLine.Option;

/** The options that select and size a store. */
final class BackendOptions {
  enum StoreKind {
    WEIR,
    ROCKSDB
  }

  @Option(names = "--store", description = "weir or rocksdb")
  StoreKind store = StoreKind.WEIR;

  @Option(names = "--memory-mib", description = "The memory budget.")
  long memoryMib = 2048;

  @Option(names = "--directory", description = "The parent of the temporary directory.")
  Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  Path createDirectory() throws IOException {
    return Files.createTempDirectory(parentDirectory, "weir-state-benchmark");
  }

  StateBackend createBackend(Path directory, int storeCount, Executor executor) {
    return switch (store) {
      case WEIR ->
          new TieredStateBackend(
              new StateSettings(directory, memoryMib << 20, Long.MAX_VALUE), executor);
      case ROCKSDB -> new RocksDbBackend(directory, memoryMib << 20, storeCount);
    };
  }
}
