package dev.weir.state;

import static dev.weir.state.TestTask.createValue;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bounds the requests with which a task moves to a worker that has none of its tables. */
class MoveCostTest {
  private static final long MIB = 1 << 20;
  private static final int SNAPSHOTS_PER_ROUND = 15;
  private static final int KEYS_PER_SNAPSHOT = 200;

  @Test
  void restoresOneOfManySmallTasksWithFewRequests() throws IOException {
    try (TestStores stores = new TestStores(null, 256 * MIB, 0)) {
      stores.keyGroups = KeyGroups.getRange(0, 32);
      List<Long> keys =
          LongStream.iterate(0, key -> key + 1)
              .filter(key -> KeyGroups.getOwnerIndex(KeyGroups.hashLongKey(key), 32) == 0)
              .limit(SNAPSHOTS_PER_ROUND * KEYS_PER_SNAPSHOT)
              .boxed()
              .toList();
      TestTask task = stores.restoreTask();
      long uploadedBytes = 0;
      long maxSnapshotBytes = 0;
      for (int index = 0; index < 4 * keys.size(); index++) {
        task.selectKey(keys.get(index % keys.size()));
        task.values().getFirst().setValue(createValue(index));
        if ((index + 1) % KEYS_PER_SNAPSHOT != 0) continue;
        StateHandle handle = stores.takeCheckpoint();
        uploadedBytes += handle.uploadedByteCount() - handle.rootLength();
        if (maxSnapshotBytes == 0) maxSnapshotBytes = uploadedBytes;
      }
      assertThat(uploadedBytes).isLessThan(maxSnapshotBytes * 4 * SNAPSHOTS_PER_ROUND * 9 / 4);
      stores.objects.readCount.set(0);

      task = stores.restoreTask();

      assertThat(stores.objects.readCount).hasValueLessThanOrEqualTo(9);
      for (int index = 0; index < keys.size(); index++) {
        task.selectKey(keys.get(index));
        assertThat(task.values().getFirst().getValueOrDefault(""))
            .isEqualTo(createValue(3L * keys.size() + index));
      }
    }
  }

  @Test
  void warmsAllTablesOfABundleWithOneRequest(@TempDir Path cacheDirectory) throws IOException {
    try (TestStores stores = new TestStores(cacheDirectory, 256 * MIB, 64 * MIB)) {
      TestTask task = stores.restoreTask();
      task.writeValues(10, 0);
      task.writeHistory(10, 1);
      task.store().registerTimer(5);
      stores.takeCheckpoint();
      task.store().close();
      stores.backend.deleteLocalFiles("job");
      stores.objects.readCount.set(0);

      try (WarmedTables _ = stores.warmTables(MIB)) {
        task = stores.restoreTask();
        task.selectKey(3);

        assertThat(task.history().getValue(1)).isEqualTo(createValue(3));
        assertThat(stores.objects.readCount).as("the root, and the tables").hasValue(2);
      }
    }
  }
}
