package dev.weir.runtime.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TransientQueuesTest {
  /** The clock overflows during each test. */
  private long nowNanos = Long.MAX_VALUE;

  /** The target queue time is 147 ms, and the least peak 72 ms. */
  private final TransientQueues queues = new TransientQueues(2, new FlushPolicy(12), nowNanos);

  @Test
  void acceptsOnlyAShortQueueBeforeAnyHasDrained() {
    assertThat(measureTransientMillis(1, 0, 200)).isZero();
    assertThat(measureTransientMillis(0, 1000, 200)).isEqualTo(200);
    assertThat(measureTransientMillis(0, 0, 300)).isZero();
  }

  @Test
  void acceptsQueueLikeOneThatAnotherLocalTaskHasDrained() {
    assertThat(measureTransientMillis(0, 0, 1000)).isZero();
    measureTransientMillis(0, 1000, 1);

    assertThat(measureTransientMillis(1, 0, 2000)).isEqualTo(1500);
  }

  @Test
  void acceptsNoQueueOfATaskThatStaysMostlyBusy() {
    measureTransientMillis(0, 0, 1000);
    measureTransientMillis(0, 1000, 1);
    for (int count = 0; count < 20; count++) measureTransientMillis(0, 200, 600);

    assertThat(measureTransientMillis(0, 200, 600)).isZero();
  }

  @Test
  void learnsNothingFromABacklogWithShortQueues() {
    for (int count = 0; count < 50; count++) measureTransientMillis(0, 0, 140);

    assertThat(measureTransientMillis(0, 7000, 1000)).isZero();
  }

  @Test
  void forgetsQueueThatDrainedLongAgo() {
    measureTransientMillis(0, 0, 1000);

    assertThat(measureTransientMillis(0, 60_000, 1000)).isZero();
  }

  private long measureTransientMillis(int taskIndex, long idleMillis, long queueMillis) {
    long requestNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(idleMillis);
    nowNanos = requestNanos + TimeUnit.MILLISECONDS.toNanos(queueMillis);
    return TimeUnit.NANOSECONDS.toMillis(queues.recordCredit(taskIndex, requestNanos, nowNanos));
  }
}
