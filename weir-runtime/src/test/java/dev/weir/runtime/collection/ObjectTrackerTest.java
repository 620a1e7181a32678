package dev.weir.runtime.collection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ObjectTrackerTest {
  private boolean isDown = true;

  @Test
  void keepsBoundedNamesThroughAnOutageAndReportsTheStoredOne() throws IOException {
    ObjectTracker tracker = new ObjectTracker(createStore());
    UploadNames names = new UploadNames(ObjectNames.createName(1, 1, "table"));
    long failureCount = 2L * ObjectTracker.MAX_FAILED_NAME_COUNT;
    for (long count = 0; count < failureCount; count++)
      assertThatIOException().isThrownBy(() -> tracker.uploadObject(names, new byte[1], 1));
    isDown = false;

    String storedName = tracker.uploadObject(names, new byte[1], 1);

    assertThat(tracker.takeChanges(Set.of()).writtenNames())
        .hasSize(ObjectTracker.MAX_FAILED_NAME_COUNT + 1)
        .endsWith(storedName);
    assertThat(tracker.takeRequestCounts()).containsEntry("put", failureCount + 1);
  }

  @Test
  void deletesObjectWhoseUploadEndsAfterItsAttempt(@TempDir Path directory) throws IOException {
    try (ObjectStore store = new DirectoryObjectStore(directory)) {
      ObjectTracker tracker = new ObjectTracker(store);
      String reportedName = ObjectNames.createName(1, 1, "table");
      tracker.putObject(reportedName, new byte[1]);
      var _ = tracker.takeChanges(Set.of(reportedName));
      tracker.deleteUnreportedObjects();

      var _ =
          tracker.uploadObject(new UploadNames(ObjectNames.createName(2, 1, "table")), new byte[1]);
      tracker.putObject(ObjectNames.createName(2, 1, "bundle"), new byte[1]);

      assertThat(store.listObjects(ObjectNames.DATA_PREFIX))
          .extracting(ObjectInfo::name)
          .containsExactly(reportedName);
    }
  }

  @Test
  void deletesTryThatTheStoreCompletesAfterItsHedge() throws IOException {
    List<Object> deletions = new ArrayList<>();
    ObjectTracker tracker =
        new ObjectTracker(
            (ObjectStore)
                Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {ObjectStore.class},
                    (_, _, arguments) -> {
                      if (arguments[0] instanceof Supplier<?> names)
                        return List.of(names.get(), names.get()).getLast();
                      return deletions.add(arguments[0]);
                    }));
    String firstName = ObjectNames.createName(1, 1, "table");
    var _ =
        tracker.takeChanges(
            Set.of(tracker.uploadObject(new UploadNames(firstName), new byte[1], 1)));

    tracker.deleteUnconfirmedTries();

    assertThat(deletions).containsExactly(List.of(firstName));
  }

  /** The store serves only {@code uploadObject}, with one try for each call. */
  private ObjectStore createStore() {
    return (ObjectStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, _, arguments) -> {
              Object name = ((Supplier<?>) arguments[0]).get();
              if (isDown) throw new IOException("Connection refused");
              return name;
            });
  }
}
