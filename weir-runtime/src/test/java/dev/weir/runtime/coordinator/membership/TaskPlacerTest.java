package dev.weir.runtime.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.protocol.CachedRange;
import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.protocol.WorkerAddress;
import dev.weir.state.KeyGroups;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskPlacerTest {
  /** The caches of a cluster's workers, through a series of attempts. */
  private static final class Caches {
    final Map<String, List<CachedRange>> rangesByName = new HashMap<>();
    long epoch;

    Placement deployTasks(int parallelism, List<WorkerAddress> workers) {
      Placement placement = TaskPlacer.placeTasks(parallelism, workers, this::listRanges);
      epoch++;
      for (int index = 0; index < placement.workers().size(); index++) {
        WorkerAddress worker = placement.workers().get(index);
        rangesByName.put(
            worker.name(), CachedRange.updateRanges(listRanges(worker), placement, index, epoch));
      }
      return placement;
    }

    List<CachedRange> listRanges(WorkerAddress worker) {
      return rangesByName.getOrDefault(worker.name(), List.of());
    }
  }

  @Property(seed = "1", tries = 300)
  void spreadsTasksEvenlyAfterAnyChange(@ForAll long seed) {
    Random random = new Random(seed);
    Caches caches = new Caches();
    int parallelism = 16;
    for (int step = 0; step < 10; step++) {
      if (random.nextInt(3) == 0) parallelism = 1 + random.nextInt(100);
      List<WorkerAddress> workers = createWorkers(20, "instance-" + step);
      Collections.shuffle(workers, random);
      workers = workers.subList(0, 1 + random.nextInt(workers.size()));
      Placement placement = caches.deployTasks(parallelism, workers);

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
    Caches caches = new Caches();
    Placement before = caches.deployTasks(parallelism, createWorkers(workerCount, "old"));
    List<WorkerAddress> survivors = createWorkers(workerCount, "restarted");
    String lostName = survivors.remove(random.nextInt(workerCount)).name();
    Collections.shuffle(survivors, random);
    Placement after = caches.deployTasks(parallelism, survivors);
    for (int task = 0; task < parallelism; task++) {
      assertThat(getOwnerName(before, task)).isIn(lostName, getOwnerName(after, task));
    }
  }

  @Property(seed = "3", tries = 300)
  void restoresContiguousRangesAfterRollingRestart(
      @ForAll @IntRange(min = 1, max = 100) int parallelism,
      @ForAll @IntRange(min = 2, max = 20) int workerCount,
      @ForAll long seed) {
    Random random = new Random(seed);
    List<WorkerAddress> workers = createWorkers(workerCount, "old");
    Caches caches = new Caches();
    Placement first = caches.deployTasks(parallelism, workers);
    for (WorkerAddress restarted : List.copyOf(workers)) {
      Collections.shuffle(workers, random);
      caches.deployTasks(
          parallelism, workers.stream().filter(worker -> !worker.equals(restarted)).toList());
    }

    assertThat(listOwnerNames(caches.deployTasks(parallelism, workers)))
        .isEqualTo(listOwnerNames(first));
    assertThat(first.taskOwners()).isSorted();
  }

  @ParameterizedTest
  @CsvSource({"512,1024", "512,600", "512,400", "512,256", "400,512"})
  void keepsMostKeyGroupsAtTheirCachesInRescale(int oldParallelism, int parallelism) {
    List<WorkerAddress> workers = createWorkers(200, "old");
    Caches caches = new Caches();
    Placement before = caches.deployTasks(oldParallelism, workers);
    Collections.shuffle(workers, new Random(1));
    Placement after = caches.deployTasks(parallelism, workers);

    long keptCount =
        IntStream.range(0, KeyGroups.COUNT)
            .filter(
                group ->
                    getOwnerName(before, group * oldParallelism / KeyGroups.COUNT)
                        .equals(getOwnerName(after, group * parallelism / KeyGroups.COUNT)))
            .count();
    assertThat(100 * keptCount / KeyGroups.COUNT).isGreaterThanOrEqualTo(80);
  }

  @Test
  void addsNewWorkersOnlyIfTheyLowerTheHighestTaskCount() {
    Caches caches = new Caches();
    caches.deployTasks(12, createWorkers(4, "old"));

    assertThat(caches.deployTasks(12, createWorkers(5, "old")).workers())
        .isEqualTo(createWorkers(4, "old"));
    assertThat(caches.deployTasks(12, createWorkers(7, "old")).workers()).hasSize(7);
  }

  @Test
  void givesTaskThatTwoWorkersHaveCachedToTheEarlierOne() {
    List<WorkerAddress> workers = createWorkers(2, "old");
    Caches caches = new Caches();
    caches.rangesByName.put(
        "worker-0",
        List.of(
            new CachedRange(KeyGroups.getRange(2, 4), 1),
            new CachedRange(KeyGroups.getRange(3, 4), 5)));
    caches.rangesByName.put(
        "worker-1",
        List.of(
            new CachedRange(KeyGroups.getRange(1, 4), 1),
            new CachedRange(KeyGroups.getRange(3, 4), 1)));

    assertThat(listOwnerNames(caches.deployTasks(4, workers)))
        .containsExactly("worker-0", "worker-1", "worker-0", "worker-1");
  }

  private static List<String> listOwnerNames(Placement placement) {
    return IntStream.range(0, placement.getParallelism())
        .mapToObj(task -> getOwnerName(placement, task))
        .toList();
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
