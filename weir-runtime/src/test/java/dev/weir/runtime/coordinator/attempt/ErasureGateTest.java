package dev.weir.runtime.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.source.EndOffset;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.coordinator.attempt.ErasureGate.Status;
import dev.weir.runtime.protocol.AttemptMetrics.InputSample;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ErasureGateTest {
  private final ErasureGate gate = new ErasureGate(1, 0);

  @Test
  void ignoresEndOffsetsThatMayPrecedeTheCommand() {
    assertThat(computeStatus(1000, new EndOffset(0, 10, 1), 10, true)).isEqualTo(Status.WAITING);
    assertThat(computeStatus(1500, new EndOffset(0, 10, 400), 10, true)).isEqualTo(Status.WAITING);
    assertThat(computeStatus(2000, new EndOffset(0, 10, 0), 10, true)).isEqualTo(Status.WAITING);
    assertThat(computeStatus(2500, new EndOffset(0, 90, 100), 10, true))
        .isEqualTo(Status.NEEDS_CHECKPOINT);
  }

  @Test
  void opensAtTheTargetAlthoughTheJobStaysBehind() {
    assertThat(computeStatus(1000, new EndOffset(0, 70, 1), 10, false)).isEqualTo(Status.WAITING);
    assertThat(computeStatus(1500, new EndOffset(0, 80, 1), 80, false)).isEqualTo(Status.WAITING);
    assertThat(computeStatus(2000, new EndOffset(0, 90, 1), 89, false)).isEqualTo(Status.WAITING);
    assertThat(computeStatus(2500, new EndOffset(0, 500, 1), 90, false)).isEqualTo(Status.OPEN);
  }

  @Test
  void waitsForRecordsBehindAnOpenTransactionButNotForLaterOnes() {
    assertThat(computeStatus(1000, new EndOffset(0, 10, 1), 10, true)).isEqualTo(Status.WAITING);
    assertThat(computeStatus(1500, new EndOffset(0, 10, 1), 10, true)).isEqualTo(Status.WAITING);
    assertThat(computeStatus(2000, new EndOffset(0, 10, 100, true), 10, true))
        .isEqualTo(Status.WAITING);
    assertThat(computeStatus(3000, new EndOffset(0, 10, 1100, true), 10, true))
        .isEqualTo(Status.WAITING);
    assertThat(computeStatus(4000, new EndOffset(0, 20, 100, true), 20, true))
        .isEqualTo(Status.OPEN);
  }

  private Status computeStatus(
      long clockMillis, EndOffset end, long savedOffset, boolean isCaughtUp) {
    PartitionPosition position = new PartitionPosition(0, savedOffset, false, "");
    PartitionState saved = new PartitionState(position, 0, 0, null, null);
    return gate.computeStatus(
        List.of(new InputSample("worker", clockMillis, Map.of("input", List.of(end)))),
        List.of(new SourceSnapshot("input", List.of(saved))),
        isCaughtUp);
  }
}
