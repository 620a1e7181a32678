package dev.weir.state;

import static dev.weir.state.TestTask.createValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.codec.Codecs;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DroppedStateTest {
  private static final int KEY_COUNT = 6000;

  /** The smaller budget keeps most rows out of memory. */
  @ParameterizedTest
  @CsvSource({"64, 0, 1", "64, 500, 2", "64, 20000, 3", "1, 0, 4", "1, 500, 5", "1, 5000, 6"})
  void reclaimsDroppedStatesAndKeepsOthersThroughRestores(
      long budgetMib, int updateCount, long seed) throws IOException {
    Random random = new Random(seed);
    Map<Long, String> expectedValues = new HashMap<>();
    try (TestStores stores = new TestStores(null, budgetMib << 20, 0)) {
      TestTask task = stores.restoreTask();
      StateHandle handle = null;
      for (long key = 0; key < KEY_COUNT; key++) {
        task.selectKey(key);
        task.values().getLast().setValue(createValue(-key).repeat(4));
        if (key % 3 == 0) setValue(task, key, createValue(key), expectedValues);
        for (long index = key % 50 == 0 ? 100 : 2; index > 0; index--)
          task.map().putValue(index, createValue(key * index));
        task.history().putValue(7, createValue(key + 7));
        if (key % 2000 == 1999) handle = stores.takeCheckpoint();
      }
      long savedBytes = handle.stateByteCount();

      stores.schemas = new StoredSchemas(Map.of(), Map.of(), Set.of("second", "map", "history"));
      for (int checkpoint = 0; checkpoint < 5; checkpoint++) {
        // The second restore interrupts the removal.
        if (checkpoint < 2) task = restoreTask(stores);
        assertThat(task.store().hasSavedState("map")).isFalse();
        for (int count = 0; count < updateCount; count++)
          setValue(
              task,
              random.nextInt(KEY_COUNT),
              random.nextBoolean() ? null : "v" + count,
              expectedValues);
        handle = stores.takeCheckpoint();
      }

      assertThat(handle.stateByteCount()).isLessThan(savedBytes / 5);
      assertThat(Snapshots.verifySnapshot(stores.objects, handle))
          .extracting(StateSummary::name)
          .contains("first")
          .doesNotContainAnyElementsOf(stores.schemas.droppedNames());
      // With no filter, the states are empty only if their data is gone.
      stores.schemas = StoredSchemas.NONE;
      task = stores.restoreTask();
      for (long key = 0; key < KEY_COUNT; key++) {
        task.selectKey(key);
        assertThat(task.values().getFirst().getValue()).isEqualTo(expectedValues.get(key));
        assertThat(task.values().getLast().getValue()).isNull();
        assertThat(task.map().getValue(1L)).isNull();
        assertThat(task.history().getValue(7)).isNull();
      }
    }
  }

  private static TestTask restoreTask(TestStores stores) throws IOException {
    KeyedStore store = stores.restoreStore();
    return new TestTask(
        store, List.of(store.declareValueState("first", Codecs.STRING)), null, null);
  }

  private static void setValue(
      TestTask task, long key, String value, Map<Long, String> expectedValues) {
    task.selectKey(key);
    assertThat(task.values().getFirst().getValue()).isEqualTo(expectedValues.put(key, value));
    if (value == null) task.values().getFirst().clearValue();
    else task.values().getFirst().setValue(value);
  }
}
