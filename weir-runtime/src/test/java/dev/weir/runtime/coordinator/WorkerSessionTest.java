package dev.weir.runtime.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WorkerSessionTest {
  private final WorkerSession session = RestartPolicyTest.createSession("worker");

  @Test
  void smallClusterKeepsTheUsualTimeout() {
    session.recordDeployment(12);
    assertThat(session.getSuspicionTickCount()).isEqualTo(Timeouts.SUSPICION_TICKS);
  }

  @Test
  void largeClusterExtendsTheTimeoutOnlyAfterTheFirstDeployment() {
    session.recordDeployment(205);
    assertThat(session.getSuspicionTickCount()).isEqualTo(Timeouts.SUSPICION_TICKS + 17);

    for (int tick = 0; tick < Timeouts.countTicks(Duration.ofSeconds(20)); tick++)
      session.countTick();
    session.recordDeployment(204);
    assertThat(session.getSuspicionTickCount()).isEqualTo(Timeouts.SUSPICION_TICKS);
  }
}
