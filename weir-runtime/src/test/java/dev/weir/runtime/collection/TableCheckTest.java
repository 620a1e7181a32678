package dev.weir.runtime.collection;

import static dev.weir.state.table.TableReader.MAX_VERIFIED_RANGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.codec.Codecs;
import dev.weir.api.state.TimeMapState;
import dev.weir.runtime.storage.DirectoryObjectStore;
import dev.weir.state.KeyGroups;
import dev.weir.state.KeyedStore;
import dev.weir.state.PendingSnapshot;
import dev.weir.state.StateBackend;
import dev.weir.state.StateHandle;
import dev.weir.state.StateSettings;
import dev.weir.state.StoreSpec;
import dev.weir.state.TieredStateBackend;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TableCheckTest {
  private static final int TABLE_COUNT = 12;
  private static final int VALUE_BYTES = 700_000;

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

    TableCheck.Result result =
        new TableCheck(handle, new TableSelection("", Set.of(), -1), 0, false)
            .runCheck(observedStore, read -> submittedReads.add((Future<?>) read));

    assertThat(result.losses()).isEmpty();
    assertThat(concurrentByteCounts)
        .hasSize(TABLE_COUNT)
        .anyMatch(byteCount -> byteCount > MAX_VERIFIED_RANGE_BYTES / 2)
        .allMatch(byteCount -> byteCount <= MAX_VERIFIED_RANGE_BYTES);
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
      store.beginSnapshot(1);
      PendingSnapshot snapshot = null;
      while (snapshot == null) snapshot = store.continueSnapshot();
      return snapshot.uploadSnapshot();
    }
  }
}
