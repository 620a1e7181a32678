package dev.weir.state;

import static dev.weir.state.TestTask.createValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.codec.Codecs;
import dev.weir.api.state.TimeMapState;
import dev.weir.state.storage.ObjectNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bounds the bytes, requests, objects and memory that the store uses. */
class StoreCostTest {
  private static final long MIB = 1 << 20;
  private static final int HISTORY_KEY_COUNT = 50_000;

  @TempDir Path cacheDirectory;

  /** A tree that is all in memory has up to 40 runs, and one more while those are merged. */
  @Test
  void uploadsOnlyChangedRows() throws IOException {
    try (TestStores stores = new TestStores(null, 256 * MIB, 0)) {
      TestTask task = stores.restoreTask();
      task.writeValues(50_000, 0);
      StateHandle full = stores.takeCheckpoint();
      long uploadedBytes = 0;
      for (int version = 1; version <= 100; version++) {
        task.writeValues(500, version * 1000L);
        uploadedBytes += stores.takeCheckpoint().uploadedByteCount();
        assertThat(stores.objects.objects).hasSizeLessThan(42);
      }
      assertThat(uploadedBytes).isLessThan(full.stateByteCount() * 3 / 2);
    }
  }

  @Test
  void clearsEvictedMapWithoutReadingItsBuckets() throws IOException {
    try (TestStores stores = new TestStores(null, MIB, 0)) {
      TestTask task = stores.restoreTask();
      task.selectKey(0);
      for (long index = 0; index < 50_000; index++) task.map().putValue(index, createValue(index));
      stores.takeCheckpoint();
      task = stores.restoreTask();
      task.selectKey(0);
      task.values().getFirst().setValue("loads the key's row");
      long readCount = stores.objects.readCount.get();

      task.map().clearEntries();

      assertThat(stores.objects.readCount).hasValue(readCount);
      stores.takeCheckpoint();
      task = stores.restoreTask();
      task.selectKey(0);
      for (long index = 0; index < 5000; index++) task.map().putValue(-1 - index, "new");
      List<String> values = new ArrayList<>();
      task.map().forEachEntry((_, value) -> values.add(value));
      assertThat(values).hasSize(5000).containsOnly("new");
    }
  }

  /** The lists hold a few timers, so a scan of all rows for each refill would take hours. */
  @Test
  void firesManyMoreTimersThanListsHold() throws IOException {
    int timerCount = 1 << 19;
    StateSettings settings = new StateSettings(null, 256 * MIB, 0, /* timerHeapBytes= */ 2048);
    StoreSpec spec =
        new StoreSpec(
            "job",
            new MemoryObjectStore(),
            "t",
            KeyGroups.getRange(0, 1),
            new ObjectNames.Namer(1, "nonce"),
            1,
            List.of());
    try (TieredStateBackend backend = new TieredStateBackend(settings, Runnable::run);
        KeyedStore store = backend.openStore(spec)) {
      TestTask task = TestTask.declareStates(store);
      for (long key = 0; key < timerCount; key++) {
        task.selectKey(key);
        store.registerTimer(key * 7919 % timerCount);
      }
      for (long timestamp = 0; timestamp < timerCount; timestamp++) {
        assertThat(store.selectDueTimer(Long.MAX_VALUE)).isTrue();
        assertThat(store.getSelectedTimer()).isEqualTo(timestamp);
      }
      assertThat(store.selectDueTimer(Long.MAX_VALUE)).isFalse();
    }
  }

  @Test
  void mergesNothingWhileRowsChangeInTurn() throws IOException {
    try (TestStores stores = new TestStores(null, 256 * MIB, 0)) {
      TestTask task = stores.restoreTask();
      task.writeValues(6000, 0);
      long fullBytes = stores.takeCheckpoint().stateByteCount();
      long uploadedBytes = 0;
      for (long index = 0; index < 5 * 6000; index++) {
        task.selectKey(index % 6000);
        task.values().getFirst().setValue(createValue(index));
        if (index % 400 < 399) continue;
        StateHandle handle = stores.takeCheckpoint();
        uploadedBytes += handle.uploadedByteCount() - handle.rootLength();
        if (index > 2 * 6000) assertThat(handle.stateByteCount()).isLessThan(fullBytes * 31 / 20);
      }
      assertThat(uploadedBytes).isLessThan(5 * fullBytes * 6 / 5);
    }
  }

