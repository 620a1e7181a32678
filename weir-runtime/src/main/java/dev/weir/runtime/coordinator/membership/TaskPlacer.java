package dev.weir.runtime.coordinator.membership;

import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.protocol.WorkerAddress;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Spreads a job's tasks evenly over workers. A task stays where it was if it can, because its state
 * is cached there.
 */
public final class TaskPlacer {

  private TaskPlacer() {}

  /**
   * Places tasks on {@code workers}, which are in order of preference. Workers that get no task are
   * left out. So are new workers that would not lower the highest task count, because their
   * connections and cold code slow a recovery down (journal/scale.md).
   *
   * @param previousTasks by worker name; each with the tasks to keep first; the lists may overlap,
   *     or be those of another parallelism
   */
  public static Placement placeTasks(
      int parallelism, List<WorkerAddress> workers, Map<String, List<Integer>> previousTasks) {
    Function<WorkerAddress, List<Integer>> findPreviousTasks =
        worker -> previousTasks.getOrDefault(worker.name(), List.of());
    int previousCount =
        (int) workers.stream().filter(worker -> !findPreviousTasks.apply(worker).isEmpty()).count();
    boolean needsNewWorkers =
        previousCount == 0
            || Math.ceilDiv(parallelism, workers.size()) < Math.ceilDiv(parallelism, previousCount);
    List<WorkerAddress> chosen =
        workers.stream()
            .sorted(Comparator.comparingInt(worker -> -findPreviousTasks.apply(worker).size()))
            .limit(needsNewWorkers ? parallelism : Math.min(parallelism, previousCount))
            .toList();

    int[] owners = new int[parallelism];
    Arrays.fill(owners, -1);
    int[] freeSlotCounts = new int[chosen.size()];
    for (int index = 0; index < chosen.size(); index++) {
      freeSlotCounts[index] =
          parallelism / chosen.size() + (index < parallelism % chosen.size() ? 1 : 0);
      for (int task : findPreviousTasks.apply(chosen.get(index))) {
        if (freeSlotCounts[index] == 0) break;
        if (task >= parallelism || owners[task] >= 0) continue;
        owners[task] = index;
        freeSlotCounts[index]--;
      }
    }
    int index = 0;
    for (int task = 0; task < parallelism; task++) {
      if (owners[task] >= 0) continue;
      while (freeSlotCounts[index] == 0) index++;
      owners[task] = index;
      freeSlotCounts[index]--;
    }
    return new Placement(chosen, Arrays.stream(owners).boxed().toList());
  }

  /** Returns each worker's tasks: first those that it has kept, in their previous order. */
  public static Map<String, List<Integer>> orderBySeniority(
      Placement placement, Map<String, List<Integer>> previousTasks) {
    Map<String, List<Integer>> tasksByName = new HashMap<>(placement.mapTasksByWorkerName());
    tasksByName.replaceAll(
        (name, tasks) ->
            Stream.concat(
                    previousTasks.getOrDefault(name, List.of()).stream().filter(tasks::contains),
                    tasks.stream())
                .distinct()
                .toList());
    return tasksByName;
  }
}
