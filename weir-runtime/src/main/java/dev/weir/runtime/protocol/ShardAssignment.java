package dev.weir.runtime.protocol;

import dev.weir.api.sink.Shard;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Assigns each shard of a shared transaction to the worker that writes it. Immutable.
 *
 * <p>Shards and tasks divide the key hashes in the same way, so a shard goes to a worker whose
 * tasks stage most of its rows, unless that worker already has its equal share of the stream's
 * shards.
 */
public final class ShardAssignment {
  private final Map<String, int[]> writersByStream = new HashMap<>();

  public ShardAssignment(Placement placement, Map<String, Integer> shardCounts) {
    shardCounts.forEach(
        (stream, shardCount) -> writersByStream.put(stream, assignShards(placement, shardCount)));
  }

  /** Returns an index into the placement's workers. */
  public int getWriter(Shard shard) {
    return Objects.requireNonNull(writersByStream.get(shard.stream()))[shard.index()];
  }

  private static int[] assignShards(Placement placement, int shardCount) {
    int[] assignedCounts = new int[placement.workers().size()];
    int maxCount = Math.ceilDiv(shardCount, assignedCounts.length);
    int[] writers = new int[shardCount];
    for (int shard = 0; shard < shardCount; shard++) {
      writers[shard] =
          measureOverlaps(placement, shard, shardCount).entrySet().stream()
              .filter(overlap -> assignedCounts[overlap.getKey()] < maxCount)
              .max(Map.Entry.<Integer, Long>comparingByValue().thenComparing(Map.Entry::getKey))
              .map(Map.Entry::getKey)
              .orElse(-1);
      if (writers[shard] >= 0) assignedCounts[writers[shard]]++;
    }
    int nextWorker = 0;
    for (int shard = 0; shard < shardCount; shard++) {
      if (writers[shard] >= 0) continue;
      while (assignedCounts[nextWorker] == maxCount) nextWorker++;
      writers[shard] = nextWorker;
      assignedCounts[nextWorker]++;
    }
    return writers;
  }

  /**
   * Returns how much of a shard's hash range each worker's tasks own. In its unit, a task's range
   * has the length {@code shardCount}.
   */
  private static Map<Integer, Long> measureOverlaps(
      Placement placement, int shard, int shardCount) {
    long start = (long) shard * placement.getParallelism();
    long end = start + placement.getParallelism();
    Map<Integer, Long> overlapsByWorker = new HashMap<>();
    for (long task = start / shardCount; task * shardCount < end; task++) {
      overlapsByWorker.merge(
          placement.taskOwners().get((int) task),
          Math.min(end, (task + 1) * shardCount) - Math.max(start, task * shardCount),
          Long::sum);
    }
    return overlapsByWorker;
  }
}
