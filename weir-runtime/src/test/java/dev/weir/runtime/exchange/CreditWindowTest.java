package dev.weir.runtime.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.exchange.ExchangeMessage.Credit;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** All times are simulated, and rates are in bytes per millisecond. */
class CreditWindowTest {
  @Property(seed = "1", tries = 40)
  void boundsTheQueueOfASaturatedReceiverAndKeepsItBusy(
      @ForAll @IntRange(min = 1, max = 16) int senderCount,
      @ForAll @IntRange(min = 20, max = 10_000) int capacity) {
    ChannelModel model = new ChannelModel(senderCount, 2.0 * capacity, capacity);
    model.runFor(20);
    ChannelModel.Outcome outcome = model.runFor(10);
    assertThat(outcome.maxDrainMillis()).isLessThan(300);
    assertThat(outcome.bytesPerMilli()).isGreaterThan(0.95 * capacity);
  }

  @Property(seed = "2", tries = 40)
  void keepsNoUnusedCreditForAReceiverThatSuddenlySlowsDown(
      @ForAll @IntRange(min = 1, max = 8) int senderCount,
      @ForAll @IntRange(min = 1_000, max = 10_000) int demand) {
    ChannelModel model = new ChannelModel(senderCount, demand, 50.0 * demand);
    assertThat(model.runFor(5).bytesPerMilli()).isGreaterThan(0.95 * demand);
    model.capacity = demand / 10.0;
    assertThat(model.runFor(10).maxDrainMillis()).isLessThan(2_000);
  }

  @Example
  void shrinksWhileEveryBatchIsHeld() {
    ChannelModel model = new ChannelModel(8, 4_000, 8_000);
    model.runFor(5);
    model.capacity = 200;
    model.isHeld = true;
    model.runFor(10);
    assertThat(model.runFor(5).maxDrainMillis()).isLessThan(400);
  }

  @Property(seed = "3", tries = 30)
  void regainsItsRateAfterTheRoundTripGrows(
      @ForAll @IntRange(min = 1, max = 200) int oneWayDelayMillis) {
    ChannelModel model = new ChannelModel(4, 1_000, 10_000);
    model.runFor(5);
    model.oneWayDelayMillis = oneWayDelayMillis;
    model.runFor(20);
    assertThat(model.runFor(10).bytesPerMilli()).isGreaterThan(950);
  }

  @Example
  void sparseChannelNeedsFewCreditsAlsoAfterAnOverload() {
    double fiveRecordsPerSecond = 0.005 * ChannelModel.RECORD_BYTES;
    ChannelModel model = new ChannelModel(1, fiveRecordsPerSecond, 1_000);
    assertThat(model.runFor(100).creditCount()).isLessThanOrEqualTo(10);
    model.capacity = fiveRecordsPerSecond / 2;
    model.runFor(100);
    model.capacity = 1_000;
    model.runFor(100);
    assertThat(model.runFor(100).creditCount()).isLessThanOrEqualTo(10);
  }

  @Example
  void congestionSignalMakesASparseChannelWaitAfterTheMinimumWindow() {
    CreditWindow window = new CreditWindow(1 << 20, Duration.ZERO);
    assertThat(window.recordBatch(100, 0)).isFalse();
    window.recordCredit(Credit.createCongestionSignal(new Channel(0, 0, 1, 0)), 1);
    assertThat(window.isExhausted()).isFalse();
    assertThat(window.recordBatch(40, 2)).isTrue();
    assertThat(window.recordBatch(40, 3)).isTrue();
    assertThat(window.isExhausted()).isTrue();
  }

  @Example
  void bytesFromBeforeACongestionDoNotStopTheSenderAtItsNextRecord() {
    CreditWindow window = new CreditWindow(1 << 20, Duration.ZERO);
    assertThat(window.recordBatch(1500, 0)).isFalse();
    window.recordCredit(Credit.createCongestionSignal(new Channel(0, 0, 1, 0)), 1);
    assertThat(window.recordBatch(40, 2)).isTrue();
    assertThat(window.isExhausted()).isFalse();
    assertThat(window.isOverdrawn()).isFalse();
  }

  @Property(seed = "4", tries = 200)
  void waitsOnlyForACreditThatWasRequested(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    CreditWindow window = new CreditWindow(16 << 10, Duration.ofMillis(random.nextInt(100)));
    Queue<Long> requests = new ArrayDeque<>();
    long nowNanos = random.nextLong();
    for (int step = 0; step < 500; step++) {
      nowNanos += random.nextLong(1L << random.nextInt(34));
      if (random.nextInt(20) == 0) {
        window.recordCredit(Credit.createCongestionSignal(new Channel(0, 0, 1, 0)), nowNanos);
      } else if (requests.isEmpty() || random.nextBoolean()) {
        if (window.recordBatch(1 + random.nextInt(1 << random.nextInt(20)), nowNanos))
          requests.add(window.getSentByteCount());
      } else {
        window.recordCredit(
            new Credit(
                new Channel(0, 0, 1, 0),
                requests.remove(),
                random.nextBoolean(),
                random.nextInt(1 << 30)),
            nowNanos);
      }
      assertThat(window.isExhausted() && requests.isEmpty()).isFalse();
      assertThat(window.getBatchBytes()).isBetween(1, 4 << 10);
    }
  }
}
