package dev.weir.runtime.protocol;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where the tasks of an attempt run. Worker 0 is the primary, which commits output and watches for
 * new partitions.
 *
 * @param taskOwners for each task index, an index into {@code workers}
 */
public record Placement(List<WorkerAddress> workers, List<Integer> taskOwners) {
  public int getParallelism() {
    return taskOwners.size();
  }

  public List<Integer> listTasks(int workerIndex) {
    return IntStream.range(0, taskOwners.size())
        .filter(task -> taskOwners.get(task) == workerIndex)
        .boxed()
        .toList();
  }

  /** Returns the same placement, with the worker at {@code workerIndex} as the primary. */
  public Placement withPrimary(int workerIndex) {
    List<WorkerAddress> swapped = new ArrayList<>(workers);
    Collections.swap(swapped, 0, workerIndex);
    return new Placement(
        List.copyOf(swapped),
        taskOwners.stream()
            .map(owner -> owner == 0 ? workerIndex : owner == workerIndex ? 0 : owner)
            .toList());
  }

  /**
   * Returns the task that stands for item {@code index} of {@code count} partitions or shards,
   * which are spread evenly.
   */
  public int findTask(int index, int count) {
    return (int) ((long) index * getParallelism() / count);
  }
}
