package dev.weir.runtime.publish;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.ShardWriter;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.protocol.Command;
import java.io.IOException;
import java.util.ArrayDeque;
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
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Copies staged shards to a writer, on as many threads as the writer allows. */
final class ShardCopier {
  /** The rows of one shard of the sink. Each list of {@code uncombinedParts} has its own keys. */
  private record ShardInput(
      Shard shard, List<StagedPart> parts, List<List<StagedPart>> uncombinedParts) {
    long countBytes() {
      return StagedPart.countBytes(parts)
          + uncombinedParts.stream().mapToLong(StagedPart::countBytes).sum();
    }
  }

  private final ShardWriter writer;
  private final RowConverter combiner;
  private final BiFunction<Shard, ChunkIterator, ChunkIterator> converter;
  private final Queue<List<ShardInput>> remainingGroups;
  private final int threadCount;
  private final PartReader reader;
  private final Executor executor;
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

  /** {@code converter} turns a shard's staged chunks into those of the sink. */
  ShardCopier(
      ShardWriter writer,
      StagedOutput stagedOutput,
      Command.WriteShards command,
      RowConverter combiner,
      BiFunction<Shard, ChunkIterator, ChunkIterator> converter,
      Scheduler scheduler) {
    this.writer = writer;
    this.combiner = combiner;
    this.converter = converter;
    executor = scheduler.getBlockingExecutor();
    List<ShardInput> shards = listShards(command);
    remainingGroups = new ConcurrentLinkedQueue<>(groupShards(shards));
    // The heap has room for the table of one combination.
    threadCount =
        command.uncombinedParts().isEmpty()
            ? Math.max(1, Math.min(remainingGroups.size(), writer.getMaxConcurrency()))
            : 1;
    reader =
        stagedOutput.openReader(
            shards.stream().flatMap(shard -> shard.parts().stream()).toList(),
            threadCount,
            scheduler);
  }

  /** The largest shards start first, and the small ones are adjacent, so that they share groups. */
  private static List<ShardInput> listShards(Command.WriteShards command) {
    Map<Shard, ShardInput> inputs = new LinkedHashMap<>();
    Function<Shard, ShardInput> factory =
        shard -> new ShardInput(shard, new ArrayList<>(), new ArrayList<>());
    for (StagedPart part : command.parts())
      inputs.computeIfAbsent(part.shard(), factory).parts().add(part);
    for (List<StagedPart> parts : command.uncombinedParts())
      inputs.computeIfAbsent(parts.getFirst().shard(), factory).uncombinedParts().add(parts);
    return inputs.values().stream()
        .sorted(Comparator.comparingLong(ShardInput::countBytes).reversed())
        .toList();
  }

  private List<List<ShardInput>> groupShards(List<ShardInput> shards) {
    List<List<ShardInput>> groups = new ArrayList<>();
    long groupBytes = 0;
    for (ShardInput shard : shards) {
      groupBytes += shard.countBytes();
      if (groups.isEmpty() || groupBytes > writer.getMaxGroupBytes()) {
        groups.add(new ArrayList<>());
        groupBytes = shard.countBytes();
      }
      groups.getLast().add(shard);
    }
    return groups;
  }

  /**
   * Copies on this thread and others, until the first failure. The last thread to finish passes
   * that failure, or null, to {@code completionHandler}.
   */
  void copyShards(Consumer<@Nullable Throwable> completionHandler) {
    AtomicInteger runningCount = new AtomicInteger(threadCount);
    Runnable loop =
        () -> {
          for (List<ShardInput> group = remainingGroups.poll();
              group != null && firstFailure.get() == null;
              group = remainingGroups.poll()) {
            try {
              writeGroup(group);
            } catch (Throwable failure) { // Even an Error must reach the leader, which waits.
              firstFailure.compareAndSet(null, failure);
            }
          }
          if (runningCount.decrementAndGet() == 0) completionHandler.accept(firstFailure.get());
        };
    for (int thread = 1; thread < threadCount; thread++) executor.execute(loop);
    loop.run();
  }

  private void writeGroup(List<ShardInput> group) throws IOException {
    Map<Shard, ChunkIterator> chunksByShard = new LinkedHashMap<>();
    for (ShardInput input : group)
      chunksByShard.put(input.shard(), converter.apply(input.shard(), openChunks(input)));
    writer.writeShards(chunksByShard);
  }

  private ChunkIterator openChunks(ShardInput input) {
    Queue<ChunkIterator> sources = new ArrayDeque<>();
    sources.add(reader.openChunks(input.parts()));
    input.uncombinedParts().forEach(parts -> sources.add(combiner.readLastRows(parts)));
    return () -> {
      for (; !sources.isEmpty(); sources.remove()) {
        byte[] chunk = sources.element().readChunk();
        if (chunk != null) return chunk;
      }
      return null;
    };
  }
}
