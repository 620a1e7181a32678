package dev.weir.runtime.collection;

import static dev.weir.state.table.TableReader.MAX_VERIFIED_RANGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.codec.Codecs;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.KeyGroups;
import dev.weir.state.KeyedStore;
import dev.weir.state.PendingSnapshot;
import dev.weir.state.SnapshotBundle;
import dev.weir.state.SnapshotPart;
import dev.weir.state.StateBackend;
import dev.weir.state.StateHandle;
import dev.weir.state.StateSettings;
import dev.weir.state.StoreSpec;
import dev.weir.state.TieredStateBackend;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TableCheckTest {
  private static final int TABLE_COUNT = 12;
  private static final int VALUE_BYTES = 700_000;
  private static final int TASK_COUNT = 4;
  private static final int BUNDLE_COUNT = 3;

  /**
   * The executor starts no read, so the check performs each itself. Those that are submitted and
   * not done would run at the same time.
   */
  @Test
  void boundsTheBytesOfConcurrentReads(@TempDir Path directory) throws IOException {
    ObjectStore objects = new DirectoryObjectStore(directory);
    StateHandle handle = saveTables(objects);
    List<Future<?>> submittedReads = new ArrayList<>();
    List<Long> concurrentByteCounts = new ArrayList<>();
    ObjectStore observedStore =
        (ObjectStore)
            Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("getRange")
                      && arguments[2] instanceof Integer length
                      && length >= VALUE_BYTES) {
                    // The first read is not submitted.
                    long readCount =
                        submittedReads.stream().filter(read -> !read.isDone()).count()
                            + (concurrentByteCounts.isEmpty() ? 1 : 0);
                    concurrentByteCounts.add(readCount * length);
                  }
                  return method.invoke(objects, arguments);
                });

    TableCheck.SnapshotResult result =
        TableCheck.runChecks(
                List.of(new TableCheck(handle, new TableSelection("", Set.of(), -1), 0, false)),
                observedStore,
                read -> submittedReads.add((Future<?>) read))
            .snapshots()
            .getFirst();

    assertThat(result.losses()).isEmpty();
    assertThat(concurrentByteCounts)
        .hasSize(TABLE_COUNT)
        .anyMatch(byteCount -> byteCount > MAX_VERIFIED_RANGE_BYTES / 2)
        .allMatch(byteCount -> byteCount <= MAX_VERIFIED_RANGE_BYTES);
  }

  @Test
  void readsEachBundleOnceForAllOfItsSnapshots(@TempDir Path directory) throws IOException {
    ObjectStore objects = new DirectoryObjectStore(directory);
    List<TableCheck> checks = saveBundles(objects);
    AtomicInteger readCount = new AtomicInteger();
    ObjectStore observedStore =
        (ObjectStore)
            Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> {
                  readCount.incrementAndGet();
                  return method.invoke(objects, arguments);
                });

    assertThat(TableCheck.runChecks(checks, observedStore, _ -> {}).snapshots())
        .hasSize(TASK_COUNT)
        .allMatch(result -> result.losses().isEmpty() && result.readByteCount() > 0);
    assertThat(readCount).as("the roots, and each bundle").hasValue(1 + BUNDLE_COUNT);
  }

  /** The last bundle holds only tables and roots, and each byte belongs to one snapshot. */
  @Test
  void findsEachDamagedByteOfABundleInItsOwnSnapshot(@TempDir Path directory) throws IOException {
    ObjectStore objects = new DirectoryObjectStore(directory);
    List<TableCheck> checks = saveBundles(objects);
    String name = Objects.requireNonNull(checks.getFirst().handle().rootObject());
    byte[] content = objects.getObject(name);
    for (int offset = 0; offset < content.length; offset++) {
      content[offset] ^= 1;
      Files.write(directory.resolve(name), content);
      content[offset] ^= 1;

      var results = TableCheck.runChecks(checks, objects, _ -> {}).snapshots();

      int partStart = 0;
      for (int task = 0; task < TASK_COUNT; task++) {
        StateHandle handle = checks.get(task).handle();
        int partEnd = handle.rootOffset() + handle.rootLength();
        assertThat(results.get(task).losses().keySet())
            .as("offset=%d task=%d", offset, task)
            .isEqualTo(offset >= partStart && offset < partEnd ? Set.of(name) : Set.of());
        partStart = partEnd;
      }
    }
  }

  /** Each task changes one other key before each checkpoint. */
  private static List<TableCheck> saveBundles(ObjectStore objects) throws IOException {
    ObjectNames.Namer namer = new ObjectNames.Namer(1, "nonce");
    List<KeyedStore> stores = new ArrayList<>();
    List<ValueState<Long>> values = new ArrayList<>();
    List<StateHandle> handles = List.of();
    try (StateBackend backend =
        new TieredStateBackend(new StateSettings(null, 256 << 20, 0), _ -> {})) {
      for (int task = 0; task < TASK_COUNT; task++) {
        stores.add(
            backend.openStore(
                new StoreSpec(
                    "job", objects, "task" + task, KeyGroups.getRange(0, 1), namer, 1, List.of())));
        values.add(stores.getLast().declareValueState("value", Codecs.LONG));
      }
      for (int checkpoint = 1; checkpoint <= BUNDLE_COUNT; checkpoint++) {
        List<SnapshotPart> parts = new ArrayList<>();
        for (int task = 0; task < TASK_COUNT; task++) {
          stores.get(task).selectKey(new byte[] {(byte) checkpoint}, 0, 1);
          values.get(task).setValue((long) task);
          parts.add(takeSnapshot(stores.get(task), checkpoint).uploadLargeTables());
        }
        handles =
            new SnapshotBundle(parts)
                .uploadBundle(objects, new UploadNames(namer.createName(checkpoint, "bundle")));
      }
      stores.forEach(KeyedStore::close);
    }
    return handles.stream()
        .map(handle -> new TableCheck(handle, new TableSelection("", Set.of(), -1), 0, false))
        .toList();
  }

  private static PendingSnapshot takeSnapshot(KeyedStore store, long checkpoint) {
    store.beginSnapshot(checkpoint);
    PendingSnapshot snapshot = null;
    while (snapshot == null) snapshot = store.continueSnapshot();
    return snapshot;
  }

  /** Each time map has a table of its own, with one value that does not compress. */
  private static StateHandle saveTables(ObjectStore objects) throws IOException {
    StoreSpec spec =
        new StoreSpec(
            "job",
            objects,
            "task",
            KeyGroups.getRange(0, 1),
            new ObjectNames.Namer(1, "nonce"),
            1,
            List.of());
    try (StateBackend backend =
            new TieredStateBackend(new StateSettings(null, 256 << 20, 0), _ -> {});
        KeyedStore store = backend.openStore(spec)) {
      List<TimeMapState<String>> maps = new ArrayList<>();
      for (int index = 0; index < TABLE_COUNT; index++)
        maps.add(store.declareTimeMapState("map" + index, Codecs.STRING, Duration.ofDays(1)));
      Random random = new Random(1);
      byte[] value = new byte[VALUE_BYTES];
      store.selectKey(new byte[] {1}, 0, 1);
      for (TimeMapState<String> map : maps) {
        random.nextBytes(value);
        map.putValue(0, Base64.getEncoder().encodeToString(value));
      }
      return takeSnapshot(store, 1).uploadSnapshot();
    }
  }
}