  /** A round's runs then stay current until the end of the next round. */
  @Test
  void mergesNothingWhileEachRoundHasAnotherOrder() throws IOException {
    int snapshotsPerRound = 15;
    List<Long> keys = new ArrayList<>(LongStream.range(0, 9000).boxed().toList());
    Random random = new Random(snapshotsPerRound);
    try (TestStores stores = new TestStores(null, 256 * MIB, 0)) {
      TestTask task = stores.restoreTask();
      task.writeValues(keys.size(), 0);
      stores.takeCheckpoint();
      long uploadedBytes = 0;
      long maxSnapshotBytes = 0;
      for (int round = 1; round <= 6; round++) {
        Collections.shuffle(keys, random);
        for (int index = 0; index < keys.size(); index++) {
          task.selectKey(keys.get(index));
          task.values().getFirst().setValue(createValue(keys.get(index) + round));
          if ((index + 1) % (keys.size() / snapshotsPerRound) != 0) continue;
          StateHandle handle = stores.takeCheckpoint();
          long tableBytes = handle.uploadedByteCount() - handle.rootLength();
          uploadedBytes += tableBytes;
          maxSnapshotBytes = Math.max(maxSnapshotBytes, tableBytes);
          assertThat(handle.stateByteCount()).isLessThan(3L * snapshotsPerRound * maxSnapshotBytes);
        }
      }
      long meanSnapshotBytes = uploadedBytes / (6L * snapshotsPerRound);
      assertThat(maxSnapshotBytes).as("no merged run").isLessThan(meanSnapshotBytes * 3 / 2);
    }
  }

  @Test
  void boundsStoredSizeWhileTheSameRowsChange() throws IOException {
    try (TestStores stores = new TestStores(null, 256 * MIB, 0)) {
      TestTask task = stores.restoreTask();
      task.writeValues(5000, 0);
      long fullBytes = stores.takeCheckpoint().stateByteCount();
      for (int version = 1; version <= 60; version++) {
        task.writeValues(1000, version * 10_000L);
        assertThat(stores.takeCheckpoint().stateByteCount()).isLessThan(fullBytes * 7 / 2);
      }
    }
  }

  @Test
  void dropsOverwrittenDeltasWithoutCompaction() throws IOException {
    try (TestStores stores = new TestStores(null, 256 * MIB, 0)) {
      TestTask task = stores.restoreTask();
      task.writeValues(3000, 0);
      long rowBytes = stores.takeCheckpoint().changedByteCount() / 3000;
      long entryBytes = 56; // Key, slot header, value and table overhead, uncompressed.
      for (long step = 0; step < 30; step++) {
        for (long index = step * 2000; index < (step + 1) * 2000; index++) {
          task.selectKey(index % 3000);
          task.values().getFirst().setValue(createValue(index));
        }
        StateHandle handle = stores.takeCheckpoint();
        assertThat(handle.uploadedByteCount()).isLessThan(2000 * entryBytes);
        assertThat(handle.changedByteCount()).isEqualTo(2000 * rowBytes);
        assertThat(handle.stateByteCount()).as("three runs").isLessThan(7000 * entryBytes);
      }
      assertThat(stores.objects.readCount).as("only the collector reads").hasValue(31);
    }
  }

  @Test
  void countsNoRetiredRowAsChanged() throws IOException {
    try (TestStores stores = new TestStores(null, 256 * MIB, 0)) {
      TestTask task = stores.restoreTask();
      task.writeValues(1000, 0);
      StateHandle full = stores.takeCheckpoint();
      task.writeValues(900, 1000);
      stores.takeCheckpoint();
      task.writeValues(900, 2000);
      StateHandle next = stores.takeCheckpoint();
      assertThat(next.stateByteCount())
          .as("the earlier runs are retired")
          .isEqualTo(next.uploadedByteCount() - next.rootLength());
      assertThat(next.changedByteCount()).isEqualTo(full.changedByteCount() * 9 / 10);
    }
  }

