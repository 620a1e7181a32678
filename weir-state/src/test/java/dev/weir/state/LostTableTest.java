package dev.weir.state;

import static dev.weir.state.TestTask.createValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.state.snapshot.RunSet;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.table.Table;
import dev.weir.state.table.TableReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No snapshot references a table that is known to be missing or damaged. */
class LostTableTest {
  private static final long MEMORY_BYTES = 1 << 20;

  private record PlannedStep(PendingSnapshot snapshot, String reservedName, int keyCount) {}

  @Test
  void failsSnapshotOfTheNextAttemptAfterALookupHasMissedATable() throws IOException {
    try (TestStores stores = new TestStores(null, MEMORY_BYTES, 0)) {
      TestTask task = stores.restoreTask();
      task.writeHistory(10, 1);
      String tableObject = stores.takeCheckpoint().rootObject();
      task.store().registerTimer(5); // The next root is in another object than that table.
      stores.takeCheckpoint();
      task.store().reclaimMemory();
      stores.objects.objects.remove(tableObject);
      assertThatThrownBy(() -> task.history().getValue(1)).isInstanceOf(UncheckedIOException.class);

      stores.restoreTask();
      assertThatThrownBy(stores::takeCheckpoint)
          .isInstanceOf(ObjectNotFoundException.class)
          .hasMessageContaining(tableObject);
    }
  }

  @Test
  void replacesDamagedObjectsByLocalCopies(@TempDir Path directory) throws IOException {
    try (TestStores stores = new TestStores(directory, MEMORY_BYTES, 8 * MEMORY_BYTES)) {
      TestTask task = stores.restoreTask();
      for (int time = 1; time <= 8; time++) {
        task.writeValues(2000, time);
        task.writeHistory(2000, time);
        stores.takeCheckpoint();
      }
      StateHandle intact = stores.takeCheckpoint();
      List<StateSummary> expected = Snapshots.verifySnapshot(stores.objects, intact);
      stores.objects.objects.values().forEach(bytes -> bytes[bytes.length / 2] ^= 1);
      stores.backend.reportSuspectObjects(List.copyOf(stores.objects.objects.keySet()));

      assertThat(Snapshots.verifySnapshot(stores.objects, stores.takeCheckpoint()))
          .extracting(StateSummary::entryCount)
          .isEqualTo(expected.stream().map(StateSummary::entryCount).toList());
      TestTask restored = stores.restoreTask();
      restored.selectKey(3);
      assertThat(restored.history().getValue(2)).isEqualTo(createValue(6));
    }
  }

