package dev.weir.runtime.publish;

import dev.weir.api.sink.ShardWriter;
import dev.weir.runtime.checkpoint.StagedPart;
import java.util.LinkedHashMap;
import java.util.List;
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
  private final StagedOutput stagedOutput;
  private final Queue<List<StagedPart>> remainingShards;
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

  ShardCopier(ShardWriter writer, StagedOutput stagedOutput, List<StagedPart> parts) {
    this.writer = writer;
    this.stagedOutput = stagedOutput;
    remainingShards =
        new ConcurrentLinkedQueue<>(
            parts.stream()
                .collect(
                    Collectors.groupingBy(
                        StagedPart::shard, LinkedHashMap::new, Collectors.toList()))
                .values());
  }

  /**
   * Copies on this thread and others. The last to finish passes the first failure, or null, to
   * {@code completionHandler}.
   */
  void copyShards(Executor executor, Consumer<@Nullable Throwable> completionHandler) {
    int threadCount = Math.clamp(remainingShards.size(), 1, writer.getMaxConcurrency());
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
    for (List<StagedPart> parts = remainingShards.poll();
        parts != null && firstFailure.get() == null;
        parts = remainingShards.poll()) {
      try {
        writer.writeShard(parts.getFirst().shard(), stagedOutput.openChunks(parts));
      } catch (
          Throwable failure) { // Even an Error must reach the leader, which would wait forever.
        firstFailure.compareAndSet(null, failure);
      }
    }
  }
}
