package dev.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.codec.Codecs;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StateMigrationTest {
  private static final long MEMORY_BUDGET_BYTES = 1 << 20;
  private static final Duration RETENTION = Duration.ofMillis(100);

  private final List<String> migratedValues = new ArrayList<>();

  /** The second version of a job, which keeps numbers where the first kept text. */
  private record NewTask(TestTask task, ValueState<Long> count, TimeMapState<Long> sums) {}

  @Test
  void migratesEachValueOnceAcrossRestores() throws IOException {
    try (TestStores stores = createSavedStores()) {
      NewTask upgraded = restoreNewTask(stores);
      selectKey(upgraded, 1);
      assertThat(upgraded.count().getValue()).isEqualTo(10);
      upgraded.count().clearValue();
      selectKey(upgraded, 1);
      stores.takeCheckpoint();

      upgraded = restoreNewTask(stores);
      selectKey(upgraded, 1);
      assertThat(upgraded.count().getValue()).isNull();
      selectKey(upgraded, 2);
      assertThat(upgraded.count().getValue()).isEqualTo(20);
      selectKey(upgraded, 3);
      assertThat(upgraded.count().getValue()).isNull();
      assertThat(migratedValues).containsExactly("10", "20");
    }
  }

  @Test
  void readsSavedTimeMapBehindNewEntriesUntilItExpires() throws IOException {
    try (TestStores stores = createSavedStores()) {
      NewTask upgraded = restoreNewTask(stores);
      selectKey(upgraded, 1);
      upgraded.sums().putValue(7, -1L);
      stores.takeCheckpoint();

      upgraded = restoreNewTask(stores);
      selectKey(upgraded, 1);
      assertThat(upgraded.sums().getValue(7)).isEqualTo(-1);
      selectKey(upgraded, 2);
      assertThat(upgraded.sums().getValue(7)).isEqualTo(2);
      assertThat(upgraded.sums().getValue(8)).isNull();

      upgraded.task().store().advanceWatermark(7 + RETENTION.toMillis());
      stores.takeCheckpoint();
      selectKey(upgraded, 2);
      assertThat(upgraded.sums().getValue(7)).isNull();
    }
  }

  @Test
  void declaresNoEarlierStateInNewJob() throws IOException {
    try (TestStores stores = new TestStores(null, MEMORY_BUDGET_BYTES, 0)) {
      NewTask task = restoreNewTask(stores);
      selectKey(task, 1);
      task.count().setValue(1L);
      stores.takeCheckpoint();

      KeyedStore store = stores.restoreStore();
      assertThat(store.hasSavedState("count")).isTrue();
      assertThat(store.hasSavedState("text-count")).isFalse();
      assertThat(store.hasSavedState("text-sums")).isFalse();
    }
  }

  private static TestStores createSavedStores() throws IOException {
    TestStores stores = new TestStores(null, MEMORY_BUDGET_BYTES, 0);
    TestTask task = stores.restoreTask();
    ValueState<String> count = task.store().declareValueState("text-count", Codecs.STRING);
    TimeMapState<String> sums =
        task.store().declareTimeMapState("text-sums", Codecs.STRING, RETENTION);
    for (long key = 1; key <= 2; key++) {
      task.selectKey(key);
      count.setValue(key + "0");
      sums.putValue(7, Long.toString(key));
    }
    stores.takeCheckpoint();
    return stores;
  }

  private NewTask restoreNewTask(TestStores stores) throws IOException {
    TestTask task = stores.restoreTask();
    KeyedStore store = task.store();
    ValueState<Long> count = store.declareValueState("count", Codecs.LONG);
    store.migrateValueState(
        "text-count",
        Codecs.STRING,
        text -> {
          migratedValues.add(text);
          count.setValue(Long.parseLong(text));
        });
    TimeMapState<Long> sums = store.declareTimeMapState("sums", Codecs.LONG, RETENTION);
    return new NewTask(
        task,
        count,
        store.migrateTimeMapState("text-sums", Codecs.STRING, RETENTION, Long::parseLong, sums));
  }

  private static void selectKey(NewTask upgraded, long key) {
    upgraded.task().selectKey(key);
    upgraded.task().store().migrateSelectedKey();
  }
}
