package dev.weir.runtime.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cases in which a sender must not wait for credit. All durations are simulated. */
class SendCreditTest {
  private static final long HEAP_LIMIT_BYTES = 256 << 20;
  private static final int KIBIBYTE = 1 << 10;

  @Test
  void sharesAWindowAmongTheTasksOfAWorker() {
    ClusterModel model = createModel(4, 16, HEAP_LIMIT_BYTES);
    model.setCapacityPerTask(2000);
    model.setInputRate(1e9);
    model.runCheckpoints(10);

    long meanCount = model.countSentRecords() / 16;
    assertThat(model.senders.subList(0, 16))
        .allSatisfy(sender -> assertThat(sender.recordCount).isGreaterThan(meanCount / 2));
  }

  @Test
  void alignsWithoutCreditForTheSumsThatPrecedeTheBarrier() {
    ClusterModel model = createModel(2, 8, HEAP_LIMIT_BYTES);
    Duration latency = Duration.ofMillis(50);
    model.latencyNanos = latency.toNanos();
    model.isChained = true;
    model.sumsPerRecord = 2;
    model.runFor(Duration.ofMillis(1));
    model.senders.subList(0, 8).forEach(sender -> sender.availableCount = 60);
    model.runFor(Duration.ofMillis(10));

    // Each of the two shuffles takes one hop.
    assertThat(model.runCheckpoint()).isLessThan(latency.multipliedBy(3));
  }

  @Test
  void replaysSeveralInheritedWindowsBeforeTheFirstCredit() {
    ClusterModel model = createModel(2, 2, HEAP_LIMIT_BYTES);
    model.latencyNanos = Duration.ofMillis(100).toNanos();
    model.exchanges.forEach(
        exchange -> exchange.inheritWindow(1, 1000 * ClusterModel.RECORD_BYTES));
    model.setInputRate(1e9);
    model.runFor(Duration.ofMillis(100));

    assertThat(model.countSentRecords()).isBetween(2 * 4000L, 2 * 5000L);
  }

  /** A burst exceeds the 116 KiB that each of 36 workers could have of one worker's heap. */
  @Test
  void sendsTheBurstsOfSingleKeysThroughRelays() {
    int workerCount = 36;
    ClusterModel model = createModel(workerCount, workerCount, 16 << 20);
    model.recordBytes = KIBIBYTE;
    model.latencyNanos = Duration.ofMillis(20).toNanos();
    model.setInputRate(workerCount * 100);
    List<ClusterModel.Sender> sources = model.senders.subList(0, workerCount);
    for (int round = 0; round < 8; round++) {
      if (round == 4) sources.forEach(source -> source.blockedNanos = 0);
      for (int task = 0; task < workerCount; task++)
        sources.get(task).addBurst((task + 7 * round + 1) % workerCount, 250);
      model.runCheckpoints(1);
    }

    assertThat(sources).allSatisfy(source -> assertThat(source.blockedNanos).isZero());
  }

  @Test
  void boundsTheBytesAtOneWorkerWhenAllSuddenlySendToIt() {
    int workerCount = 36;
    long heapLimitBytes = 16 << 20;
    ClusterModel model = createModel(workerCount, workerCount, heapLimitBytes);
    model.recordBytes = KIBIBYTE;
    model.exchanges.forEach(exchange -> exchange.inheritWindow(1, heapLimitBytes));
    model.receivers.getFirst().recordsPerSecond = 10_000;
    model.senders.subList(0, workerCount).forEach(sender -> sender.addBurst(0, 1000));
    model.runCheckpoints(6);

    assertThat(model.countProcessedRecords()).isEqualTo(workerCount * 1000L);
    assertThat(model.maxQueuedBytes).isLessThan(heapLimitBytes / 4);
  }

  @Test
  void boundsTheQueueOfAHotKeyAmongEvenlySpreadRecords() {
    int workerCount = 8;
    ClusterModel model = createModel(workerCount, 64, HEAP_LIMIT_BYTES);
    model.setCapacityPerTask(20_000);
    model.setInputRate(64 * 1000);
    model.runCheckpoints(3);
    model.senders.getFirst().addBurst(1, 400_000);
    model.runCheckpoints(3);
    ClusterModel.Sender otherSource = model.senders.get(2);
    otherSource.recordsPerSecond *= 10;

    assertThat(model.runCheckpoints(8)).isLessThan(Duration.ofMillis(400));
    assertThat(otherSource.computeLagSeconds()).isLessThan(0.5);
  }

