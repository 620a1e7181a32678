package dev.weir.runtime.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.exchange.Channel;
import dev.weir.runtime.exchange.ExchangeMessage;
import dev.weir.runtime.exchange.ExchangeMessage.Batch;
import dev.weir.runtime.exchange.ExchangeMessage.Progress;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class AlignedInputTest {
  private static final int SENDER_COUNT = 3;

  @Property(seed = "1", tries = 300)
  void releasesEachBatchInOrderBetweenItsBarriers(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    AlignedInput input = new AlignedInput(1, Duration.ZERO);
    long[] senderCheckpoints = {1, 1, 1};
    long[] sentCounts = new long[SENDER_COUNT];
    long[] receivedCounts = new long[SENDER_COUNT];
    long checkpoint = 1;
    for (int step = 0; step < 1500; step++) {
      int sender = random.nextInt(SENDER_COUNT);
      int action = step < 1000 ? random.nextInt(10) : 9;
      if (action < 4) {
        input.addMessage(createBatch(sender, senderCheckpoints[sender], ++sentCounts[sender]), 0);
      } else if (action == 4 && senderCheckpoints[sender] == checkpoint) {
        senderCheckpoints[sender]++;
        if (Arrays.stream(senderCheckpoints).min().orElseThrow() > checkpoint)
          input.addMessage(createProgress(checkpoint), 0);
      } else if (step == 1000
          && Arrays.stream(senderCheckpoints).min().orElseThrow() == checkpoint) {
        input.addMessage(createProgress(checkpoint), 0);
      } else {
        ExchangeMessage message = input.pollMessage();
        if (message instanceof Batch batch) {
          assertThat(batch.checkpoint()).isEqualTo(checkpoint);
          assertThat(batch.sentByteCount())
              .isEqualTo(++receivedCounts[batch.channel().senderTask()]);
        } else if (message instanceof Progress progress) {
          assertThat(progress.barrier()).isEqualTo(checkpoint++);
          input.passBarrier(0);
        }
      }
    }
    assertThat(receivedCounts).isEqualTo(sentCounts);
  }

  @Example
  void heldBatchesPrecedeLaterWatermarksAndAreMarked() {
    AlignedInput input = new AlignedInput(1, Duration.ZERO);
    Batch heldBatch = createBatch(0, 2, 1);
    input.addMessage(heldBatch, 0);
    assertThat(input.pollMessage()).isNull();
    input.addMessage(createProgress(1), 0);
    input.addMessage(createProgress(Progress.NO_BARRIER), 0);
    assertThat(input.pollMessage()).isEqualTo(createProgress(1));
    input.passBarrier(0);
    input.addMessage(createBatch(0, 2, 2), 0);
    assertThat(input.pollMessage()).isSameAs(heldBatch);
    assertThat(input.wasHeld()).isTrue();
    assertThat(input.pollMessage()).isEqualTo(createProgress(Progress.NO_BARRIER));
    assertThat(input.pollMessage()).isInstanceOf(Batch.class);
    assertThat(input.wasHeld()).isFalse();
  }

  @Example
  void reportsCongestionForALongQueueButNotForAlignment() {
    long second = 1_000_000_000;
    AlignedInput input = new AlignedInput(1, Duration.ZERO);
    input.addMessage(createBatch(0, 2, 1), 0);
    assertThat(input.isCongested(10 * second)).isFalse();
    input.passBarrier(10 * second);
    assertThat(input.isCongested(10 * second)).isFalse();
    assertThat(input.isCongested(11 * second)).isTrue();
    input.pollMessage();
    assertThat(input.isCongested(11 * second)).isFalse();
  }

  @Example
  void refusesABatchOfAnyOtherCheckpoint() {
    for (long checkpoint : new long[] {4, 7}) {
      assertThatThrownBy(
              () -> new AlignedInput(5, Duration.ZERO).addMessage(createBatch(0, checkpoint, 1), 0))
          .hasMessageContaining("A batch of checkpoint " + checkpoint);
    }
  }

  private static Batch createBatch(int sender, long checkpoint, long sequenceNumber) {
    return new Batch(
        new Channel(0, sender, 1, 0), checkpoint, sequenceNumber, false, new byte[1], 0, 1);
  }

  private static Progress createProgress(long barrier) {
    return new Progress(1, barrier, 0, Long.MAX_VALUE, 0);
  }
}
