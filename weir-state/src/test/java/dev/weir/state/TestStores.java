package dev.weir.state;

import dev.weir.state.snapshot.SnapshotCopier;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One task that is checkpointed and restored, with background jobs that the test runs. */
final class TestStores implements AutoCloseable {
  final MemoryObjectStore objects = new MemoryObjectStore();
  final TieredStateBackend backend;
  private final Queue<Runnable> backgroundJobs = new ArrayDeque<>();
  private final List<KeyedStore> stores = new ArrayList<>();
  private List<StateHandle> savedHandles = List.of();
  private long checkpoint;
  StoredSchemas schemas = StoredSchemas.NONE;
  KeyGroupRange keyGroups = KeyGroups.getRange(0, 1);

  TestStores(Path cacheDirectory, long memoryBudgetBytes, long diskBudgetBytes) {
    StateSettings settings = new StateSettings(cacheDirectory, memoryBudgetBytes, diskBudgetBytes);
    backend = new TieredStateBackend(settings, backgroundJobs::add);
  }

  /** Closes the store, and opens the next one from the saved snapshot. */
  KeyedStore restoreStore() throws IOException {
    return restoreStore(null);
  }

  KeyedStore restoreStore(@Nullable DetachedRows rows) throws IOException {
    stores.forEach(KeyedStore::close);
    checkpoint++;
    stores.add(
        backend.openStore(
            new StoreSpec(
                "job",
                objects,
                "task",
                keyGroups,
                new ObjectNames.Namer(stores.size() + 1, "nonce"),
                checkpoint + 1,
                savedHandles,
                schemas),
            rows));
    return stores.getLast();
  }

  void rehearseRestore() throws IOException {
    backend.rehearseRestore(createSampleSpec());
  }

  WarmedTables warmTables(long maxHistoryBytes) throws IOException {
    return backend.warmTables(createSampleSpec(), maxHistoryBytes);
  }

  private StoreSpec createSampleSpec() {
    return new StoreSpec(
        "job",
        objects,
        "sample",
        keyGroups,
        new ObjectNames.Namer(stores.size(), "nonce"),
        checkpoint + 1,
        savedHandles);
  }

  TestTask restoreTask() throws IOException {
    return TestTask.declareStates(restoreStore());
  }

  /** Saves a snapshot, collects garbage and runs the background jobs. */
  StateHandle takeCheckpoint() throws IOException {
    return takeCheckpoint(() -> {});
  }

  StateHandle takeCheckpoint(Runnable action) throws IOException {
    return saveSnapshot(copySnapshot(stores.getLast(), ++checkpoint, action));
  }

  PendingSnapshot copySnapshot() {
    return copySnapshot(stores.getLast(), ++checkpoint, () -> {});
  }

  /** Runs {@code action} before each step of the copy. No key may be marked. */
  static PendingSnapshot copySnapshot(KeyedStore store, long checkpoint, Runnable action) {
    store.beginSnapshot(checkpoint);
    PendingSnapshot snapshot = null;
    while (snapshot == null) {
      action.run();
      snapshot = store.continueSnapshot();
    }
    return snapshot;
  }

  void spillState() throws IOException {
    stores.getLast().beginSpill(checkpoint + 1);
    PendingSnapshot spill = null;
    while (spill == null) spill = stores.getLast().continueSnapshot();
    spill.uploadSnapshot();
  }

  StateHandle saveSnapshot(PendingSnapshot snapshot) throws IOException {
    StateHandle handle = snapshot.uploadSnapshot();
    savedHandles = List.of(handle);
    objects.collectGarbage(checkpoint, savedHandles);
    runBackgroundJobs();
    return handle;
  }

  int getBackgroundJobCount() {
    return backgroundJobs.size();
  }

  void runBackgroundJobs() {
    while (!backgroundJobs.isEmpty()) backgroundJobs.remove().run();
  }

  /** Copies the tables of {@code handles}, and returns the handles of the copies. */
  Map<StateHandle, StateHandle> copySnapshots(
      String sourcePrefix, String targetPrefix, String namePrefix, List<StateHandle> handles)
      throws IOException {
    SnapshotCopier copier = new SnapshotCopier(objects, sourcePrefix, targetPrefix, namePrefix);
    Map<String, String> copyNames = new HashMap<>();
    for (ObjectInfo source : copier.listTableObjects(handles)) {
      String name = namePrefix + copyNames.size();
      objects.putObject(targetPrefix + name, objects.getObject(source.name()));
      copyNames.put(source.name(), name);
    }
    return copier.relocateSnapshots(handles, copyNames);
  }

  @Override
  public void close() {
    stores.forEach(KeyedStore::close);
    backend.close();
  }

  /** Gives {@code store} a {@link SpillHandler} that passes each snapshot to {@code uploader}. */
  static void enableStepSpills(
      KeyedStore store, LongSupplier nextCheckpoint, Consumer<PendingSnapshot> uploader) {
    store.setSpillHandler(
        new SpillHandler() {
          @Override
          public long getCheckpoint() {
            return nextCheckpoint.getAsLong();
          }

          @Override
          public void uploadSnapshot(PendingSnapshot snapshot) {
            uploader.accept(snapshot);
          }
        });
  }
}
