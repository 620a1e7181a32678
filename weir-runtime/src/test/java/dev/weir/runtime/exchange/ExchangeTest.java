package dev.weir.runtime.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are simulated. */
class ExchangeTest {
  private static final long HEAP_LIMIT_BYTES = 256 << 20;
  private static final double UNLIMITED_RATE = 1e9;

  @Property(seed = "1", tries = 60)
  void deliversEachRecordInOrderBetweenItsBarriers(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int workerCount = random.nextInt(1, 30);
    ClusterModel model =
        new ClusterModel(
            new Routes(workerCount, random.nextInt(1, workerCount + 1)),
            workerCount + random.nextInt(20),
            1L << random.nextInt(10, 28),
            seed);
    model.jitterNanos = 1L << random.nextInt(28);
    model.setCapacityPerTask(random.nextInt(100, 2000));
    model.setInputRate(random.nextInt(1, 50_000));
    for (int count = 0; count < 6; count++) {
      model.runFor(Duration.ofMillis(random.nextInt(500)));
      model.triggerCheckpoint(); // Several barriers may be in flight.
    }
    long sentCount = model.countSentRecords();
    model.runCheckpoint();
    assertThat(model.countProcessedRecords()).isGreaterThanOrEqualTo(sentCount);
  }

  @ParameterizedTest
  @CsvSource({"15, 27", "200, 199"})
  void lightLoadCostsOneFrameForEachLinkShuffleAndCheckpoint(int columnCount, int linkCount) {
    ClusterModel model = new ClusterModel(new Routes(200, columnCount), 512, HEAP_LIMIT_BYTES, 1);
    model.setInputRate(200_000);
    model.runCheckpoints(4);
    model.frameCount = 0;
    model.creditCount = 0;
    model.runCheckpoints(2);

    assertThat(model.creditCount).isZero();
    assertThat(model.frameCount).isLessThanOrEqualTo(200L * linkCount * 2 * 2);
  }

  @ParameterizedTest
  @CsvSource({"1, 0, 0.95", "4, 1, 0.95", "4, 200, 0.8", "36, 1, 0.95"})
  void boundsTheQueueOfSaturatedReceiversAndKeepsThemBusy(
      int workerCount, int latencyMillis, double minUtilization) {
    int parallelism = 2 * workerCount;
    ClusterModel model = createModel(workerCount, parallelism);
    model.latencyNanos = Duration.ofMillis(latencyMillis).toNanos();
    model.setCapacityPerTask(2000);
    model.setInputRate(UNLIMITED_RATE);
    model.runCheckpoints(5);
    long startCount = model.countProcessedRecords();

    assertThat(model.runCheckpoints(5)).isLessThan(Duration.ofMillis(300 + 2L * latencyMillis));
    assertThat((double) (model.countProcessedRecords() - startCount))
        .isGreaterThan(minUtilization * 5 * 2000 * parallelism);
  }

  /** The paused workers run for two thirds of the time, which limits the utilization to 0.67. */
  @Test
  void keepsTwoShufflesBusyWhileSomeWorkersPauseRepeatedly() {
    int parallelism = 40;
    int capacity = 2500;
    ClusterModel model = createModel(20, parallelism);
    model.isChained = true;
    model.setCapacityPerTask(capacity);
    model.setInputRate(UNLIMITED_RATE);
    for (int index = 0; index < 8; index++)
      model.repeatPauses(7 * index % 20, Duration.ofMillis(150));
    model.runCheckpoints(5);
    long startCount = model.countProcessedRecords();

    assertThat(model.runCheckpoints(15)).isLessThan(Duration.ofSeconds(1));
    assertThat((model.countProcessedRecords() - startCount) / (2.0 * 15 * capacity * parallelism))
        .isGreaterThan(0.4);
  }