  /** Each worker in turn sends a burst to one slow task, whose queue delays all credit. */
  @Test
  void keepsItsWindowWhileOtherWorkersFillATaskQueue() {
    ClusterModel model = createModel(36, 144, HEAP_LIMIT_BYTES);
    model.recordBytes = KIBIBYTE;
    model.setInputRate(144 * 500);
    model.runCheckpoints(3);
    for (int index = 0; index < 4; index++) model.receivers.get(index).recordsPerSecond = 2500;
    for (int index = 0; index < 64; index++) {
      model.senders.get(index).addBurst(index % 4, 1000);
      if (index % 4 == 0) model.triggerCheckpoint();
      model.runFor(Duration.ofMillis(250));
    }

    assertThat(model.senders.subList(0, 144))
        .allSatisfy(
            source -> assertThat(source.blockedNanos).isLessThan(Duration.ofSeconds(2).toNanos()));
  }

  /** A burst takes a slow task 0.6 s, and each task is busy for at most a third of the time. */
  @Test
  void keepsUpWhileTasksDrainTransientQueues() {
    int parallelism = 32;
    ClusterModel model = createModel(8, parallelism, HEAP_LIMIT_BYTES);
    model.recordBytes = KIBIBYTE;
    model.setCapacityPerTask(20_000);
    model.setInputRate(parallelism * 200);
    model.runCheckpoints(3);
    for (int task = 0; task < parallelism; task += 8)
      model.receivers.get(task).recordsPerSecond = 1700;
    for (int index = 0; index < 128; index++) {
      model.senders.get(index % parallelism).addBurst(5 * index % parallelism, 1000);
      if (index % 8 == 0) model.triggerCheckpoint();
      model.runFor(Duration.ofMillis(125));
      if (index == 48) model.senders.forEach(sender -> sender.blockedNanos = 0);
    }

    assertThat(model.senders.subList(0, parallelism))
        .allSatisfy(
            source -> assertThat(source.blockedNanos).isLessThan(Duration.ofMillis(400).toNanos()));
    assertThat(model.runCheckpoint()).isLessThan(Duration.ofSeconds(1));
  }

  /** Each burst takes its task 2.8 s, which is then idle for longer. */
  @ParameterizedTest
  @CsvSource({"2, 1", "8, 1", "8, 8"})
  void boundsTheQueueOfPeriodicBurstsForOneTask(int workerCount, int senderCount) {
    ClusterModel model = createModel(workerCount, 2 * workerCount, HEAP_LIMIT_BYTES);
    model.recordBytes = KIBIBYTE;
    model.setCapacityPerTask(250 * senderCount);
    for (int burst = 0; burst < 10; burst++) {
      model.senders.subList(0, senderCount).forEach(sender -> sender.addBurst(1, 700));
      model.runFor(Duration.ofMillis(130L * burst));

      assertThat(model.runCheckpoints(7)).isLessThan(Duration.ofSeconds(1));
    }
  }

  /** Worker 3 may have 256 KiB of each sender, and gets 400 KiB before task 1 returns credit. */
  @Test
  void freesTheHeapShareOfOneWorkerWhileAnotherWithholdsCredit() {
    ClusterModel model = createModel(4, 4, 4 << 20);
    model.recordBytes = KIBIBYTE;
    model.exchanges.forEach(exchange -> exchange.inheritWindow(1, 1 << 20));
    model.receivers.get(1).recordsPerSecond = 2;
    ClusterModel.Sender source = model.senders.getFirst();
    source.addBurst(1, 1);
    source.addBurst(3, 400);
    model.runFor(Duration.ofMillis(200));

    assertThat(source.recordCount).isEqualTo(401);
  }

  private static ClusterModel createModel(int workerCount, int parallelism, long heapLimitBytes) {
    return new ClusterModel(Routes.createRoutes(workerCount), parallelism, heapLimitBytes, 1);
  }
}
