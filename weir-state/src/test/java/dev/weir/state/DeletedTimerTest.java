package dev.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.codec.Codecs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A timer that is deleted while it is not in memory stays deleted once all timers are. */
final class DeletedTimerTest {
  private static final int EARLY_COUNT = 30_000;
  private static final long DEADLINE = 1_000_000;
  private static final int DELETED_COUNT = 100;
  private static final int REMAINING_COUNT = 64;

  /** Where the tombstones are when the last timers are loaded. */
  enum Phase {
    UNSAVED,
    FROZEN,
    UPLOADING,
    SAVED
  }

  @AutoClose private final TestStores stores = new TestStores(null, 2 << 20, 0);

  @ParameterizedTest
  @EnumSource
  void doesNotFireInTheStoreThatInheritsTheRows(Phase phase) throws IOException {
    TestTask task = stores.restoreTask();
    for (long key = 0; key < EARLY_COUNT + DELETED_COUNT; key++) {
      task.selectKey(key);
      task.store().registerTimer(key < DELETED_COUNT ? DEADLINE : key);
    }
    stores.takeCheckpoint();
    task = stores.restoreTask();
    KeyedStore store = task.store();
    for (long key = 0; key < DELETED_COUNT; key++) {
      task.selectKey(key);
      store.deleteTimer(DEADLINE);
    }
    Runnable load = () -> fireTimers(store, DEADLINE - 1);
    switch (phase) {
      case UNSAVED -> {}
      case FROZEN -> stores.takeCheckpoint(load);
      case UPLOADING -> {
        PendingSnapshot snapshot = stores.copySnapshot();
        load.run();
        stores.saveSnapshot(snapshot);
      }
      case SAVED -> stores.takeCheckpoint();
    }
    load.run();
    List<Long> remainingKeys = LongStream.range(-REMAINING_COUNT, 0).boxed().toList();
    for (long key : remainingKeys) {
      task.selectKey(key);
      store.registerTimer(DEADLINE);
    }
    stores.takeCheckpoint();
    var rows = store.retainRows();
    store.close();

    assertThat(fireTimers(stores.restoreStore(rows.resultNow().orElseThrow()), DEADLINE))
        .containsExactlyInAnyOrderElementsOf(remainingKeys);
    assertThat(fireTimers(stores.restoreStore(), DEADLINE))
        .containsExactlyInAnyOrderElementsOf(remainingKeys);
  }

  private static List<Long> fireTimers(KeyedStore store, long watermark) {
    List<Long> keys = new ArrayList<>();
    while (store.selectDueTimer(watermark)) keys.add(store.decodeSelectedKey(Codecs.LONG));
    return keys;
  }
}