  @Test
  void verifiesAnIntactTableOnceForEachReport() throws IOException {
    try (TestStores stores = new TestStores(null, MEMORY_BYTES, 0)) {
      TestTask task = stores.restoreTask();
      task.writeHistory(10, 1);
      String tableObject = stores.takeCheckpoint().rootObject();
      task.store().registerTimer(5); // The next root is in another object than that table.
      stores.takeCheckpoint();
      stores.backend.reportSuspectObjects(List.of(tableObject));
      assertThat(measureSnapshotReadBytes(stores)).isPositive();
      assertThat(stores.backend.getVerifiedTableCount("job")).isPositive();
      assertThat(stores.backend.getVerifiedTableCount("other")).isZero();

      stores.restoreTask();
      assertThat(measureSnapshotReadBytes(stores)).isZero();

      stores.objects.objects.remove(tableObject);
      stores.backend.reportSuspectObjects(List.of(tableObject));
      stores.restoreTask();
      assertThatThrownBy(stores::takeCheckpoint)
          .isInstanceOf(ObjectNotFoundException.class)
          .hasMessageContaining(tableObject);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "true, false"})
  void repairsTableOfACompactionStepThatOverlapsCheckpoints(
      boolean failsFirstTry, boolean isReportedBeforeAdoption, @TempDir Path directory)
      throws IOException {
    try (TestStores stores = new TestStores(directory, MEMORY_BYTES, 8 * MEMORY_BYTES)) {
      TestTask task = stores.restoreTask();
      List<String> lostNames = new ArrayList<>();
      PlannedStep step = writeUntilStepIsPlanned(stores, task);
      String storedName = step.reservedName() + (failsFirstTry ? "-try2" : "");
      AtomicBoolean failsNextPut = new AtomicBoolean(failsFirstTry);
      stores.objects.failsPut = () -> failsNextPut.getAndSet(false);
      stores.objects.beforePut =
          () -> {
            if (stores.objects.objects.remove(storedName) == null) return;
            lostNames.add(storedName);
            if (isReportedBeforeAdoption) stores.backend.reportSuspectObjects(lostNames);
            for (int index = 0; index < 2; index++)
              assertThatNoException().isThrownBy(() -> stores.copySnapshot().uploadSnapshot());
          };
      stores.runBackgroundJobs();
      assertThat(lostNames).containsExactly(storedName);
      if (!isReportedBeforeAdoption) {
        stores.copySnapshot().uploadSnapshot();
        stores.backend.reportSuspectObjects(lostNames);
      }

      // The upload of the local copy fails once, so the snapshot is retried after the adoption.
      PendingSnapshot snapshot = stores.copySnapshot();
      failsNextPut.set(true);
      assertThatThrownBy(snapshot::uploadSnapshot).hasMessageContaining("Injected failure");
      Snapshots.verifySnapshot(stores.objects, stores.saveSnapshot(snapshot));
      assertThat(snapshot.listReferencedObjects())
          .doesNotContain(storedName)
          .anyMatch(name -> name.contains("repair-"));
      assertValues(stores.restoreTask(), step.keyCount());
    }
  }

