package dev.weir.runtime.coordinator.membership;

import dev.weir.runtime.protocol.CachedRange;
import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.protocol.WorkerAddress;
import dev.weir.state.KeyGroupRange;
import dev.weir.state.KeyGroups;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Spreads a job's tasks evenly over workers. Within that limit, a task goes to the worker that has
 * cached most of its key groups, and among equals to the one that has had them for longest. See
 * journal/placement.md.
 */
public final class TaskPlacer {
  /** {@code worker} has cached all but {@code missingGroupCount} key groups of {@code task}. */
  private record Candidate(
      int task, WorkerAddress worker, int missingGroupCount, long firstEpoch) {}

  private static final Comparator<Candidate> BEST_FIRST =
      Comparator.comparingInt(Candidate::missingGroupCount)
          .thenComparingLong(Candidate::firstEpoch)
          .thenComparingInt(Candidate::task)
          .thenComparing(candidate -> candidate.worker().name());

  private TaskPlacer() {}

  /**
   * Places tasks on {@code workers}, which are in order of preference. Workers that get no task are
   * left out. So are those that have the best cache of no task and would not lower the highest task
   * count, because their connections and cold code slow a recovery down (journal/scale.md).
   */
  public static Placement placeTasks(
      int parallelism,
      List<WorkerAddress> workers,
      Function<WorkerAddress, List<CachedRange>> rangeFinder) {
    List<Candidate> candidates =
        workers.stream()
            .flatMap(
                worker -> listCandidates(parallelism, worker, rangeFinder.apply(worker)).stream())
            .sorted(BEST_FIRST)
            .toList();
    List<WorkerAddress> chosen = chooseWorkers(parallelism, workers, candidates);
    return new Placement(chosen, assignTasks(parallelism, chosen, candidates));
  }

  private static List<Candidate> listCandidates(
      int parallelism, WorkerAddress worker, List<CachedRange> ranges) {
    Map<Integer, Candidate> candidatesByTask = new HashMap<>();
    for (CachedRange cached : ranges) {
      int lastTask = (cached.keyGroups().end() - 1) * parallelism / KeyGroups.COUNT;
      for (int task = cached.keyGroups().start() * parallelism / KeyGroups.COUNT;
          task <= lastTask;
          task++) {
        KeyGroupRange range = KeyGroups.getRange(task, parallelism);
        Candidate previous =
            candidatesByTask.getOrDefault(
                task, new Candidate(task, worker, range.getGroupCount(), Long.MAX_VALUE));
        candidatesByTask.put(
            task,
            new Candidate(
                task,
                worker,
                previous.missingGroupCount()
                    - range.intersectRange(cached.keyGroups()).getGroupCount(),
                Math.min(previous.firstEpoch(), cached.firstEpoch())));
      }
    }
    return List.copyOf(candidatesByTask.values());
  }

  private static List<WorkerAddress> chooseWorkers(
      int parallelism, List<WorkerAddress> workers, List<Candidate> candidates) {
    Map<Integer, WorkerAddress> bestWorkersByTask = new HashMap<>();
    candidates.forEach(
        candidate -> bestWorkersByTask.putIfAbsent(candidate.task(), candidate.worker()));
    Map<WorkerAddress, Long> taskCounts =
        bestWorkersByTask.values().stream()
            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    Set<WorkerAddress> workersWithCache =
        candidates.stream().map(Candidate::worker).collect(Collectors.toSet());
    boolean needsOtherWorkers =
        taskCounts.isEmpty()
            || Math.ceilDiv(parallelism, workers.size())
                < Math.ceilDiv(parallelism, taskCounts.size());
    return workers.stream()
        .sorted(
            Comparator.<WorkerAddress>comparingLong(worker -> -taskCounts.getOrDefault(worker, 0L))
                .thenComparing(worker -> !workersWithCache.contains(worker)))
        .limit(needsOtherWorkers ? parallelism : taskCounts.size())
        .toList();
  }

  private static List<Integer> assignTasks(
      int parallelism, List<WorkerAddress> workers, List<Candidate> candidates) {
    Map<WorkerAddress, Integer> indexesByWorker =
        IntStream.range(0, workers.size()).boxed().collect(Collectors.toMap(workers::get, i -> i));
    Slots slots = new Slots(parallelism, workers.size());
    int[] owners = new int[parallelism];
    Arrays.fill(owners, -1);
    for (Candidate candidate : candidates) {
      int index = Objects.requireNonNullElse(indexesByWorker.get(candidate.worker()), -1);
      if (index >= 0 && owners[candidate.task()] < 0 && slots.takeSlot(index))
        owners[candidate.task()] = index;
    }
    List<Integer> taskOwners = new ArrayList<>();
    int nextIndex = 0;
    for (int owner : owners) {
      while (owner < 0 && !slots.takeSlot(nextIndex)) nextIndex++;
      taskOwners.add(owner < 0 ? nextIndex : owner);
    }
    return List.copyOf(taskOwners);
  }

  /** Each worker has an equal number of slots, and may take one of the remaining ones. */
  private static final class Slots {
    private final int[] takenCounts;
    private final int equalCount;
    private int remainingCount;

    Slots(int parallelism, int workerCount) {
      takenCounts = new int[workerCount];
      equalCount = parallelism / workerCount;
      remainingCount = parallelism % workerCount;
    }

    boolean takeSlot(int workerIndex) {
      int takenCount = takenCounts[workerIndex];
      if (takenCount > equalCount || (takenCount == equalCount && remainingCount == 0))
        return false;
      if (takenCounts[workerIndex]++ == equalCount) remainingCount--;
      return true;
    }
  }
}
