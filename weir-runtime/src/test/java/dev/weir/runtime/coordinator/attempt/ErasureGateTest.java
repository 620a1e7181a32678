package dev.weir.runtime.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.sink.Erasure;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.protocol.ErasureStep;
import dev.weir.runtime.protocol.ErasureStep.Phase;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ErasureGateTest {
  private final ErasureGate gate =
      new ErasureGate(
          JobRecord.createEmpty("job", "id", 1)
              .withErasure(new Erasure("totals", "7"), false)
              .spec(),
          0);

  @Test
  void hasNoStepWithoutConfirmedEndsOrFinishedInput() {
    assertThat(gate.findNextStep(false)).isEmpty();
    assertThat(gate.findNextStep(true)).map(ErasureStep::phase).contains(Phase.APPLY);
  }

  @Test
  void advancesOnceASavedCheckpointHasReachedTheEnds() {
    gate.recordEndOffsets(Map.of("input", Map.of(0, 90L)));

    assertThat(saveCheckpoint(89)).isEqualTo(Phase.CATCH_UP);
    assertThat(gate.needsCheckpoint(false, Long.MAX_VALUE)).isFalse();
    assertThat(saveCheckpoint(90)).isEqualTo(Phase.PREPARE);
    assertThat(gate.needsCheckpoint(false, 0)).isTrue();
    assertThat(saveCheckpoint(90)).isEqualTo(Phase.APPLY);
  }

  @Test
  void waitsForAPartitionWithoutAnEnd() {
    gate.recordEndOffsets(Map.of("input", Map.of()));

    assertThat(saveCheckpoint(90)).isEqualTo(Phase.CATCH_UP);
  }

  private Phase saveCheckpoint(long offset) {
    PartitionState saved =
        new PartitionState(new PartitionPosition(0, offset, false, ""), 0, 0, null, null);
    gate.recordTrigger(0);
    gate.recordStep(List.of(new SourceSnapshot("input", List.of(saved))));
    return gate.findNextStep(false).orElseThrow().phase();
  }
}