  @Test
  void uploadsNothingForUnchangedState() throws IOException {
    try (TestStores stores = new TestStores(null, MIB, 0)) {
      TestTask task = stores.restoreTask();
      assertThat(stores.takeCheckpoint().rootObject()).isNull();
      assertThat(stores.backend.getNativeByteCount()).isZero();
      task.writeValues(1, 0);
      assertThat(stores.backend.getNativeByteCount()).isLessThan(1024);
      assertThat(stores.takeCheckpoint().uploadedByteCount()).isPositive();
      assertThat(stores.takeCheckpoint().uploadedByteCount()).isZero();
    }
  }

  @Test
  void restoresWithoutReadingHistoryAndLoadsItOnDemand() throws IOException {
    try (TestStores stores = new TestStores(null, 256 * MIB, 0)) {
      TestTask task = stores.restoreTask();
      task.writeValues(5000, 0);
      long hotBytes = stores.takeCheckpoint().stateByteCount();
      for (long time = 2; time <= 40; time += 2) {
        task.writeHistory(5000, time);
        stores.takeCheckpoint();
      }
      stores.objects.readBytes.set(0);
      task = stores.restoreTask();
      assertThat(stores.objects.readBytes).hasValueLessThan(hotBytes + 4096);

      stores.objects.readCount.set(0);
      task.selectKey(7);
      assertThat(task.history().getValue(11)).isNull();
      task.history().prefetchValue(10);
      CompletableFuture<?> load = task.store().takePendingLoad();
      assertThat(load).isNotDone();
      assertThat(stores.objects.readCount).hasValue(0);
      stores.runBackgroundJobs();
      assertThat(load).isCompleted();
      assertThat(task.history().getValue(10)).isEqualTo(createValue(70));
      assertThat(stores.objects.readCount).as("an index and a block").hasValue(2);

      stores.objects.readBytes.set(0);
      assertThat(task.history().getValue(20)).isEqualTo(createValue(140));
      assertThat(stores.objects.readCount).hasValue(3);
      assertThat(stores.objects.readBytes).hasValueLessThan(9000);
    }
  }

  @Test
  void packsHistoryAndReachesSteadySize() throws IOException {
    try (TestStores stores = new TestStores(cacheDirectory, MIB, 64 * MIB)) {
      TestTask task = stores.restoreTask();
      TimeMapState<String> windows =
          task.store().declareTimeMapState("windows", Codecs.STRING, Duration.ofMillis(400));
      List<StateHandle> handles = new ArrayList<>();
      for (long time = 0; time < 1200; time++) {
        for (long key = 0; key < 100; key++) {
          task.selectKey(key);
          windows.putValue(time, createValue(key + time * 100));
        }
        task.store().advanceWatermark(time);
        handles.add(stores.takeCheckpoint());
      }
      long windowBytes = handles.getFirst().stateByteCount();
      assertThat(handles).allMatch(handle -> handle.stateByteCount() < 440 * windowBytes);
      long packedTableBytes = MIB / 32; // The size of a step while few bytes change.
      assertThat(stores.objects.objects)
          .hasSizeLessThan((int) (440 * windowBytes / packedTableBytes) + 32);
      assertThat(stores.objects.writtenBytes).hasValueLessThan(1200 * windowBytes * 5 / 2);
      assertThat(handles.getLast().rootLength()).isLessThan(2500);
      assertThat(measureCache()).isLessThan(500 * windowBytes);
    }
  }

  @Test
  void keepsLargeStateWithinBothBudgets() throws IOException {
    int entryCount = 60_000;
    try (TestStores stores = new TestStores(cacheDirectory, MIB, 2 * MIB)) {
      TestTask task = stores.restoreTask();
      for (long index = 0; index < entryCount; index++) {
        task.selectKey(index);
        task.values().getFirst().setValue(createValue(index));
        task.selectKey(-1);
        task.map().putValue(index, createValue(index));
        if (index % 64 == 0 && task.store().needsCheckpoint()) {
          stores.takeCheckpoint();
          assertThat(measureCache()).isLessThanOrEqualTo(2 * MIB);
        }
        assertThat(stores.backend.getNativeByteCount()).isLessThan(MIB * 5 / 4);
      }
      assertThat(stores.takeCheckpoint().stateByteCount()).isGreaterThan(5 * MIB);

      task = stores.restoreTask();
      task.selectKey(-1);
      AtomicLong visitedCount = new AtomicLong();
      task.map()
          .forEachEntry(
              (key, value) -> {
                assertThat(value).isEqualTo(createValue(key));
                assertThat(stores.backend.getNativeByteCount()).isLessThan(MIB * 5 / 4);
                visitedCount.incrementAndGet();
              });
      assertThat(visitedCount).hasValue(entryCount);
    }
  }

