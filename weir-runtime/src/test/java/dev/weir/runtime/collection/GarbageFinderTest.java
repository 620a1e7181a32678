package dev.weir.runtime.collection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A listing reports each missing object that was written, and no name that is only reserved. */
class GarbageFinderTest {
  private static final long EPOCH = 2;

  private final ObjectStore objects;
  private final GarbageFinder finder;

  GarbageFinderTest(@TempDir Path directory) throws IOException {
    objects = new DirectoryObjectStore(directory).withPrefix("jobs/job/");
    finder = new GarbageFinder(objects, Runnable::run);
  }

  @Test
  void reportsReservedNameOnlyAfterItsWrite() throws IOException {
    String name = ObjectNames.createName(5, EPOCH, "merge0-0");
    assertThat(listSuspectsAfter(5, List.of(), List.of(name))).isEmpty();
    assertThat(listSuspectsAfter(6, List.of(), List.of())).isEmpty();
    assertThat(listSuspectsAfter(7, List.of(name), List.of())).containsExactly(name);
    assertThat(listSuspectsAfter(8, List.of(), List.of())).containsExactly(name);
  }

  @Test
  void reportsRestoredWrittenAndSpilledObjects() throws IOException {
    String restored = ObjectNames.createName(4, EPOCH - 1, "table");
    String shared =
        ObjectNames.createSharedName("jobs/other/" + ObjectNames.createName(5, EPOCH, "table"));
    String written = ObjectNames.createName(5, EPOCH, "table");
    String spilled = ObjectNames.createName(6, EPOCH, "spilled-state");
    assertThat(listSuspectsAfter(5, List.of(written, spilled), List.of(restored, shared, written)))
        .containsExactlyInAnyOrder(restored, shared, written);
    assertThat(listSuspectsAfter(6, List.of(), List.of(spilled)))
        .containsExactlyInAnyOrder(restored, shared, written, spilled);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6})
  void reportsConfirmedTryOfAReservedNameOnlyIfItIsLost(int uploadCheckpoint) throws IOException {
    ObjectTracker tracker = new ObjectTracker(objects);
    String name = ObjectNames.createName(5, EPOCH, "merge0-0");
    for (int checkpoint = 4; checkpoint <= 8; checkpoint++) {
      if (checkpoint == uploadCheckpoint) {
        UploadNames names = new UploadNames(name);
        tracker.putObject(names.get(), new byte[1]); // A try that timed out has left its object.
        tracker.uploadObject(names, new byte[1]);
      }
      ObjectChanges changes = tracker.takeChanges(checkpoint < 5 ? Set.of() : Set.of(name));
      assertThat(listSuspectsAfter(checkpoint, changes)).isEmpty();
    }
    objects.deleteObjects(List.of(name + "-try2"));

    assertThat(listSuspectsAfter(9, tracker.takeChanges(Set.of(name))))
        .containsExactly(name + "-try2");
    assertThat(listSuspectsAfter(10, tracker.takeChanges(Set.of()))).isEmpty();
  }

  private List<String> listSuspectsAfter(
      long checkpoint, List<String> writtenNames, List<String> addedNames) throws IOException {
    return listSuspectsAfter(checkpoint, new ObjectChanges(writtenNames, addedNames, List.of()));
  }

  private List<String> listSuspectsAfter(long checkpoint, ObjectChanges changes)
      throws IOException {
    CheckpointRef ref =
        new CheckpointRef(
            checkpoint, null, ObjectNames.createName(checkpoint, EPOCH, "manifest"), 0);
    finder.applyChanges(new SavedChanges(EPOCH, ref, List.of(changes)));
    return finder.listCandidates(new ObjectAudit(objects));
  }
}
