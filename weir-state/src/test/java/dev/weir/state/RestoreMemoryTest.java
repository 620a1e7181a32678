package dev.weir.state;

import static dev.weir.state.ParallelStores.createValue;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore stays within the memory budget, however the state is distributed. */
class RestoreMemoryTest {
  private static final int BUDGET_BYTES = 4 << 20;
  private static final int ENTRY_BYTES = 1000;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {6_000, 60_000})
  void leavesTimersWithLongKeysInTheRuns(int timerCount) {
    long budgetBytes = 700L * timerCount;
    try (ParallelStores stores = new ParallelStores(directory, budgetBytes)) {
      stores.restoreTasks(1);
      for (int index = 0; index < timerCount; index++)
        stores.selectKey(createValue(index, ENTRY_BYTES)).store().registerTimer(index);
      stores.takeCheckpoint();
      stores.restoreTasks(1);
      assertThat(stores.backend.getNativeByteCount()).isLessThan(budgetBytes);
      KeyedStore store = stores.selectKey(0).store();
      for (int index = 0; index < timerCount; index++) {
        assertThat(store.selectDueTimer(Long.MAX_VALUE)).isTrue();
        assertThat(store.getSelectedTimer()).isEqualTo(index);
      }
      assertThat(store.selectDueTimer(Long.MAX_VALUE)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {6_000, 60_000})
  void leavesOneLargeKeyInTheRunsAfterRescaling(int entryCount) {
    try (ParallelStores stores = new ParallelStores(directory, BUDGET_BYTES)) {
      stores.restoreTasks(1);
      for (long index = 0; index < entryCount; index++)
        stores.selectKey(0).map().putValue(index, createValue(index, ENTRY_BYTES));
      stores.selectKey(0).store().registerTimer(7);
      stores.takeCheckpoint();
      stores.restoreTasks(64);
      assertThat(stores.backend.getNativeByteCount()).isLessThan(BUDGET_BYTES);
      ParallelStores.Task task = stores.selectKey(0);
      for (long index = 0; index < entryCount; index += 7)
        assertThat(task.map().getValue(index)).isEqualTo(createValue(index, ENTRY_BYTES));
      assertThat(task.store().selectDueTimer(7)).isTrue();
    }
  }
}
