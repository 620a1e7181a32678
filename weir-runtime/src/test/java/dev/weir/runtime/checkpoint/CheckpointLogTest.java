package dev.weir.runtime.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.state.storage.ObjectNames;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class CheckpointLogTest {
  @Test
  void staysSmallWithThousandsOfUnpublishedCheckpoints() {
    OutputShape output =
        new OutputShape(
            Stream.of("default", "lake")
                .map(
                    name ->
                        new OutputShape.SinkShape(
                            name, name, List.of(name), 0, List.of(), List.of()))
                .toList(),
            10_000,
            1,
            1,
            null,
            Map.of());
    JobShape shape =
        new JobShape(
            "type", Map.of(), null, null, Map.of(), "", Map.of(), null, Map.of(), null, output, "",
            List.of(), null);
    CheckpointLog log = CheckpointLog.EMPTY;
    for (int checkpoint = 1; checkpoint <= 5000; checkpoint++) {
      String id = new UUID(checkpoint, checkpoint).toString();
      CheckpointManifest manifest =
          new CheckpointManifest("job", checkpoint, id, shape, List.of(), List.of(), List.of())
              .withBacklog(log);
      String name = ObjectNames.createName(checkpoint, 1, "manifest-" + id);
      log =
          log.withSaved(manifest.createRef(name, 1_800_000_000_000L), manifest)
              .withPublished("default", null);

      assertThat(RecordJson.encodeRecord(log).length).isLessThan(8000);
    }
    assertThat(log.countBacklog("lake")).isEqualTo(5000);
    assertThat(log.getPublishedNumber()).isEqualTo(5000);
    assertThat(log.getCompletedNumber()).isZero();
  }
}
