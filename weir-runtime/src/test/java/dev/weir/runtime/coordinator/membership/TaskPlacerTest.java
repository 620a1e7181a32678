package dev.weir.runtime.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.protocol.WorkerAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class TaskPlacerTest {
  @Property(seed = "1", tries = 300)
  void spreadsTasksEvenlyAfterAnyChange(@ForAll long seed) {
    Random random = new Random(seed);
    Placement placement = null;
    int parallelism = 16;
    for (int step = 0; step < 10; step++) {
      if (random.nextInt(3) == 0) parallelism = 1 + random.nextInt(100);
      List<WorkerAddress> workers = createWorkers(20, "instance-" + step);
      Collections.shuffle(workers, random);
      workers = workers.subList(0, 1 + random.nextInt(workers.size()));
      placement =
          TaskPlacer.placeTasks(
              parallelism,
              workers,
              placement == null ? Map.of() : placement.mapTasksByWorkerName());
      assertThat(placement.getParallelism()).isEqualTo(parallelism);
      int workerCount = placement.workers().size();
      assertThat(Math.ceilDiv(parallelism, workerCount))
          .isEqualTo(Math.ceilDiv(parallelism, workers.size()));
      assertThat(workerCount).isLessThanOrEqualTo(parallelism);
      assertThat(placement.workers()).isSubsetOf(workers).doesNotHaveDuplicates();
      for (int index = 0; index < workerCount; index++) {
        assertThat(placement.listTasks(index).size())
            .isBetween(parallelism / workerCount, Math.ceilDiv(parallelism, workerCount));
      }
    }
  }

  @Property(seed = "2", tries = 300)
  void movesOnlyTheTasksOfALostWorker(
      @ForAll @IntRange(min = 1, max = 100) int parallelism,
      @ForAll @IntRange(min = 2, max = 20) int workerCount,
      @ForAll long seed) {
    Random random = new Random(seed);
    Placement before =
        TaskPlacer.placeTasks(parallelism, createWorkers(workerCount, "old"), Map.of());
    List<WorkerAddress> survivors = createWorkers(workerCount, "restarted");
    String lostName = survivors.remove(random.nextInt(workerCount)).name();
    Collections.shuffle(survivors, random);
    Placement after = TaskPlacer.placeTasks(parallelism, survivors, before.mapTasksByWorkerName());
    for (int task = 0; task < parallelism; task++) {
      assertThat(getOwnerName(before, task)).isIn(lostName, getOwnerName(after, task));
    }
  }

  @Property(seed = "3", tries = 300)
  void restoresContiguousRangesWhenLostWorkerReturns(
      @ForAll @IntRange(min = 1, max = 10) int taskCountPerWorker,
      @ForAll @IntRange(min = 2, max = 20) int workerCount,
      @ForAll long seed) {
    int parallelism = taskCountPerWorker * workerCount;
    List<WorkerAddress> workers = createWorkers(workerCount, "old");
    Map<String, List<Integer>> firstTasks =
        TaskPlacer.placeTasks(parallelism, workers, Map.of()).mapTasksByWorkerName();
    List<WorkerAddress> survivors = new ArrayList<>(workers);
    survivors.remove(new Random(seed).nextInt(workerCount));
    Map<String, List<Integer>> survivorTasks =
        TaskPlacer.orderBySeniority(
            TaskPlacer.placeTasks(parallelism, survivors, firstTasks), firstTasks);

    assertThat(TaskPlacer.placeTasks(parallelism, workers, survivorTasks).mapTasksByWorkerName())
        .isEqualTo(firstTasks);
    assertThat(firstTasks.values())
        .allMatch(tasks -> tasks.getLast() - tasks.getFirst() == taskCountPerWorker - 1);
  }

  @Test
  void addsNewWorkersOnlyIfTheyLowerTheHighestTaskCount() {
    Map<String, List<Integer>> previousTasks =
        TaskPlacer.placeTasks(12, createWorkers(4, "old"), Map.of()).mapTasksByWorkerName();

    assertThat(TaskPlacer.placeTasks(12, createWorkers(5, "old"), previousTasks).workers())
        .isEqualTo(createWorkers(4, "old"));
    assertThat(TaskPlacer.placeTasks(12, createWorkers(7, "old"), previousTasks).workers())
        .hasSize(7);
  }

  @Test
  void placesEachTaskOnceWhenWorkersReportOverlappingTasks() {
    List<WorkerAddress> workers = createWorkers(2, "old");
    Placement placement =
        TaskPlacer.placeTasks(
            4,
            workers,
            Map.of(workers.get(0).name(), List.of(2, 3, 9), workers.get(1).name(), List.of(3, 1)));

    assertThat(placement.taskOwners()).containsExactly(1, 1, 0, 0);
  }

  private static String getOwnerName(Placement placement, int task) {
    return placement.workers().get(placement.taskOwners().get(task)).name();
  }

  private static List<WorkerAddress> createWorkers(int count, String instancePrefix) {
    return new ArrayList<>(
        IntStream.range(0, count)
            .mapToObj(
                index -> new WorkerAddress("worker-" + index, instancePrefix + "-" + index, ""))
            .toList());
  }
}