  /** The bursts exceed the window of a light load, and the barriers make their sizes unequal. */
  @Test
  void keepsCreditForThePeriodicBurstsOfASummation() {
    int workerCount = 36;
    ClusterModel model = createModel(workerCount, workerCount);
    model.isChained = true;
    model.sumsPerRecord = 0.8;
    model.setInputRate(workerCount * 12_000);
    List<ClusterModel.Sender> summations = model.senders.subList(workerCount, 2 * workerCount);
    for (int count = 0; count < 8; count++) {
      if (count == 4) summations.forEach(sender -> sender.blockedNanos = 0);
      model.triggerCheckpoint();
      model.runFor(Duration.ofMillis(1400));
    }

    assertThat(summations).allSatisfy(sender -> assertThat(sender.blockedNanos).isZero());
  }

  /** Only the last case has flushes between its barriers, and each flush requests credit. */
  @ParameterizedTest
  @CsvSource({"2, 250, 0", "20, 250, 0", "200, 1000, 0", "2, 1000, 360"})
  void sparseLoadNeedsFewCreditsAlsoAfterAnOverload(
      int workerCount, int intervalMillis, int maxCreditCount) {
    ClusterModel model = createModel(workerCount, workerCount);
    model.setInputRate(5 * workerCount);
    model.setCapacityPerTask(25_000);
    assertThat(countCredits(model, intervalMillis)).isLessThanOrEqualTo(maxCreditCount);
    model.setCapacityPerTask(2.5);
    assertThat(countCredits(model, 20_000)).isPositive();
    model.setCapacityPerTask(25_000);
    countCredits(model, intervalMillis);

    assertThat(countCredits(model, intervalMillis)).isLessThanOrEqualTo(maxCreditCount);
  }

  @Test
  void boundsTheFirstBarrierOfAWideJobWithABacklog() {
    ClusterModel model = createModel(200, 512);
    model.setCapacityPerTask(200);
    model.setInputRate(UNLIMITED_RATE);
    model.runFor(Duration.ofMillis(10));
    assertThat(model.countSentRecords()).isLessThan(50_000);
    assertThat(model.runCheckpoints(3)).isLessThan(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 36})
  void keepsLittleUnusedCreditForAReceiverThatSuddenlySlowsDown(int workerCount) {
    ClusterModel model = createModel(workerCount, 128);
    model.setInputRate(128 * 800);
    model.runCheckpoints(3);
    model.receivers.getFirst().recordsPerSecond = 400;

    assertThat(model.runCheckpoints(8)).isLessThan(Duration.ofSeconds(workerCount == 4 ? 1 : 2));
    assertThat(model.runCheckpoints(3)).isLessThan(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 8})
  void keepsLittleUnusedCreditWhenCapacityFallsToATenthOfTheInput(int workerCount) {
    int recordsPerSecondPerTask = 16_000;
    ClusterModel model = createModel(workerCount, workerCount);
    model.setInputRate(workerCount * recordsPerSecondPerTask);
    model.runCheckpoints(5);
    model.setCapacityPerTask(recordsPerSecondPerTask / 10.0);

    assertThat(model.runCheckpoints(10)).isLessThan(Duration.ofSeconds(2));
    assertThat(model.runCheckpoints(5)).isLessThan(Duration.ofMillis(400));
  }

