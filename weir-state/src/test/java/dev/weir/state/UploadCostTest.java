package dev.weir.state;

import static dev.weir.state.TestTask.createValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.codec.Codecs;
import dev.weir.api.state.TimeMapState;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bounds the requests and bytes of each checkpoint of several tasks on one worker. */
class UploadCostTest {
  private final MemoryObjectStore objects = new MemoryObjectStore();
  private final Queue<Runnable> backgroundJobs = new ArrayDeque<>();
  private final TieredStateBackend backend =
      new TieredStateBackend(new StateSettings(null, 8 << 20, 0), backgroundJobs::add);
  private final List<TestTask> tasks = new ArrayList<>();
  private List<StateHandle> handles = List.of();
  private long checkpoint;

  @AfterEach
  void closeStores() {
    tasks.forEach(task -> task.store().close());
    tasks.clear();
  }

  @Test
  void storesAllSmallTablesAndRootsWithOneRequest() throws IOException {
    restoreTasks(4);
    for (long key = 0; key < 400; key++) {
      TestTask task = selectKey(key);
      task.values().getFirst().setValue(createValue(key));
      task.history().putValue(1, createValue(-key));
      task.store().registerTimer(5);
    }
    takeCheckpoint();
    assertThat(objects.triedNames).hasSize(1);
    takeCheckpoint();
    assertThat(objects.triedNames).as("after a checkpoint without changes").hasSize(1);

    restoreTasks(3);
    for (long key = 0; key < 400; key++) {
      TestTask task = selectKey(key);
      assertThat(task.values().getFirst().getValue()).isEqualTo(createValue(key));
      assertThat(task.history().getValue(1)).isEqualTo(createValue(-key));
      assertThat(task.store().selectDueTimer(5)).isTrue();
    }
  }

  @Test
  void storesNoTombstonesOfFiredTimers() throws IOException {
    restoreTasks(2);
    for (long key = 0; key < 4000; key++) selectKey(key).store().registerTimer(5 + key % 2);
    takeCheckpoint();
    assertThat(fireTimers(5)).isEqualTo(2000);
    takeCheckpoint();
    assertThat(handles).extracting(StateHandle::changedByteCount).containsOnly(0L);

    restoreTasks(3);
    assertThat(fireTimers(5)).isZero();
    assertThat(fireTimers(6)).isEqualTo(2000);
  }

  private int fireTimers(long watermark) {
    int count = 0;
    for (TestTask task : tasks) {
      while (task.store().selectDueTimer(watermark)) count++;
    }
    return count;
  }

  @Test
  void compactsSmallRunsWithoutFurtherRequests() throws IOException {
    int keyCount = 600;
    int checkpointCount = 300;
    restoreTasks(2);
    for (long step = 0; step < checkpointCount; step++) {
      for (long key = step % 15; key < keyCount; key += 15) {
        TestTask task = selectKey(key);
        task.values().getFirst().setValue(createValue(key + step));
        task.store().registerTimer(step / 100);
      }
      selectKey(step).history().putValue(1, createValue(step));
      takeCheckpoint();
      assertThat(objects.objects).as("the bundles in use").hasSizeLessThan(50);
    }
    assertThat(objects.triedNames).hasSize(checkpointCount);

    restoreTasks(3);
    for (long key = 0; key < keyCount; key++) {
      TestTask task = selectKey(key);
      long lastStep = checkpointCount - 15 + key % 15;
      assertThat(task.values().getFirst().getValue()).isEqualTo(createValue(key + lastStep));
      assertThat(task.history().getValue(1))
          .isEqualTo(key < checkpointCount ? createValue(key) : null);
    }
  }

