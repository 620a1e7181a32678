package dev.weir.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.codec.Codecs;
import dev.weir.api.codec.LittleEndian;
import dev.weir.api.state.MapState;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import dev.weir.state.read.EntryLookups;
import dev.weir.state.read.KeyReader;
import dev.weir.state.read.SnapshotView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class KeyReaderTest {
  private static final int KEY_COUNT = 20;
  private static final int MAP_KEY_COUNT = 80;
  private static final int LAST_TIME = 130;

  @TempDir Path directory;

  private final KeyReader reader =
      new KeyReader(
          new StoredSchemas(Map.of("second", Codecs.STRING.getSchema()), Map.of(), Set.of()));
  private final ValueState<String> value = reader.declareValueState("first", Codecs.STRING);
  private final MapState<Long, String> map =
      reader.declareMapState("map", Codecs.LONG, Codecs.STRING);
  private final TimeMapState<String> history =
      reader.declareTimeMapState("history", Codecs.STRING, Duration.ZERO);

  @ParameterizedTest(name = "diskBudgetBytes={0}")
  @ValueSource(longs = {0, 1 << 30})
  void showsStateOfSnapshotWhileStoreChanges(long diskBudgetBytes) throws IOException {
    SplittableRandom random = new SplittableRandom(diskBudgetBytes);
    try (TestStores stores = new TestStores(directory, 1 << 20, diskBudgetBytes)) {
      TestTask task = stores.restoreTask();
      SnapshotView previous = null;
      for (int time = 0; time < LAST_TIME; time += 5) {
        changeState(task, random, time);
        task.store().advanceWatermark(time);
        SnapshotView view = openView(stores, stores.takeCheckpoint());
        if (previous != null) previous.closeView(view);
        previous = view;
        List<Object> expected = new ArrayList<>();
        for (long key = 0; key <= KEY_COUNT; key++) {
          task.selectKey(key);
          expected.add(listEntries(task.values().getFirst(), task.map(), task.history()));
        }
        changeState(task, random, time);
        for (int key = 0; key <= KEY_COUNT; key++) {
          beginRead(view, key, true);
          assertThat(listEntries(value, map, history)).isEqualTo(expected.get(key));
        }
      }
    }
  }

  @Test
  void failsInsteadOfReadingCollectedSnapshotAsEmpty() throws IOException {
    try (TestStores stores = new TestStores(directory, 64 << 20, 0)) {
      TestTask task = stores.restoreTask();
      task.writeValues(KEY_COUNT, 0);
      SnapshotView view = openView(stores, stores.takeCheckpoint());
      for (int version = 1; version < 4; version++) {
        task.writeValues(KEY_COUNT, version);
        stores.takeCheckpoint();
      }
      EntryLookups lookups = beginRead(view, 1, true);
      assertThatThrownBy(value::getValue).isInstanceOf(UncheckedIOException.class);
      assertThatThrownBy(lookups::checkSuccess).isInstanceOf(UncheckedIOException.class);
    }
  }

  @Test
  void sendsNoRequestUnlessItMayBlock() throws IOException {
    try (TestStores stores = new TestStores(directory, 64 << 20, 0)) {
      stores.restoreTask().writeValues(KEY_COUNT, 0);
      SnapshotView view = openView(stores, stores.takeCheckpoint());
      beginRead(view, 1, false);
      assertThatThrownBy(value::getValue)
          .isInstanceOf(EntryLookups.BlockingRequiredException.class);
      EntryLookups lookups = beginRead(view, 1, true);
      assertThat(value.getValue()).isEqualTo(TestTask.createValue(1));
      assertThat(lookups.getRemoteLookupCount()).isEqualTo(1);
      assertThatThrownBy(
              () -> {
                for (long time = 0; time < EntryLookups.MAX_LOOKUP_COUNT; time++)
                  history.prefetchValue(time);
              })
          .hasMessageContaining("more than 10000 lookups");
    }
  }

  @Test
  void migratesKeyForOneReadOnly() throws IOException {
    reader.migrateValueState(
        "second",
        Codecs.STRING,
        saved -> {
          value.setValue(saved);
          map.putValue(1L, saved);
          map.removeValue(2L);
          history.putValue(3, saved);
        });
    try (TestStores stores = new TestStores(directory, 64 << 20, 1 << 30)) {
      TestTask task = stores.restoreTask();
      task.selectKey(0);
      task.values().getLast().setValue("old");
      task.map().putValue(2L, "removed");
      SnapshotView view = openView(stores, stores.takeCheckpoint());
      beginRead(view, 0, true);
      assertThat(listEntries(value, map, history))
          .isEqualTo(List.of("old", Map.of(1L, "old"), Map.of(3L, "old")));
      beginRead(view, 1, true);
      assertThat(listEntries(value, map, history)).isEqualTo(List.of("", Map.of(), Map.of()));
    }
  }

  private static SnapshotView openView(TestStores stores, StateHandle handle) {
    return stores.backend.createViews("job", stores.objects).openView(handle);
  }

  private EntryLookups beginRead(SnapshotView view, long key, boolean mayBlock) {
    byte[] bytes = new byte[Long.BYTES];
    LittleEndian.putLong(bytes, 0, key);
    EntryLookups lookups = new EntryLookups(view, mayBlock);
    reader.endRead();
    reader.beginRead(bytes, lookups);
    return lookups;
  }

  private static void changeState(TestTask task, SplittableRandom random, int time) {
    for (int count = 0; count < 200; count++) {
      task.selectKey(random.nextInt(KEY_COUNT));
      String text = TestTask.createValue(random.nextLong());
      switch (random.nextInt(10)) {
        case 0 -> task.values().getFirst().setValue(text);
        case 1 -> task.values().getFirst().clearValue();
        case 2 -> task.map().removeValue(random.nextLong(MAP_KEY_COUNT));
        case 3, 4 -> task.history().putValue(time + random.nextInt(5), text);
        default -> task.map().putValue(random.nextLong(MAP_KEY_COUNT), text);
      }
    }
  }

  private static List<Object> listEntries(
      ValueState<String> value, MapState<Long, String> map, TimeMapState<String> history) {
    Map<Long, String> entries = new TreeMap<>();
    map.forEachEntry(entries::put);
    for (long key = 0; key < MAP_KEY_COUNT; key++)
      assertThat(map.getValue(key)).isEqualTo(entries.get(key));
    Map<Long, String> times = new TreeMap<>();
    for (long time = 0; time < LAST_TIME; time += 2) history.prefetchValue(time);
    for (long time = 0; time < LAST_TIME; time++) {
      String text = history.getValue(time);
      if (text != null) times.put(time, text);
    }
    return List.of(value.getValueOrDefault(""), entries, times);
  }
}
