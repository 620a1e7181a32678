package dev.weir.state;

import static dev.weir.state.TestTask.createValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.state.snapshot.SnapshotCopier;
import dev.weir.state.storage.ObjectNames;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bounds the requests of a restore, and the bytes of the refill that follows it. */
class RestoreCostTest {
  private static final long MIB = 1 << 20;
  private static final int CHECKPOINT_COUNT = 4;
  private static final int KEY_COUNT = 2000;

  @TempDir Path cacheDirectory;

  @Test
  void rollsBackWithoutRequest() throws IOException {
    try (TestStores stores = createStores()) {
      writeCheckpoints(stores).writeValues(KEY_COUNT, 77);
      stores.copySnapshot().uploadSnapshot(); // It is uploaded and never saved.
      stores.objects.readCount.set(0);
      for (int rollback = 0; rollback < 10; rollback++) {
        checkValues(stores.restoreTask()).writeValues(KEY_COUNT, 78);
        stores.copySnapshot().uploadSnapshot();
      }
      assertThat(stores.objects.readCount).hasValue(0);
    }
  }

  @Test
  void rehearsesWithoutRequestAndLeavesTheStateAndItsLocalFiles() throws IOException {
    try (TestStores stores = createStores()) {
      TestTask task = writeCheckpoints(stores);
      long nativeBytes = stores.backend.getNativeByteCount();
      stores.objects.readCount.set(0);
      stores.rehearseRestore();
      assertThat(stores.backend.getNativeByteCount()).isEqualTo(nativeBytes);
      checkValues(task);
      checkValues(stores.restoreTask());
      assertThat(stores.objects.readCount).hasValue(0);

      stores.backend.deleteLocalFiles("job");
      stores.rehearseRestore();
      assertThat(stores.objects.readCount).as("only the root").hasValue(1);
    }
  }

  @Test
  void keepsRemoteIndexesAndBlocksThroughRollback() throws IOException {
    try (TestStores stores = new TestStores(null, 256 * MIB, 0)) {
      stores.restoreTask().writeHistory(5000, 1);
      stores.takeCheckpoint();
      checkHistory(stores.restoreTask(), 9);
      stores.objects.readCount.set(0);
      checkHistory(stores.restoreTask(), 9);
      assertThat(stores.objects.readCount).hasValue(0);
    }
  }

  @Test
  void restoresOnEmptyDiskWithOneRequestForEachObjectAndKeepsTheTables() throws IOException {
    try (TestStores stores = createStores()) {
      writeCheckpoints(stores);
      stores.backend.deleteLocalFiles("job");
      assertThat(cacheDirectory).isEmptyDirectory();
      stores.objects.readCount.set(0);
      checkValues(stores.restoreTask());
      stores.runBackgroundJobs();
      assertThat(stores.objects.readCount)
          .as("the root, and the rows and timers of each checkpoint together")
          .hasValue(1 + CHECKPOINT_COUNT);

      checkValues(stores.restoreTask());
      assertThat(stores.objects.readCount).hasValue(1 + CHECKPOINT_COUNT);
    }
  }

  /** No background job runs, as if the snapshot store were slow. Each needs a thread. */
  @Test
  void limitsTheReadsThatAllRestoresStartAhead() throws IOException {
    try (TestStores stores = createStores()) {
      writeCheckpoints(stores);
      for (int restore = 0; restore < 300; restore++) {
        stores.backend.deleteLocalFiles("job");
        stores.restoreTask();
      }
      assertThat(stores.getBackgroundJobCount())
          .isBetween(100, TieredStateBackend.MAX_RUNNING_READ_AHEADS + 10);
    }
  }

  @Test
  void refillsEmptyDiskInProportionToCheckpoints() throws IOException {
    try (TestStores stores = createStores()) {
      stores.restoreTask().writeHistory(100_000, 1);
      long historyBytes = stores.takeCheckpoint().stateByteCount();
      stores.backend.deleteLocalFiles("job");
      TestTask task = stores.restoreTask();
      stores.objects.readBytes.set(0);
      long requestBytes = 64 << 10;
      for (int count = 1; count <= historyBytes / requestBytes + 1; count++) {
        task.writeValues(1, count);
        stores.takeCheckpoint();
        assertThat(stores.objects.readBytes)
            .as("the credit, and the collector's roots")
            .hasValueLessThan(count * (requestBytes + 1024));
      }
      stores.objects.readCount.set(0);
      checkHistory(task, 4000);
      assertThat(stores.objects.readCount).hasValue(0);
    }
  }

