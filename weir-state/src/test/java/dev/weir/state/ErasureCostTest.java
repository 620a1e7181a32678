package dev.weir.state;

import static dev.weir.state.TestTask.createValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codecs;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class ErasureCostTest {
  private static final int KEY_COUNT = 20_000;
  private static final long ERASED_KEY = 7;

  /** Each key has a time of its own, so no run lists its times. */
  @Test
  void searchesTimersAndHistoryBeforeTheErasuresBarrier() throws IOException {
    ByteArrayOutput key = new ByteArrayOutput(Long.BYTES);
    Codecs.LONG.writeValue(ERASED_KEY, key);
    int keyCount = 3 * KEY_COUNT;
    try (TestStores stores = new TestStores(null, 2 << 20, 0)) {
      TestTask task = stores.restoreTask();
      for (long id = 0; id < keyCount; id++) {
        task.selectKey(id);
        task.history().putValue(id, createValue(id));
        task.store().registerTimer(id);
      }
      stores.takeCheckpoint();
      task = stores.restoreTask();
      for (int count = 0; !task.store().prepareErasure(key.toByteArray()); count++) {
        assertThat(count).isLessThan(10);
        stores.takeCheckpoint();
      }
      task.selectKey(ERASED_KEY);
      task.history().putValue(keyCount, "later");
      task.store().registerTimer(keyCount);
      StateHandle handle = stores.takeCheckpoint();
      stores.objects.readBytes.set(0);

      task.store().eraseKey(key.toByteArray(), (_, _) -> false);

      assertThat(stores.objects.readBytes.get()).isLessThan(handle.stateByteCount() / 20);
      stores.takeCheckpoint();
      task = stores.restoreTask();
      task.selectKey(ERASED_KEY);
      assertThat(task.history().getValue(ERASED_KEY)).isNull();
      assertThat(task.history().getValue(keyCount)).isNull();
      int timerCount = 0;
      for (; task.store().selectDueTimer(Long.MAX_VALUE); timerCount++)
        assertThat(task.store().decodeSelectedKey(Codecs.LONG)).isNotEqualTo(ERASED_KEY);
      assertThat(timerCount).isEqualTo(keyCount - 1);
    }
  }

  @Test
  void rewritesTablesBeforeTheErasuresSnapshot() throws IOException {
    ByteArrayOutput key = new ByteArrayOutput(Long.BYTES);
    Codecs.LONG.writeValue(ERASED_KEY, key);
    try (TestStores stores = new TestStores(null, 4 << 20, 0)) {
      TestTask task = stores.restoreTask();
      for (long time = 0; time < 8; time++) {
        for (long id = 0; id < KEY_COUNT; id++) {
          task.selectKey(id);
          task.history().putValue(time, createValue(id * time));
        }
        stores.takeCheckpoint();
      }
      int checkpointCount = 0;
      for (;
          !task.store().prepareErasure(key.toByteArray()) && checkpointCount < 10;
          checkpointCount++) stores.takeCheckpoint();
      assertThat(checkpointCount).isEqualTo(2);
      task.selectKey(ERASED_KEY);
      assertThat(task.history().getValue(3)).isEqualTo(createValue(ERASED_KEY * 3));

      task.store().eraseKey(key.toByteArray(), (_, _) -> false);
      StateHandle handle = stores.takeCheckpoint();

      assertThat(handle.uploadedByteCount()).isLessThan(handle.stateByteCount() / 20);
      task = stores.restoreTask();
      task.selectKey(ERASED_KEY);
      assertThat(task.history().getValue(3)).isNull();
      task.selectKey(1);
      assertThat(task.history().getValue(3)).isEqualTo(createValue(3));
    }
  }
}
