package dev.weir.runtime.protocol;

import dev.weir.state.KeyGroupRange;
import dev.weir.state.KeyGroups;
import java.util.List;

/**
 * Key groups of one job whose state a worker has cached, because its latest attempt ran their task.
 *
 * @param firstEpoch the epoch since which the worker has had them. If two workers have cached a
 *     range, the one with the lower value had it first, and the other replaced it for a while.
 */
public record CachedRange(KeyGroupRange keyGroups, long firstEpoch) {
  /** Returns the ranges of the worker at {@code workerIndex} once {@code epoch} is deployed. */
  public static List<CachedRange> updateRanges(
      List<CachedRange> previous, Placement placement, int workerIndex, long epoch) {
    return placement.listTasks(workerIndex).stream()
        .map(task -> KeyGroups.getRange(task, placement.getParallelism()))
        .map(
            range ->
                new CachedRange(
                    range,
                    previous.stream()
                        .filter(cached -> cached.keyGroups().overlapsRange(range))
                        .mapToLong(CachedRange::firstEpoch)
                        .min()
                        .orElse(epoch)))
        .toList();
  }
}
