package dev.weir.state;

import static dev.weir.state.TestTask.createValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.weir.api.codec.Codecs;
import dev.weir.state.storage.ObjectNotFoundException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timers and values that exceed the memory of a store without a disk cache. */
class TimerPrefetchTest {
  private static final int KEY_COUNT = 30_000;

  @AutoClose private final TestStores stores = new TestStores(null, 2 << 20, 0);

  @ParameterizedTest
  @ValueSource(ints = {1, KEY_COUNT})
  void firesTimersWithoutRemoteReadsOnTaskThread(int timestampCount) throws IOException {
    TestTask task = restoreTimers(timestampCount);
    stores.objects.readCount.set(0);
    BitSet firedKeys = new BitSet();
    int loadCount = 0;
    for (int count = 0; count < KEY_COUNT; count++) {
      while (task.store().prefetchDueTimer(Long.MAX_VALUE) != null) {
        assertThat(stores.objects.readCount).hasValue(0);
        stores.runBackgroundJobs();
        task.store().reclaimMemory();
        stores.objects.readCount.set(0);
        loadCount++;
      }
      assertThat(task.store().selectDueTimer(Long.MAX_VALUE)).isTrue();
      long key = task.store().decodeSelectedKey(Codecs.LONG);
      assertThat(task.values().getFirst().getValue()).isEqualTo(createValue(key));
      firedKeys.set((int) key);
    }
    assertThat(stores.objects.readCount).hasValue(0);
    assertThat(firedKeys.cardinality()).isEqualTo(KEY_COUNT);
    assertThat(loadCount).as("waits for the snapshot store").isBetween(1, KEY_COUNT / 32);
  }

  @Test
  void keepsLoadedTimersThatExceedShareOfSmallStore() throws IOException {
    int timerCount = 400;
    try (TestStores smallStores = new TestStores(null, 1 << 10, 0)) {
      TestTask task = smallStores.restoreTask();
      for (long key = 0; key < timerCount; key++) {
        task.selectKey(key);
        task.store().registerTimer(0);
      }
      smallStores.takeCheckpoint();
      KeyedStore store = smallStores.restoreTask().store();
      int loadCount = 0;
      for (int count = 0; count < timerCount; count++) {
        for (; store.prefetchDueTimer(0) != null; loadCount++) smallStores.runBackgroundJobs();
        assertThat(store.selectDueTimer(0)).isTrue();
        store.reclaimMemory();
        // Unsaved tombstones of fired timers would prevent any eviction.
        if (count % 10 == 0) smallStores.takeCheckpoint();
      }
      assertThat(loadCount).as("waits for the snapshot store").isBetween(1, timerCount / 4);
    }
  }

  @Test
  void ignoresPrefetchedTimersThatLaterSnapshotDeleted() throws IOException {
    TestTask task = restoreTimers(KEY_COUNT);
    task.selectKey(0);
    task.store().deleteTimer(0);
    PendingSnapshot snapshot = stores.copySnapshot();
    assertThat(task.store().prefetchDueTimer(1)).isNotNull();
    stores.runBackgroundJobs();
    stores.saveSnapshot(snapshot);
    task.store().reclaimMemory(); // Removes the tombstone from memory.

    assertThat(task.store().selectDueTimer(1)).isTrue();
    assertThat(task.store().getSelectedTimer()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresPrefetchedRowThatChanged(boolean isEvicted) throws IOException {
    TestTask task = restoreTimers(KEY_COUNT);
    for (int loadIndex = 0; loadIndex < 2; loadIndex++) { // The timers, and then their rows.
      assertThat(task.store().prefetchDueTimer(0)).isNotNull();
      stores.runBackgroundJobs();
    }
    task.writeValues(isEvicted ? KEY_COUNT : 1, 1);
    if (isEvicted) stores.takeCheckpoint();
    for (int step = 0; step < 100; step++) task.store().reclaimMemory();
    while (task.store().prefetchDueTimer(0) != null) stores.runBackgroundJobs();

    assertThat(task.store().selectDueTimer(0)).isTrue();
    assertThat(task.values().getFirst().getValue()).isEqualTo(createValue(1));
  }

  /** The mean row is small, so the look-ahead covers all of the large ones. */
  @Test
  void readsFewLargeRowsAhead() throws IOException {
    int largeCount = 100;
    int largeBytes = 100_000;
    TestTask task = stores.restoreTask();
    task.writeValues(10 * KEY_COUNT, 0);
    for (long key = 0; key < largeCount; key++) {
      task.selectKey(key);
      byte[] bytes = new byte[largeBytes / 2];
      new Random(key).nextBytes(bytes);
      task.values().getFirst().setValue(HexFormat.of().formatHex(bytes));
      task.store().registerTimer(0);
    }
    stores.takeCheckpoint();
    task = stores.restoreTask();
    stores.objects.readBytes.set(0);

    while (task.store().prefetchDueTimer(0) != null) stores.runBackgroundJobs();

    assertThat(stores.objects.readBytes.get()).isLessThan(largeCount * largeBytes / 10);
    stores.objects.readCount.set(0);
    assertThat(task.store().selectDueTimer(0)).isTrue();
    assertThat(task.values().getFirst().getValue()).hasSize(largeBytes);
    assertThat(stores.objects.readCount).hasValue(0);
  }

  /** Each visit rebuilds the lists of the timers, so the allocated heap measures it. */
  @Test
  void visitsNoLoadedTimersAfterSmallSnapshots() throws IOException {
    TestTask task = stores.restoreTask();
    for (long key = 0; key < 2 * KEY_COUNT; key++) {
      task.selectKey(key);
      task.store().registerTimer(key);
    }
    stores.takeCheckpoint();
    task = stores.restoreTask();
    for (long key = 0; key < 5000; key++) {
      task.selectKey(key);
      task.store().registerTimer(-1 - key);
      if (key == 0) assertThat(task.store().selectDueTimer(0)).isTrue();
    }
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocatedBytes = 0;
    for (long key = 0; key < 20; key++) {
      task.selectKey(key);
      task.store().registerTimer(Long.MAX_VALUE);
      stores.takeCheckpoint();
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      task.store().reclaimMemory();
      allocatedBytes += threads.getCurrentThreadAllocatedBytes() - startBytes;
    }

    assertThat(allocatedBytes).isLessThan(2 << 20);
  }

  @Test
  void reportsFailedPrefetch() throws IOException {
    KeyedStore store = restoreTimers(1).store();
    stores.objects.objects.clear();
    assertThat(store.prefetchDueTimer(0)).isNotNull();
    stores.runBackgroundJobs();

    assertThatThrownBy(() -> assertThat(store.prefetchDueTimer(0)).isNull())
        .hasCauseInstanceOf(ObjectNotFoundException.class);
  }

  private TestTask restoreTimers(int timestampCount) throws IOException {
    TestTask task = stores.restoreTask();
    task.writeValues(KEY_COUNT, 0);
    for (long key = 0; key < KEY_COUNT; key++) {
      task.selectKey(key);
      task.store().registerTimer(key % timestampCount);
    }
    stores.takeCheckpoint();
    return stores.restoreTask();
  }
}