  /** With 20 workers, a path has two links. */
  @ParameterizedTest
  @CsvSource({"4, 20", "4, 100", "4, 200", "20, 100", "20, 200"})
  void regainsItsRateAfterTheRoundTripGrows(int workerCount, int latencyMillis) {
    int recordsPerSecond = 25_000;
    ClusterModel model = createModel(workerCount, workerCount);
    model.setCapacityPerTask(10.0 * recordsPerSecond / workerCount);
    model.setInputRate(recordsPerSecond);
    model.runCheckpoints(5);
    model.latencyNanos = Duration.ofMillis(latencyMillis).toNanos();
    model.runCheckpoints(20);
    long startCount = model.countProcessedRecords();
    model.runFor(Duration.ofSeconds(10));

    assertThat((double) (model.countProcessedRecords() - startCount))
        .isGreaterThan(0.95 * 10 * recordsPerSecond);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 20})
  void stoppedReceiverBlocksOnlyItsOwnShuffle(int workerCount) {
    ClusterModel model = createModel(workerCount, workerCount);
    model.receivers.getFirst().recordsPerSecond = 1e-3;
    model.senders.forEach(sender -> sender.recordsPerSecond = 1000);
    model.runFor(Duration.ofSeconds(10));

    assertThat(model.senders.subList(0, workerCount))
        .allSatisfy(sender -> assertThat(sender.recordCount).isLessThan(1000));
    assertThat(model.receivers.subList(workerCount, 2 * workerCount))
        .allSatisfy(receiver -> assertThat(receiver.recordCount).isGreaterThan(8500));
  }

  @Test
  void boundsBytesInFlightByTheHeapLimit() {
    long heapLimitBytes = 1 << 20;
    ClusterModel model = new ClusterModel(Routes.createRoutes(4), 4, heapLimitBytes, 1);
    model.latencyNanos = Duration.ofMillis(100).toNanos();
    model.setInputRate(UNLIMITED_RATE);
    for (int count = 0; count < 50; count++) {
      model.runFor(Duration.ofMillis(100));
      long inFlightCount = model.countSentRecords() - model.countProcessedRecords();
      assertThat(inFlightCount * ClusterModel.RECORD_BYTES).isLessThan(4 * heapLimitBytes / 2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 40})
  void boundsQueuedBytesByTheReceiversHeapLimit(int workerCount) {
    long smallLimitBytes = 4 << 20;
    ClusterModel model =
        new ClusterModel(
            Routes.createRoutes(workerCount),
            workerCount,
            worker -> worker == 0 ? smallLimitBytes : 1 << 30,
            1);
    model.recordBytes = 4 << 10;
    model.latencyNanos = Duration.ofMillis(100).toNanos();
    model.setCapacityPerTask(10_000);
    model.setInputRate(UNLIMITED_RATE);
    model.runFor(Duration.ofSeconds(5));
    ClusterModel.Receiver smallReceiver = model.receivers.getFirst();
    smallReceiver.recordsPerSecond = 1;
    model.runFor(Duration.ofSeconds(2));

    assertThat(model.maxQueuedBytes).isPositive().isLessThan(smallLimitBytes / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 40})
  void sendsRecordsAndWatermarksWithoutABarrier(int workerCount) {
    ClusterModel model = createModel(workerCount, workerCount);
    model.setInputRate(10 * workerCount);
    model.runFor(Duration.ofSeconds(2));
    long sentCount = model.countSentRecords();
    model.runFor(Duration.ofSeconds(1));

    assertThat(model.countProcessedRecords()).isGreaterThanOrEqualTo(sentCount);
    assertThat(model.receivers)
        .allSatisfy(receiver -> assertThat(receiver.watermark).isGreaterThan(2_000_000_000));
  }

  /** Runs for 100 s with a checkpoint every {@code intervalMillis}. */
  private static long countCredits(ClusterModel model, int intervalMillis) {
    model.creditCount = 0;
    for (int millis = 0; millis < 100_000; millis += intervalMillis) {
      model.triggerCheckpoint();
      model.runFor(Duration.ofMillis(intervalMillis));
    }
    return model.creditCount;
  }

  /** Table rows are cheap, and the stream's records that follow them are not. */
  @Test
  void discardsWindowOfTableLoad() {
    ClusterModel model = createModel(2, 2);
    model.setCapacityPerTask(20_000);
    model.setInputRate(UNLIMITED_RATE);
    model.runCheckpoints(3);
    model.setInputRate(0);
    model.senders.forEach(sender -> sender.availableCount = 0);
    model.runCheckpoint();

    model.exchanges.forEach(Exchange::discardWindowGrowth);
    model.setCapacityPerTask(200);
    model.setInputRate(UNLIMITED_RATE);
    model.runFor(Duration.ofMillis(200));

    assertThat(model.runCheckpoints(10)).isLessThan(Duration.ofSeconds(2));
  }

  private static ClusterModel createModel(int workerCount, int parallelism) {
    return new ClusterModel(Routes.createRoutes(workerCount), parallelism, HEAP_LIMIT_BYTES, 1);
  }
}
