package dev.weir.state;

import static dev.weir.state.TestTask.createValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.codec.Codecs;
import dev.weir.api.state.ListState;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Visits of lists and maps that are not in memory. */
class CollectionVisitTest {
  private static final int MIB = 1 << 20;
  private static final int ELEMENT_COUNT = 100_000;

  @TempDir Path cacheDirectory;

  private record ListTask(TestTask task, ListState<String> list) {
    static ListTask restoreTask(TestStores stores) throws IOException {
      TestTask task = stores.restoreTask();
      ListState<String> list = task.store().declareListState("list", Codecs.STRING);
      task.selectKey(0);
      return new ListTask(task, list);
    }
  }

  /** Saves a list and a map with the returned values, and deletes the local copies. */
  private static List<String> saveCollections(TestStores stores) throws IOException {
    ListTask first = ListTask.restoreTask(stores);
    List<String> values = new ArrayList<>();
    for (long index = 0; index < ELEMENT_COUNT; index++) {
      values.add(createValue(index));
      first.list().addValue(values.getLast());
      first.task().map().putValue(index, values.getLast());
    }
    first.task().selectKey(1);
    for (String value : values.subList(0, ELEMENT_COUNT / 40)) first.list().addValue(value);
    stores.takeCheckpoint();
    stores.backend.deleteLocalFiles("job");
    return values;
  }

  /** Opens a store whose every block read is a request, because no download runs. */
  private static ListTask restoreColdTask(TestStores stores) throws IOException {
    ListTask restored = ListTask.restoreTask(stores);
    stores.objects.readBytes.set(0);
    return restored;
  }

  private static long countStoredBytes(TestStores stores) {
    return stores.objects.objects.values().stream().mapToLong(bytes -> bytes.length).sum();
  }

  @Test
  void readsEachBlockOfLargeListAboutOnce() throws IOException {
    try (TestStores stores = new TestStores(cacheDirectory, MIB, 64 * MIB)) {
      List<String> expectedValues = saveCollections(stores);
      ListState<String> list = restoreColdTask(stores).list();

      assertThat(list.getValues()).isEqualTo(expectedValues);

      // The list is half of the stored bytes.
      assertThat(stores.objects.readBytes.get()).isBetween(1L, countStoredBytes(stores) * 3 / 4);
    }
  }

  @Test
  void readsLargeMapWithFewRequestsAndKeepsOtherRows() throws IOException {
    try (TestStores stores = new TestStores(cacheDirectory, MIB, 64 * MIB)) {
      List<String> expectedValues = saveCollections(stores);
      TestTask task = restoreColdTask(stores).task();
      task.selectKey(1);
      assertThat(task.values().getFirst().getValue()).isNull();
      task.selectKey(0);
      stores.objects.readCount.set(0);
      String[] values = new String[ELEMENT_COUNT];

      task.map().forEachEntry((index, value) -> values[index.intValue()] = value);

      assertThat(List.of(values)).isEqualTo(expectedValues);
      long blockCount = countStoredBytes(stores) / 2 / 4096;
      long readCount = stores.objects.readCount.get();
      assertThat(readCount).isLessThan(blockCount / 2);
      task.selectKey(1);
      assertThat(task.values().getFirst().getValue()).isNull();
      assertThat(stores.objects.readCount).hasValue(readCount);
    }
  }

  @Test
  void keepsSmallListInMemoryAfterItsFirstVisit() throws IOException {
    try (TestStores stores = new TestStores(cacheDirectory, MIB, 64 * MIB)) {
      List<String> expectedValues = saveCollections(stores).subList(0, ELEMENT_COUNT / 40);
      ListTask restored = restoreColdTask(stores);
      restored.task().selectKey(1);

      assertThat(restored.list().getValues()).isEqualTo(expectedValues);

      assertThat(stores.objects.readBytes.getAndSet(0)).isBetween(1L, (long) MIB);
      assertThat(restored.list().getValues()).isEqualTo(expectedValues);
      assertThat(stores.objects.readBytes).hasValue(0);
    }
  }