  @Test
  void adoptsTableOfALaterTryWithoutReadingIt() throws IOException {
    try (TestStores stores = new TestStores(null, MEMORY_BYTES, 0)) {
      String reservedName = writeUntilStepIsPlanned(stores, stores.restoreTask()).reservedName();
      AtomicBoolean failsNextPut = new AtomicBoolean(true);
      stores.objects.failsPut = () -> failsNextPut.getAndSet(false);
      stores.runBackgroundJobs();
      stores.backend.reportSuspectObjects(List.of(reservedName));

      assertThat(measureSnapshotReadBytes(stores)).isZero();
      assertThat(stores.objects.objects).containsKey(reservedName + "-try2");
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void requiresOnlyARecoveryIfTheSavedCheckpointDoesNotNeedALostTable(
      boolean isAdoptedBySpill, boolean isDamaged) throws IOException {
    try (TestStores stores = new TestStores(null, MEMORY_BYTES, 0)) {
      TestTask task = stores.restoreTask();
      PlannedStep step = writeUntilStepIsPlanned(stores, task);
      stores.saveSnapshot(step.snapshot());
      if (isAdoptedBySpill) stores.spillState();
      if (isDamaged) stores.objects.objects.get(step.reservedName())[0] ^= 1;
      else stores.objects.objects.remove(step.reservedName());
      stores.backend.reportSuspectObjects(List.of(step.reservedName()));

      assertThatThrownBy(stores::takeCheckpoint)
          .isInstanceOf(IllegalStateException.class)
          .hasMessageContaining(step.reservedName())
          .hasNoCause();
      assertValues(stores.restoreTask(), step.keyCount());
      Snapshots.verifySnapshot(stores.objects, stores.takeCheckpoint());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10_000})
  void verifiesEachPartOfALargeTableWithBoundedReads(int valueCount) throws IOException {
    try (TestStores stores = new TestStores(null, 256 * MEMORY_BYTES, 0)) {
      TestTask task = stores.restoreTask();
      Random random = new Random(1);
      for (int key = 0; key < valueCount; key++) {
        byte[] value = new byte[7_000_000 / valueCount];
        random.nextBytes(value);
        task.selectKey(key);
        task.values().getFirst().setValue(Base64.getEncoder().encodeToString(value));
      }
      Table table =
          RunSet.listTables(SnapshotRoot.loadRoot(stores.objects, stores.takeCheckpoint()).runs())
              .stream()
              .max(Comparator.comparingInt(Table::getByteCount))
              .orElseThrow();
      TableReader reader = TableReader.createUncachedReader(stores.objects);
      stores.objects.readBytes.set(0);
      reader.verifyRemoteTable(table);
      assertThat(stores.objects.readBytes).hasValue(table.getByteCount());
      assertThat(stores.objects.maxReadLength.get())
          .isLessThanOrEqualTo(TableReader.MAX_VERIFIED_RANGE_BYTES)
          .isLessThan(table.getByteCount());

      byte[] bytes = stores.objects.objects.get(table.getObjectName());
      for (int part = 0; part <= 10; part++) {
        int offset = table.getLocation().offset() + (table.getByteCount() - 1) * part / 10;
        bytes[offset] ^= 1;
        assertThatThrownBy(() -> reader.verifyRemoteTable(table))
            .isInstanceOf(CorruptObjectException.class);
        bytes[offset] ^= 1;
      }
    }
  }

  @Test
  void repeatsReadOfATableAfterOneDamagedResponse() throws IOException {
    try (TestStores stores = new TestStores(null, MEMORY_BYTES, 0)) {
      stores.restoreTask().writeHistory(10, 1);
      StateHandle handle = stores.takeCheckpoint();
      Set<Object> readOffsets = new HashSet<>(Set.of((long) handle.rootOffset()));
      ObjectStore unreliable =
          (ObjectStore)
              Proxy.newProxyInstance(
                  ObjectStore.class.getClassLoader(),
                  new Class<?>[] {ObjectStore.class},
                  (_, method, arguments) -> {
                    byte[] bytes = (byte[]) method.invoke(stores.objects, arguments);
                    if (readOffsets.add(arguments[1])) bytes[0] ^= 1;
                    return bytes;
                  });

      assertThat(Snapshots.verifySnapshot(unreliable, handle))
          .isEqualTo(Snapshots.verifySnapshot(stores.objects, handle));
      assertThat(readOffsets).hasSizeGreaterThan(1);
    }
  }

  /** Uploads snapshots of new keys until one has planned a compaction step, which has not run. */
  private static PlannedStep writeUntilStepIsPlanned(TestStores stores, TestTask task)
      throws IOException {
    for (int keyCount = 0; ; ) {
      assertThat(keyCount).isLessThan(100_000);
      stores.runBackgroundJobs();
      for (int index = 0; index < 2000; index++) {
        task.selectKey(keyCount);
        task.values().getFirst().setValue(createValue(keyCount++));
      }
      PendingSnapshot snapshot = stores.copySnapshot();
      snapshot.uploadSnapshot();
      SortedSet<String> reservedNames = new TreeSet<>(snapshot.listReferencedObjects());
      reservedNames.removeAll(stores.objects.triedNames);
      if (!reservedNames.isEmpty())
        return new PlannedStep(snapshot, reservedNames.getFirst(), keyCount);
    }
  }

  private static void assertValues(TestTask task, int keyCount) {
    for (int key = 0; key < keyCount; key++) {
      task.selectKey(key);
      assertThat(task.values().getFirst().getValue()).isEqualTo(createValue(key));
    }
  }

  /** Saves a snapshot, and returns the bytes that its upload has read, without background jobs. */
  private static long measureSnapshotReadBytes(TestStores stores) throws IOException {
    PendingSnapshot snapshot = stores.copySnapshot();
    stores.objects.readBytes.set(0);
    snapshot.uploadSnapshot();
    long readBytes = stores.objects.readBytes.get();
    stores.saveSnapshot(snapshot);
    return readBytes;
  }
}
