package dev.weir.runtime.staging;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class IntakeGateTest {
  private final AtomicInteger requestCount = new AtomicInteger();
  private final IntakeGate gate = new IntakeGate(100, requestCount::incrementAndGet);

  @Test
  void requestsOneCheckpointAtHalfOfTheLimitAndClosesAtTheLimit() {
    gate.addStagedBytes(1, 50);
    assertThat(gate.awaitsCheckpoint()).isFalse();
    gate.addStagedBytes(1, 50);
    assertThat(gate.awaitsCheckpoint()).isTrue();
    assertThat(gate.isClosed(1, false)).isFalse();
    gate.addStagedBytes(1, 1);
    assertThat(gate.isClosed(1, false)).isTrue();
    assertThat(gate.getRequestedCheckpoint()).isEqualTo(1);
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void neverStopsATaskBeforeTheBarrierOfATriggeredCheckpoint() {
    gate.addStagedBytes(1, 1000);
    gate.recordTrigger(1, 0);
    assertThat(gate.isClosed(1, true)).isFalse();
    assertThat(gate.awaitsCheckpoint()).isFalse();
  }

  @Test
  void countsEachCheckpointSeparately() {
    gate.addStagedBytes(1, 101);
    gate.recordTrigger(1, 0);
    assertThat(gate.isClosed(2, false)).isFalse();
    gate.addStagedBytes(2, 101);
    assertThat(gate.isClosed(2, false)).isTrue();
    gate.recordTrigger(2, 0);
    assertThat(gate.isClosed(3, false)).isFalse();
  }

  @Test
  void fullStateClosesTheGateAndRequestsACheckpoint() {
    assertThat(gate.isClosed(7, true)).isTrue();
    assertThat(gate.getRequestedCheckpoint()).isEqualTo(7);
  }
}
