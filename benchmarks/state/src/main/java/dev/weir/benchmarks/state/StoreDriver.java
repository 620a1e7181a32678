package dev.weir.benchmarks.state;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.state.KeyGroups;
import dev.weir.state.KeyedStore;
import dev.weir.state.PendingSnapshot;
import dev.weir.state.Snapshots;
import dev.weir.state.StateHandle;
import dev.weir.state.StoreSpec;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Calls a store as a task does: in batches, with one checkpoint in flight. */
final class StoreDriver {
  private static final int BATCH_SIZE = KeyedStore.MAX_PREFETCH_COUNT;

  /** The records that are timed together. The fast slices show the cost on an idle machine. */
  static final int SLICE_SIZE = 64 * BATCH_SIZE;

  private final KeyedStore store;
  private final Workload workload;
  private final ObjectStore objects;
  private final Executor executor;
  private final ByteArrayOutput keys = new ByteArrayOutput(BATCH_SIZE * Long.BYTES);
  private final int[] offsets = new int[BATCH_SIZE];
  private final int[] lengths = new int[BATCH_SIZE];
  private final List<Long> freezeNanos = new ArrayList<>();
  private final List<CompletableFuture<StateHandle>> uploads = new ArrayList<>();
  private final List<Long> sliceNanos = new ArrayList<>();
  private long sliceStartNanos = System.nanoTime();
  private long recordCount;

  StoreDriver(KeyedStore store, Workload workload, ObjectStore objects, Executor executor) {
    this.store = store;
    this.workload = workload;
    this.objects = objects;
    this.executor = executor;
  }

  /** Makes the next record's index {@code count}, after a restore. */
  void skipRecords(long count) {
    recordCount = count;
    workload.fireTimers(count);
  }

  /** Processes at least {@code count} records, with a checkpoint whenever the store needs one. */
  void processRecords(long count) {
    for (long end = recordCount + count; recordCount < end; recordCount += BATCH_SIZE) {
      processBatch();
      workload.fireTimers(recordCount + BATCH_SIZE);
      if (recordCount % SLICE_SIZE != 0) continue;
      if (store.needsCheckpoint()) takeCheckpoint();
      long nanos = System.nanoTime();
      sliceNanos.add(nanos - sliceStartNanos);
      sliceStartNanos = nanos;
    }
  }

  private void processBatch() {
    keys.truncateTo(0);
    for (int i = 0; i < BATCH_SIZE; i++) {
      offsets[i] = keys.getLength();
      workload.writeKey(recordCount + i, keys);
      lengths[i] = keys.getLength() - offsets[i];
    }
    store.prefetchKeys(keys.getArray(), offsets, lengths, BATCH_SIZE);
    for (int i = 0; i < BATCH_SIZE; i++) {
      store.selectPrefetchedKey(i);
      CompletableFuture<?> load = store.takePendingLoad();
      if (load != null) {
        load.join();
        store.selectPrefetchedKey(i);
      }
      workload.processRecord(recordCount + i);
    }
  }

  void takeCheckpoint() {
    if (!uploads.isEmpty()) waitForUpload();
    workload.prepareCheckpoint();
    long checkpoint = uploads.size() + 1L;
    long startNanos = System.nanoTime();
    PendingSnapshot snapshot = copySnapshot(store, checkpoint);
    freezeNanos.add(System.nanoTime() - startNanos);
    uploads.add(CompletableFuture.supplyAsync(() -> saveSnapshot(checkpoint, snapshot), executor));
  }

  static StoreSpec createSpec(ObjectStore objects, List<StateHandle> handles) {
    return new StoreSpec(
        "job",
        objects,
        "task",
        KeyGroups.getRange(0, 1),
        new ObjectNames.Namer(1, "nonce"),
        1,
        handles);
  }

  /** Freezes and copies the state at once, and drops the marks. */
  static PendingSnapshot copySnapshot(KeyedStore store, long checkpoint) {
    while (store.selectMarkedKey()) {}
    store.beginSnapshot(checkpoint);
    PendingSnapshot snapshot;
    while ((snapshot = store.continueSnapshot()) == null) {}
    return snapshot;
  }

  private StateHandle saveSnapshot(long checkpoint, PendingSnapshot snapshot) {
    try {
      StateHandle handle = snapshot.uploadSnapshot();
      Set<String> names = Snapshots.listReferencedObjects(objects, handle);
      objects.deleteObjects(
          objects.listObjects(ObjectNames.DATA_PREFIX).stream()
              .map(ObjectInfo::name)
              .filter(
                  name -> ObjectNames.parseCheckpoint(name).orElse(Long.MAX_VALUE) <= checkpoint)
              .filter(name -> !names.contains(name))
              .toList());
      return handle;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  StateHandle waitForUpload() {
    return uploads.getLast().join();
  }

  long getRecordCount() {
    return recordCount;
  }

  List<Long> getFreezeNanos() {
    return List.copyOf(freezeNanos);
  }

  List<Long> getSliceNanos() {
    return List.copyOf(sliceNanos);
  }

  long getUploadedBytes() {
    return uploads.stream().mapToLong(upload -> upload.join().uploadedByteCount()).sum();
  }
}
