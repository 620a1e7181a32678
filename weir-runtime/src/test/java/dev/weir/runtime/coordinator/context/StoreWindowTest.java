package dev.weir.runtime.coordinator.context;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

final class StoreWindowTest {
  private static final int WORKER_COUNT = 5;
  private static final long IDLE_MILLIS = 200;

  private final StoreWindow window = new StoreWindow();
  private long intervalMillis = 1000;
  private long checkpoint;

  @Test
  void settlesWhereUploadsBeginToWait() {
    recordCheckpoint(IDLE_MILLIS, 0);
    assertThat(fillWindow(size -> IDLE_MILLIS + 20L * size).subList(10, 30))
        .allMatch(size -> size >= 3 && size <= 8);
  }

  @Test
  void growsOnAStoreWithSpareCapacityAndStartsAgainWhenUnused() {
    recordCheckpoint(IDLE_MILLIS, 0);
    assertThat(fillWindow(size -> IDLE_MILLIS + size / 5).subList(10, 30))
        .allMatch(size -> size >= 250 && size <= 760);
    recordCheckpoint(IDLE_MILLIS, 0);
    assertThat(window.getSize()).isEqualTo(4);
  }

  @Test
  void toleratesATenthOfALongInterval() {
    intervalMillis = 60_000;
    recordCheckpoint(IDLE_MILLIS, 0);
    assertThat(fillWindow(size -> IDLE_MILLIS + 20L * size).subList(10, 30))
        .allMatch(size -> size >= 150 && size <= 450);
  }

  @Test
  void growsAgainIfTheJobItselfHasBecomeSlower() {
    for (int count = 0; count < 10; count++) recordCheckpoint(IDLE_MILLIS, 0);
    assertThat(fillWindow(_ -> 5 * IDLE_MILLIS))
        .contains(StoreWindow.MIN_SIZE)
        .last()
        .matches(size -> size > 100);
  }

  @Test
  void correctsABaselineThatWasTooHigh() {
    for (int count = 0; count < 5; count++) recordCheckpoint(5 * IDLE_MILLIS, 0);
    assertThat(fillWindow(size -> IDLE_MILLIS + 20L * size).subList(15, 30))
        .allMatch(size -> size <= 21);
  }

  @Test
  void halvesOnlyOnceWhileEarlierRequestsRun() {
    intervalMillis = 10_000;
    recordCheckpoint(IDLE_MILLIS, 0);
    for (int count = 0; count < 5; count++) recordCheckpoint(5000, 24);
    assertThat(window.getSize()).isEqualTo(12);
    window.retainJobs(Set.of());
    assertThat(window.hasRunningJob()).isFalse();
  }

  /** Returns the size after each of 30 checkpoints. */
  private List<Integer> fillWindow(IntToLongFunction uploadMillisBySize) {
    List<Integer> sizes = new ArrayList<>();
    while (sizes.size() < 30) {
      int size = window.getSize();
      recordCheckpoint(uploadMillisBySize.applyAsLong(size), size);
      sizes.add(window.getSize());
    }
    return sizes;
  }

  /** One worker is slower, by another amount each time. */
  private void recordCheckpoint(long millis, int usedSize) {
    checkpoint++;
    for (int worker = 1; worker <= WORKER_COUNT; worker++) {
      long workerMillis = millis + (worker == WORKER_COUNT ? 1000 * checkpoint : 0);
      window.recordUpload(
          new StoreRequests.Upload("job", checkpoint, WORKER_COUNT, intervalMillis, workerMillis),
          usedSize,
          usedSize <= StoreWindow.MIN_SIZE);
    }
  }
}
