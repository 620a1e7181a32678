package dev.weir.runtime.collection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.ColdStartLog;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The record is at epoch 2, and has saved checkpoint 10. */
final class LeftoverTest {
  private static final JobRecord RECORD =
      JobRecord.createEmpty("job", "id", 1)
          .withNextEpoch(1, 1)
          .withCheckpoints(
              CheckpointLog.EMPTY.withRestorePoint(new CheckpointRef(10, null, "manifest", 0)))
          .withNextEpoch(1, 1)
          .withColdStarts(new ColdStartLog(1, "own", 0, List.of()));

  @TempDir Path directory;

  @Test
  void findsOnlyUnsavedObjectsOfEndedAttemptsOfItsOwnStart() throws IOException {
    assertThat(
            findLeftovers(
                createName(10, 1, "own"),
                createName(11, 1, "own"),
                createName(11, 1, "other"),
                ObjectNames.createName(11, 1, "manifest"),
                createName(13, 2, "own")))
        .containsExactly(createName(11, 1, "own"));
  }

  /** The output check may have passed, if the only sink that is ahead is down. */
  @Test
  void findsNoneIfTheRecordHasLostWrites() throws IOException {
    assertThat(findLeftovers(createName(20, 1, "own"), ObjectNames.createName(20, 1, "manifest")))
        .isEmpty();
  }

  private static String createName(long checkpoint, long epoch, String startId) {
    return ObjectNames.Namer.create(epoch, startId, "nonce").createName(checkpoint, "bundle-0-0");
  }

  private List<String> findLeftovers(String... names) throws IOException {
    try (ObjectStore objects = new DirectoryObjectStore(directory)) {
      for (String name : names) objects.putObject(name, new byte[1]);
      GarbageFinder finder = new GarbageFinder(objects, Runnable::run);
      var _ = finder.listCandidates(new ObjectAudit(objects));
      return finder.takeLeftovers(RECORD, List.of());
    }
  }
}
