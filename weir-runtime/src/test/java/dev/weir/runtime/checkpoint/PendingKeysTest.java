package dev.weir.runtime.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.state.KeyGroups;
import dev.weir.state.StateHandle;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PendingKeysTest {
  @ParameterizedTest
  @CsvSource({
    // hasCheckpoint, hasOrigin, predatesScans, expected
    "false, false, false, true",
    "true, true, true, true",
    "true, true, false, false",
    "true, false, true, false"
  })
  void scansStateThatTheOutputMayLack(
      boolean hasCheckpoint, boolean hasOrigin, boolean predatesScans, boolean expected) {
    StateHandle handle = new StateHandle(KeyGroups.getRange(0, 1), "data/root", 0, 10, 0, 0, 0);
    OperatorSnapshot operator =
        new OperatorSnapshot(
            "count", 0, List.of(handle), null, predatesScans ? null : List.of(), HeldRecords.NONE);
    JobShape shape =
        new JobShape(
            "type", Map.of(), null, null, Map.of(), "", Map.of(), null, Map.of(), null, null, "",
            List.of(), null);
    CheckpointManifest manifest =
        new CheckpointManifest("job", 5, null, shape, List.of(), List.of(operator), List.of());
    CheckpointRef ref = manifest.createRef("data/manifest", 0);
    CheckpointLog log =
        new CheckpointLog(6, ref, List.of(), hasCheckpoint ? ref : null, List.of(), Map.of());
    JobRecord job =
        JobRecord.createEmpty("name", "job", 1)
            .withCheckpoints(log)
            .withOrigin(hasOrigin ? new JobRecord.Origin("parent", 5, false) : null);

    assertThat(manifest.resolvePendingKeys(job).hasPendingKeys()).isEqualTo(expected);
  }
}