  @Test
  void refillsWholeDiskAfterIdleInterval() throws IOException {
    try (TestStores stores = createStores()) {
      stores.restoreTask().writeHistory(100_000, 1);
      stores.takeCheckpoint();
      stores.backend.deleteLocalFiles("job");
      TestTask task = stores.restoreTask();
      stores.takeCheckpoint();
      assertThat(cacheDirectory).isEmptyDirectory();
      stores.takeCheckpoint();
      stores.objects.readCount.set(0);
      checkHistory(task, 4000);
      assertThat(stores.objects.readCount).hasValue(0);
    }
  }

  @Test
  void startsFromSharedSnapshotWithItsLocalFilesAndWritesOnlyTheRoot() throws IOException {
    try (TestStores stores = createStores()) {
      KeyGroupRange range = KeyGroups.getRange(0, 1);
      List<StateHandle> handles;
      try (KeyedStore store =
          stores.backend.openStore(
              new StoreSpec(
                  "a",
                  stores.objects.withPrefix("jobs/a/"),
                  "task",
                  range,
                  new ObjectNames.Namer(1, "a"),
                  1,
                  List.of()))) {
        TestTask.declareStates(store).writeHistory(50_000, 1);
        handles = List.of(TestStores.copySnapshot(store, 1, () -> {}).uploadSnapshot());
      }
      stores.objects.writtenBytes.set(0);
      handles =
          List.copyOf(
              new SnapshotCopier(stores.objects, "jobs/a/", "jobs/b/", "data/b-")
                  .shareSnapshots(handles)
                  .values());
      handles =
          List.copyOf(
              new SnapshotCopier(stores.objects, "jobs/b/", "jobs/c/", "data/c-")
                  .shareSnapshots(handles)
                  .values());
      assertThat(stores.objects.writtenBytes).hasValueLessThan(2048);
      stores.objects.readCount.set(0);
      try (KeyedStore store =
          stores.backend.openStore(
              new StoreSpec(
                  "c",
                  stores.objects.withPrefix("jobs/c/"),
                  "task",
                  range,
                  new ObjectNames.Namer(1, "c"),
                  2,
                  handles))) {
        checkHistory(TestTask.declareStates(store), 4000);
      }
      assertThat(stores.objects.readCount).as("only the root").hasValue(1);

      handles =
          List.copyOf(stores.copySnapshots("jobs/c/", "jobs/d/", "data/d-", handles).values());
      stores.objects.objects.keySet().removeIf(name -> !name.startsWith("jobs/d/"));
      assertThat(Snapshots.verifySnapshot(stores.objects.withPrefix("jobs/d/"), handles.getFirst()))
          .anyMatch(summary -> summary.entryCount() == 50_000);
    }
  }

  private TestStores createStores() {
    return new TestStores(cacheDirectory, 256 * MIB, 64 * MIB);
  }

  /** Each checkpoint adds its own keys, each with a value and a timer. */
  private static TestTask writeCheckpoints(TestStores stores) throws IOException {
    TestTask task = stores.restoreTask();
    for (long key = 0; key < KEY_COUNT; key++) {
      task.selectKey(key);
      task.values().getFirst().setValue(createValue(key));
      task.store().registerTimer(key);
      if ((key + 1) % (KEY_COUNT / CHECKPOINT_COUNT) == 0) stores.takeCheckpoint();
    }
    return task;
  }

  private static TestTask checkValues(TestTask task) {
    for (long key = 0; key < KEY_COUNT; key++) {
      assertThat(task.store().selectDueTimer(Long.MAX_VALUE)).isTrue();
      assertThat(task.values().getFirst().getValue()).isEqualTo(createValue(key));
    }
    return task;
  }

  private static void checkHistory(TestTask task, long key) {
    task.selectKey(key);
    assertThat(task.history().getValue(1)).isEqualTo(createValue(key));
  }
}