  @Test
  void spreadsNestedRootsOverCheckpointsAfterARestore() throws IOException {
    int keyCount = 5000;
    int parallelism = 64;
    restoreTasks(1);
    for (long time = 1; time <= 5; time++) {
      tasks.getFirst().writeHistory(keyCount, time);
      takeCheckpoint();
    }
    restoreTasks(parallelism);
    for (int step = 1; step <= 5; step++) {
      objects.triedNames.clear();
      takeCheckpoint();
      assertThat(objects.triedNames.stream().filter(name -> name.endsWith("-packs")))
          .hasSize(step <= 4 ? parallelism / 4 : 0);
    }

    restoreTasks(2);
    for (long key = 0; key < keyCount; key += 7)
      assertThat(selectKey(key).history().getValue(3)).isEqualTo(createValue(3 * key));
  }

  /** Every key changes in each checkpoint, and a third of them close a window in every fourth. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5, 16})
  void uploadsAtMostOneAndAHalfTimesTheChangesInEachCheckpoint(int parallelism) throws IOException {
    int keyCount = 20_000;
    long windowCount = 40;
    restoreTasks(parallelism);
    List<TimeMapState<Long>> windows = new ArrayList<>();
    for (TestTask task : tasks) {
      windows.add(task.store().declareTimeMapState("windows", Codecs.LONG, Duration.ofDays(1)));
    }
    for (long step = 0; step < 4 * windowCount; step++) {
      for (long key = 0; key < keyCount; key++) {
        TestTask task = selectKey(key);
        task.values().getFirst().setValue(createValue(key + step));
        if (step % 4 == 0) task.history().putValue(step, createValue(-key));
        if (step % 4 == 0 && key % 3 == 0)
          windows.get(tasks.indexOf(task)).putValue(step, key * step);
      }
      for (TestTask task : tasks)
        task.store().advanceWatermark(step + TestTask.RETENTION_MILLIS - 1);
      long previousBytes = objects.writtenBytes.get();
      takeCheckpoint();
      long changedBytes = handles.stream().mapToLong(StateHandle::changedByteCount).sum();
      assertThat(changedBytes).isBetween(keyCount * 40L, keyCount * 120L);
      assertThat(handles.stream().mapToLong(StateHandle::uploadedByteCount).sum())
          .as("the upload of checkpoint %d and the compaction before it", checkpoint)
          .isLessThanOrEqualTo(changedBytes * 3 / 2);
      assertThat(objects.writtenBytes.get() - previousBytes)
          .as("the upload of checkpoint %d and the compaction after it", checkpoint)
          .isLessThanOrEqualTo(changedBytes * 3 / 2);
    }
    assertThat(objects.triedNames).anyMatch(name -> name.contains("-merge"));
    for (long key = 0; key < keyCount; key += 99) {
      TimeMapState<Long> history = windows.get(tasks.indexOf(selectKey(key)));
      for (long time = 0; time < 4 * windowCount; time += 4) {
        assertThat(history.getValue(time)).isEqualTo(key * time);
      }
    }
  }

  private void restoreTasks(int parallelism) throws IOException {
    closeStores();
    for (int index = 0; index < parallelism; index++) {
      KeyGroupRange range = KeyGroups.getRange(index, parallelism);
      StoreSpec spec =
          new StoreSpec(
              "job",
              objects,
              "task" + index,
              range,
              new ObjectNames.Namer(1, "nonce"),
              checkpoint + 1,
              handles);
      tasks.add(TestTask.declareStates(backend.openStore(spec)));
    }
  }

  private TestTask selectKey(long key) {
    TestTask task = tasks.get(KeyGroups.getOwnerIndex(KeyGroups.hashLongKey(key), tasks.size()));
    task.selectKey(key);
    return task;
  }

  private void takeCheckpoint() throws IOException {
    checkpoint++;
    List<SnapshotPart> parts = new ArrayList<>();
    for (TestTask task : tasks) {
      parts.add(TestStores.copySnapshot(task.store(), checkpoint, () -> {}).uploadLargeTables());
    }
    UploadNames names = new UploadNames(ObjectNames.createName(checkpoint, 1, "bundle"));
    handles = new SnapshotBundle(parts).uploadBundle(objects, names);
    objects.collectGarbage(checkpoint, handles);
    while (!backgroundJobs.isEmpty()) backgroundJobs.remove().run();
  }
}
