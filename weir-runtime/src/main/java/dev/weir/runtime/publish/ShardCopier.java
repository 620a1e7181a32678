package dev.weir.runtime.publish;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.ShardWriter;
import dev.weir.runtime.checkpoint.StagedPart;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Copies staged shards to a writer, on as many threads as the writer allows. */
final class ShardCopier {
  private final ShardWriter writer;
  private final Queue<Map<Shard, ChunkIterator>> remainingGroups = new ConcurrentLinkedQueue<>();
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

  ShardCopier(ShardWriter writer, StagedOutput stagedOutput, List<StagedPart> parts) {
    this.writer = writer;
    List<List<StagedPart>> shards =
        new ArrayList<>(
            parts.stream()
                .collect(
                    Collectors.groupingBy(
                        StagedPart::shard, LinkedHashMap::new, Collectors.toList()))
                .values());
    // The largest shards start first, and the small ones are adjacent, so that they share a group.
    shards.sort(Comparator.comparingLong(shardParts -> -countBytes(shardParts)));
    Map<Shard, ChunkIterator> group = new LinkedHashMap<>();
    long groupBytes = 0;
    for (List<StagedPart> shardParts : shards) {
      groupBytes += countBytes(shardParts);
      if (remainingGroups.isEmpty() || groupBytes > writer.getMaxGroupBytes()) {
        group = new LinkedHashMap<>();
        groupBytes = countBytes(shardParts);
        remainingGroups.add(group);
      }
      group.put(shardParts.getFirst().shard(), stagedOutput.openChunks(shardParts));
    }
  }

  private static long countBytes(List<StagedPart> parts) {
    return parts.stream().mapToLong(StagedPart::length).sum();
  }

  /**
   * Copies on this thread and others. The last to finish passes the first failure, or null, to
   * {@code completionHandler}.
   */
  void copyShards(Executor executor, Consumer<@Nullable Throwable> completionHandler) {
    int threadCount = Math.clamp(remainingGroups.size(), 1, writer.getMaxConcurrency());
    AtomicInteger runningCount = new AtomicInteger(threadCount);
    Runnable action =
        () -> {
          copyRemainingShards();
          if (runningCount.decrementAndGet() == 0) completionHandler.accept(firstFailure.get());
        };
    for (int thread = 1; thread < threadCount; thread++) executor.execute(action);
    action.run();
  }

  private void copyRemainingShards() {
    for (Map<Shard, ChunkIterator> group = remainingGroups.poll();
        group != null && firstFailure.get() == null;
        group = remainingGroups.poll()) {
      try {
        writer.writeShards(group);
      } catch (
          Throwable failure) { // Even an Error must reach the leader, which would wait forever.
        firstFailure.compareAndSet(null, failure);
      }
    }
  }
}
