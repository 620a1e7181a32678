package dev.weir.state;

import static dev.weir.state.TestTask.createValue;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Announced reads of state that exceeds the memory of a store without a disk cache. */
class RecordPrefetchTest {
  private static final int KEY_COUNT = 30_000;
  private static final long TIME = 1;

  /** One more would be merged. */
  private static final int RUN_COUNT = 3;

  /** How far a write has got when the result of an earlier load is taken. */
  enum WritePhase {
    CHANGED,
    FROZEN,
    UPLOADED
  }

  @AutoClose private final TestStores stores = new TestStores(null, 2 << 20, 0);

  @Test
  void readsLoadedEntriesAfterTheirBlocksWereEvicted() throws IOException {
    TestTask task = restoreEntries();
    for (long key = 0; key < 500; key++) {
      task.selectKey(key);
      task.history().prefetchValue(TIME);
      assertThat(task.store().takePendingLoad()).isNotNull();
    }
    stores.runBackgroundJobs();
    stores.objects.readCount.set(0);
    for (long key = 0; key < 500; key++) {
      task.store().reclaimMemory();
      task.selectKey(key);
      assertThat(task.values().getFirst().getValue()).isEqualTo(createValue(key));
      assertThat(task.history().getValue(TIME)).isEqualTo(createValue(key));
    }
    assertThat(stores.objects.readCount).hasValue(0);
  }

  @Test
  void keepsLoadedRowsAcrossSnapshots() throws IOException {
    TestTask task = restoreEntries();
    for (long key = 0; key < 500; key++) {
      task.selectKey(key);
      assertThat(task.store().takePendingLoad()).isNotNull();
    }
    stores.runBackgroundJobs();
    stores.takeCheckpoint();
    stores.objects.readCount.set(0);
    for (long key = 0; key < 500; key++) {
      task.selectKey(key);
      assertThat(task.values().getFirst().getValue()).isEqualTo(createValue(key));
    }
    assertThat(stores.objects.readCount).hasValue(0);
  }

  @ParameterizedTest
  @EnumSource
  void ignoresLoadedEntriesThatChanged(WritePhase phase) throws IOException {
    TestTask task = restoreEntries();
    task.selectKey(0);
    task.history().prefetchValue(TIME);
    assertThat(task.store().takePendingLoad()).isNotNull();
    stores.runBackgroundJobs();
    task.values().getFirst().clearValue();
    task.history().putValue(TIME, "changed");
    if (phase == WritePhase.FROZEN) stores.copySnapshot();
    if (phase == WritePhase.UPLOADED) stores.takeCheckpoint();
    task.store().reclaimMemory(); // Releases the uploaded entries of the time map.
    task.selectKey(0);
    assertThat(task.values().getFirst().getValue()).isNull();
    assertThat(task.history().getValue(TIME)).isEqualTo("changed");
  }

  @Test
  void readsTheIndexesOfAllRunsInParallel() throws IOException {
    TestTask task = writeSmallRuns();
    task.history().prefetchValue(TIME);
    assertThat(task.store().takePendingLoad()).isNotNull();

    assertThat(stores.getBackgroundJobCount()).isEqualTo(RUN_COUNT);
  }

  @Test
  void readsEachSmallTableInOneRequest() throws IOException {
    TestTask task = writeSmallRuns();
    stores.objects.readCount.set(0);

    assertThat(task.history().getValue(TIME)).isEqualTo(createValue(0));
    assertThat(stores.objects.readCount).hasValue(RUN_COUNT);
  }

  /** Selects a key that is in the range of each run, and has an entry only in the oldest. */
  private TestTask writeSmallRuns() throws IOException {
    TestTask task = stores.restoreTask();
    for (int run = 0; run < RUN_COUNT; run++) {
      for (int index = 0; index < 40; index++) {
        task.selectKey(100L * run + index + 1);
        task.history().putValue(TIME, createValue(index));
      }
      stores.takeCheckpoint();
    }
    task = stores.restoreTask();
    task.selectKey(1);
    return task;
  }

  private TestTask restoreEntries() throws IOException {
    TestTask task = stores.restoreTask();
    task.writeValues(KEY_COUNT, 0);
    task.writeHistory(KEY_COUNT, TIME);
    stores.takeCheckpoint();
    return stores.restoreTask();
  }
}
