package dev.weir.tools;

import dev.weir.api.ConfigurationException;
import picocli.CommandLine.Option;

/** The options that divide a command's work over threads and machines. */
final class ParallelismOptions {
  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Default: one for each core, at most 8.")
  int threadCount = Math.min(8, Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--shard",
      paramLabel = "I",
      description = "This process's index among --shards, from 0.")
  int shardIndex;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "The number of processes that share the partitions.")
  int shardCount = 1;

  void checkOptions() {
    if (threadCount < 1 || shardIndex < 0 || shardIndex >= shardCount) {
      throw new ConfigurationException(
          "Expected --threads=%d >= 1 and 0 <= --shard=%d < --shards=%d"
              .formatted(threadCount, shardIndex, shardCount));
    }
  }
}