  @Test
  void firesMoreTimersThanFitIntoMemory() throws IOException {
    int timerCount = 100_000;
    try (TestStores stores = new TestStores(null, MIB, 0)) {
      TestTask task = stores.restoreTask();
      for (long key = 0; key < timerCount; key++) {
        task.selectKey(key);
        task.store().registerTimer(getTimestamp(key));
        if (key % 64 == 0 && task.store().needsCheckpoint()) stores.takeCheckpoint();
        assertThat(stores.backend.getNativeByteCount()).isLessThan(MIB * 5 / 4);
      }
      BitSet firedKeys = new BitSet();
      long previousTimestamp = 0;
      for (int count = 1; task.store().selectDueTimer(Long.MAX_VALUE); count++) {
        long key = task.store().decodeSelectedKey(Codecs.LONG);
        assertThat(task.store().getSelectedTimer())
            .isEqualTo(getTimestamp(key))
            .isGreaterThanOrEqualTo(previousTimestamp);
        assertThat(firedKeys.get((int) key)).isFalse();
        firedKeys.set((int) key);
        previousTimestamp = getTimestamp(key);
        if (count % 64 == 0 && task.store().needsCheckpoint()) stores.takeCheckpoint();
        if (count % 30_000 == 0) {
          stores.takeCheckpoint();
          task = stores.restoreTask();
        }
        assertThat(stores.backend.getNativeByteCount()).isLessThan(MIB * 5 / 4);
      }
      assertThat(firedKeys.cardinality()).isEqualTo(timerCount);
    }
  }

  /** Half of the keys share one timestamp. */
  private static long getTimestamp(long key) {
    return key % 2 == 0 ? 500 : Math.floorMod(KeyGroups.hashLongKey(key), 1000);
  }

  @Test
  void downloadsOnlyFrequentlyReadTable() throws IOException {
    try (TestStores stores = new TestStores(cacheDirectory, 256 * MIB, 64 * MIB)) {
      TestTask task = restoreHistoryOnEmptyDisk(stores);
      readHistory(stores, task, 2, 2);
      assertThat(cacheDirectory).isEmptyDirectory();

      assertThat(readHistory(stores, task, 1, 200)).isLessThan(100);
      assertThat(readHistory(stores, task, 1, 500)).isZero();
      assertThat(readHistory(stores, task, 2, 5)).isPositive();
    }
  }

  @Test
  void evictsNoTableToDownloadAnotherThatIsReadAsOften() throws IOException {
    try (TestStores stores = new TestStores(cacheDirectory, 256 * MIB, 3 * MIB)) {
      TestTask task = restoreHistoryOnEmptyDisk(stores);
      readHistory(stores, task, 1, 200);

      assertThat(readHistory(stores, task, 2, 200)).isGreaterThan(100);
      assertThat(readHistory(stores, task, 1, 500)).isZero();
    }
  }

  @Test
  void stopsDownloadsAfterFailedDiskWrite() throws IOException {
    Path regularFile = Files.createFile(cacheDirectory.resolve("file"));
    try (TestStores stores = new TestStores(regularFile, 256 * MIB, 64 * MIB)) {
      TestTask task = restoreHistoryOnEmptyDisk(stores);
      stores.objects.readBytes.set(0);
      readHistory(stores, task, 1, 1000);
      assertThat(stores.objects.readBytes).as("blocks and one download").hasValueLessThan(5 * MIB);
    }
  }

  @Test
  void limitsConcurrentRemoteLookups() throws IOException {
    try (TestStores stores = new TestStores(cacheDirectory, 256 * MIB, 64 * MIB)) {
      TestTask task = restoreHistoryOnEmptyDisk(stores);
      readHistory(stores, task, 1, 1); // Lookups that need one index wait for a single job.
      List<CompletableFuture<?>> loads = prefetchHistory(task, 1000);
      assertThat(stores.getBackgroundJobCount()).isBetween(100, 200);

      stores.runBackgroundJobs();
      assertThat(loads).allSatisfy(load -> assertThat(load).isCompleted());
    }
  }

