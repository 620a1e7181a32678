package dev.weir.runtime.publish;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.ShardWriter;
import dev.weir.runtime.checkpoint.StagedPart;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Copies staged shards to a writer, on as many threads as the writer allows. */
final class ShardCopier {
  private static final int MAX_LOADING_THREAD_COUNT = 16;

  @FunctionalInterface
  private interface ItemAction<T> {
    void processItem(T item) throws IOException;
  }

  private final ShardWriter writer;
  private final List<Map<Shard, ChunkIterator>> groups;
  private final List<StagedPart> smallStoredParts;
  private final int maxWritingThreadCount;
  private final StagedOutput stagedOutput;
  private final Executor executor;
  private final Map<StagedPart, ByteBuffer> loadedParts = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

  /** {@code converter} turns a shard's staged chunks into those of the sink. */
  ShardCopier(
      ShardWriter writer,
      StagedOutput stagedOutput,
      List<StagedPart> parts,
      BiFunction<Shard, ChunkIterator, ChunkIterator> converter,
      Executor executor) {
    this.writer = writer;
    this.stagedOutput = stagedOutput;
    this.executor = executor;
    groups = groupShards(parts);
    groups.forEach(group -> group.replaceAll(converter));
    smallStoredParts = listSmallStoredParts(parts);
    maxWritingThreadCount = Math.max(1, writer.getMaxConcurrency());
  }

  /**
   * Copies on this thread and others. The last to finish passes the first failure, or null, to
   * {@code completionHandler}.
   */
  void copyShards(Consumer<@Nullable Throwable> completionHandler) {
    processItems(
        smallStoredParts,
        MAX_LOADING_THREAD_COUNT,
        part -> loadedParts.put(part, stagedOutput.loadPart(part)),
        () ->
            processItems(
                groups,
                maxWritingThreadCount,
                writer::writeShards,
                () -> completionHandler.accept(firstFailure.get())));
  }

  /**
   * Returns the smallest parts without a copy, up to the size of one object. After a recovery, a
   * shard may have one from each worker, and reading them in turn would take a request's time each.
   */
  private List<StagedPart> listSmallStoredParts(List<StagedPart> parts) {
    List<StagedPart> storedParts = new ArrayList<>();
    long remainingBytes = stagedOutput.getObjectBytes();
    for (StagedPart part :
        parts.stream().sorted(Comparator.comparingInt(StagedPart::length)).toList()) {
      if (stagedOutput.findCopy(part).isPresent()) continue;
      remainingBytes -= part.length();
      if (remainingBytes >= 0) storedParts.add(part);
    }
    return storedParts;
  }

  /** The largest shards start first, and the small ones are adjacent, so that they share groups. */
  private List<Map<Shard, ChunkIterator>> groupShards(List<StagedPart> parts) {
    List<List<StagedPart>> shards =
        new ArrayList<>(
            parts.stream()
                .collect(
                    Collectors.groupingBy(
                        StagedPart::shard, LinkedHashMap::new, Collectors.toList()))
                .values());
    shards.sort(Comparator.comparingLong(shardParts -> -countBytes(shardParts)));
    List<Map<Shard, ChunkIterator>> shardGroups = new ArrayList<>();
    long groupBytes = 0;
    for (List<StagedPart> shardParts : shards) {
      groupBytes += countBytes(shardParts);
      if (shardGroups.isEmpty() || groupBytes > writer.getMaxGroupBytes()) {
        shardGroups.add(new LinkedHashMap<>());
        groupBytes = countBytes(shardParts);
      }
      shardGroups
          .getLast()
          .put(shardParts.getFirst().shard(), stagedOutput.openChunks(shardParts, loadedParts));
    }
    return shardGroups;
  }

  private static long countBytes(List<StagedPart> shardParts) {
    return shardParts.stream().mapToLong(StagedPart::length).sum();
  }

  /** Stops at the first failure. The last thread to finish runs {@code continuation}. */
  private <T> void processItems(
      Collection<T> items, int maxThreadCount, ItemAction<T> action, Runnable continuation) {
    Queue<T> remainingItems = new ConcurrentLinkedQueue<>(items);
    int threadCount = Math.clamp(items.size(), 1, maxThreadCount);
    AtomicInteger runningCount = new AtomicInteger(threadCount);
    Runnable loop =
        () -> {
          for (T item = remainingItems.poll();
              item != null && firstFailure.get() == null;
              item = remainingItems.poll()) {
            try {
              action.processItem(item);
            } catch (Throwable failure) { // Even an Error must reach the leader, which waits.
              firstFailure.compareAndSet(null, failure);
            }
          }
          if (runningCount.decrementAndGet() == 0) continuation.run();
        };
    for (int thread = 1; thread < threadCount; thread++) executor.execute(loop);
    loop.run();
  }
}
