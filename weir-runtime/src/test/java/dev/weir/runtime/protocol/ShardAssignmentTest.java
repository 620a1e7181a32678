package dev.weir.runtime.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.sink.Shard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardAssignmentTest {
  @Test
  void assignsShardToWorkerThatStagesMostOfItsRows() {
    assertThat(listWriters(List.of(1, 1, 0, 0), 2, 4)).containsExactly(1, 1, 0, 0);
    assertThat(listWriters(List.of(0, 0, 1, 2, 3, 3), 4, 2)).containsExactly(0, 3);
  }

  /** Recoveries scatter the tasks of a worker. */
  @ParameterizedTest
  @CsvSource({"512,128,120", "512,85,120", "512,200,36", "4,3,64", "1,1,8"})
  void assignsAtMostAnEqualShareToEachWorker(int parallelism, int workerCount, int shardCount) {
    List<Integer> taskOwners =
        new ArrayList<>(
            IntStream.range(0, parallelism).mapToObj(task -> task % workerCount).toList());
    Collections.shuffle(taskOwners, new Random(1));

    Map<Integer, Long> shardCountsByWriter =
        listWriters(taskOwners, workerCount, shardCount).stream()
            .collect(Collectors.groupingBy(writer -> writer, Collectors.counting()));

    assertThat(Collections.max(shardCountsByWriter.values()))
        .isEqualTo(Math.ceilDiv(shardCount, workerCount));
  }

  private static List<Integer> listWriters(
      List<Integer> taskOwners, int workerCount, int shardCount) {
    List<WorkerAddress> workers =
        IntStream.range(0, workerCount)
            .mapToObj(index -> new WorkerAddress("worker" + index, "id" + index, "address" + index))
            .toList();
    ShardAssignment assignment =
        new ShardAssignment(new Placement(workers, taskOwners), Map.of("rows", shardCount));
    return IntStream.range(0, shardCount)
        .mapToObj(index -> assignment.getWriter(new Shard("rows", index)))
        .toList();
  }
}