  @Test
  void sharesReadsOfOneIndexAndOfOneEntry() throws IOException {
    try (TestStores stores = new TestStores(cacheDirectory, 256 * MIB, 64 * MIB)) {
      TestTask task = restoreHistoryOnEmptyDisk(stores);
      List<CompletableFuture<?>> loads = prefetchHistory(task, 10);

      assertThat(prefetchHistory(task, 10)).hasSize(10).isEqualTo(loads);
      assertThat(stores.getBackgroundJobCount()).isOne();
      stores.runBackgroundJobs();
      assertThat(readHistory(stores, task, 1, 10)).isZero();
    }
  }

  @Test
  void discardsLoadedHistoryThatNextSnapshotChanged() throws IOException {
    try (TestStores stores = new TestStores(cacheDirectory, 256 * MIB, 64 * MIB)) {
      TestTask task = restoreHistoryOnEmptyDisk(stores);
      assertThat(prefetchHistory(task, 1)).hasSize(1);
      stores.runBackgroundJobs();
      task.history().putValue(1, createValue(99));
      stores.takeCheckpoint();
      task.store().reclaimMemory();

      task.selectKey(0);
      assertThat(task.history().getValue(1)).isEqualTo(createValue(99));
    }
  }

  @Test
  void replacesTableThatIsReadFarLess() throws IOException {
    try (TestStores stores = new TestStores(cacheDirectory, 256 * MIB, 3 * MIB)) {
      TestTask task = restoreHistoryOnEmptyDisk(stores);
      readHistory(stores, task, 1, 60);
      long firstTableBytes = measureCache();
      assertThat(firstTableBytes).isGreaterThan(MIB);

      assertThat(readHistory(stores, task, 2, 5000)).isLessThan(300);
      assertThat(readHistory(stores, task, 1, 100)).as("reads of the evicted table").isPositive();
      assertThat(readHistory(stores, task, 2, 5000)).isZero();
    }
  }

  @Test
  void warmsOnlyLatestHistoryAndNoTableTwice() throws IOException {
    try (TestStores stores = new TestStores(cacheDirectory, 256 * MIB, 64 * MIB)) {
      TestTask task = restoreHistoryOnEmptyDisk(stores);
      try (WarmedTables _ = stores.warmTables(3 * MIB)) {
        stores.objects.readCount.set(0);
        stores.warmTables(3 * MIB).close();
        assertThat(stores.objects.readCount).hasValue(0);
        assertThat(readHistory(stores, task, 2, 500)).isZero();
        assertThat(readHistory(stores, task, 1, 2)).isPositive();
      }
    }
  }

  /** Returns the loads of those of {@code keyCount} keys whose value of time 1 needs one. */
  private static List<CompletableFuture<?>> prefetchHistory(TestTask task, int keyCount) {
    List<CompletableFuture<?>> loads = new ArrayList<>();
    for (long key = 0; key < keyCount; key++) {
      task.selectKey(key);
      task.history().prefetchValue(1);
      CompletableFuture<?> load = task.store().takePendingLoad();
      if (load != null) loads.add(load);
    }
    return loads;
  }

  /** Restores the times 1 and 2, each a table of about 2 MiB. */
  private static TestTask restoreHistoryOnEmptyDisk(TestStores stores) throws IOException {
    TestTask task = stores.restoreTask();
    for (long time = 1; time <= 2; time++) {
      task.writeHistory(HISTORY_KEY_COUNT, time);
      stores.takeCheckpoint();
    }
    stores.backend.deleteLocalFiles("job");
    return stores.restoreTask();
  }

  /** Checks {@code keyCount} values of {@code time}, and returns the number of remote reads. */
  private static long readHistory(TestStores stores, TestTask task, long time, int keyCount) {
    stores.objects.readCount.set(0);
    for (long key = 0; key < keyCount; key++) {
      task.selectKey(key);
      assertThat(task.history().getValue(time)).isEqualTo(createValue(key * time));
      stores.runBackgroundJobs();
    }
    return stores.objects.readCount.get();
  }

  private long measureCache() throws IOException {
    try (Stream<Path> paths = Files.walk(cacheDirectory)) {
      return paths.filter(Files::isRegularFile).mapToLong(path -> path.toFile().length()).sum();
    }
  }
}