  @Test
  void looksUpElementsIfTemporaryFileCannotBeCreated() throws IOException {
    try (TestStores stores = new TestStores(cacheDirectory, MIB, 64 * MIB)) {
      List<String> expectedValues = saveCollections(stores);
      Files.createFile(cacheDirectory.resolve("job-job"));

      assertThat(restoreColdTask(stores).list().getValues()).isEqualTo(expectedValues);
    }
  }

  /** The disk budget has space for one temporary file only. */
  @Test
  void releasesTemporaryFileIfActionThrows() throws IOException {
    try (TestStores stores = new TestStores(cacheDirectory, MIB, 8 * MIB)) {
      List<String> expectedValues = saveCollections(stores);
      ListState<String> list = restoreColdTask(stores).list();

      assertThatThrownBy(() -> list.forEachValue(Integer::parseInt))
          .isInstanceOf(NumberFormatException.class);

      assertThat(new File(cacheDirectory.toFile(), "job-job").list()).isEmpty();
      stores.objects.readBytes.set(0);
      assertThat(list.getValues()).isEqualTo(expectedValues);
      assertThat(stores.objects.readBytes.get()).isLessThan(countStoredBytes(stores));
    }
  }

  /** An upload ends during each visit, so that rows become evictable and tables are deleted. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void matchesModelThroughChangesAndUploads(long seed) throws IOException {
    Random random = new Random(seed);
    try (TestStores stores = new TestStores(cacheDirectory, MIB / 4, seed % 3 * 32 * MIB)) {
      ListTask current = ListTask.restoreTask(stores);
      List<String> expectedValues = new ArrayList<>();
      Map<Long, String> expectedEntries = new HashMap<>();
      for (int round = 0; round < 8; round++) {
        changeCollections(current, random, expectedValues, expectedEntries);
        PendingSnapshot snapshot = stores.copySnapshot();
        changeCollections(current, random, expectedValues, expectedEntries);
        TestTask task = current.task();
        int uploadIndex = random.nextInt(expectedEntries.size());
        Map<Long, String> entries = new HashMap<>();
        task.map()
            .forEachEntry(
                (key, value) -> {
                  if (entries.size() == uploadIndex)
                    saveSnapshotAndEvictRows(stores, snapshot, task);
                  assertThat(entries.put(key, value)).isNull();
                });
        assertThat(entries).isEqualTo(expectedEntries);
        assertThat(current.list().getValues()).isEqualTo(expectedValues);
        if (random.nextBoolean()) stores.takeCheckpoint();
        if (random.nextInt(4) > 0) continue;
        stores.takeCheckpoint();
        current = ListTask.restoreTask(stores);
      }
    }
  }

  private static void changeCollections(
      ListTask current,
      Random random,
      List<String> expectedValues,
      Map<Long, String> expectedEntries) {
    current.task().selectKey(0);
    if (random.nextInt(8) == 0) {
      current.list().clearValues();
      expectedValues.clear();
    }
    for (int count = 100 + random.nextInt(2000); count > 0; count--) {
      int repeatCount = random.nextInt(1000) == 0 ? 2000 : random.nextInt(8);
      String value = createValue(random.nextLong()).repeat(repeatCount);
      current.list().addValue(value);
      expectedValues.add(value);
      long key = random.nextInt(8000);
      if (random.nextInt(4) == 0) {
        current.task().map().removeValue(key);
        expectedEntries.remove(key);
      } else {
        current.task().map().putValue(key, value);
        expectedEntries.put(key, value);
      }
    }
  }

  private static void saveSnapshotAndEvictRows(
      TestStores stores, PendingSnapshot snapshot, TestTask task) {
    try {
      stores.saveSnapshot(snapshot);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    for (int count = 0; count < 100; count++) task.store().reclaimMemory();
  }
}
