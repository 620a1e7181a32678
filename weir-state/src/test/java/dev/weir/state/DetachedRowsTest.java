package dev.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.state.storage.ObjectNames;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The target has no disk cache, so each table that it loads is a read of the snapshot store. */
final class DetachedRowsTest {
  private static final int KEY_COUNT = 2_000;

  private final TieredStateBackend target =
      new TieredStateBackend(new StateSettings(null, 64 << 20, 0), Runnable::run);
  private TestStores owner;
  private TestTask ownerTask;

  @BeforeEach
  void startOwner(@TempDir Path directory) throws IOException {
    owner = new TestStores(directory, 64 << 20, 64 << 20);
    ownerTask = owner.restoreTask();
  }

  @AfterEach
  void checkNoLeak() {
    owner.close();
    target.close();
    assertThat(target.getNativeByteCount()).isZero();
  }

  @Test
  void readsOnlyChangesSinceDetachedSnapshot() throws IOException {
    ownerTask.writeValues(KEY_COUNT, 0);
    StateHandle first = owner.takeCheckpoint();
    DetachedRows rows = detachRows(openTarget(first, null)).orElseThrow();
    ownerTask.writeValues(10, 1);
    StateHandle second = owner.takeCheckpoint();
    long readBytes = owner.objects.readBytes.get();

    try (KeyedStore store = openTarget(second, rows)) {
      assertThat(owner.objects.readBytes.get() - readBytes).isLessThan(first.stateByteCount() / 10);
      TestTask task = TestTask.declareStates(store);
      assertThat(readValue(task, 0)).isEqualTo(TestTask.createValue(1));
      assertThat(readValue(task, 10)).isEqualTo(TestTask.createValue(10));
    }
  }

  /** The merged run has only entries of the first snapshot, so it has that one's sequence. */
  @Test
  void appliesDeletionsWhoseTombstonesWereMergedAway() throws IOException {
    ownerTask.writeValues(KEY_COUNT, 0);
    StateHandle handle = owner.takeCheckpoint();
    DetachedRows rows = detachRows(openTarget(handle, null)).orElseThrow();
    ownerTask.selectKey(0);
    ownerTask.values().getFirst().clearValue();
    owner.takeCheckpoint();
    for (int round = 0; round < 12; round++) {

      for (long key = KEY_COUNT + 1; key < 2 * KEY_COUNT && round < 6; key++) {
        ownerTask.selectKey(key);
        if (round % 2 == 0) ownerTask.values().getFirst().setValue(TestTask.createValue(key));
        else ownerTask.values().getFirst().clearValue();
      }
      handle = owner.takeCheckpoint();
    }

    try (KeyedStore store = openTarget(handle, rows)) {
      assertThat(readValue(TestTask.declareStates(store), 0)).isNull();
    }
  }

  @Test
  void keepsNoRowsOfStoreThatWasUsedAfterItsSnapshot() throws IOException {
    ownerTask.writeValues(1, 0);
    owner.takeCheckpoint();
    ownerTask.writeValues(1, 1);

    assertThat(detachRows(ownerTask.store())).isEmpty();
  }

  private KeyedStore openTarget(StateHandle handle, @Nullable DetachedRows rows)
      throws IOException {
    return target.openStore(
        new StoreSpec(
            "job",
            owner.objects,
            "task",
            handle.keyGroups(),
            new ObjectNames.Namer(1, "nonce"),
            100,
            List.of(handle)),
        rows);
  }

  private static Optional<DetachedRows> detachRows(KeyedStore store) {
    CompletableFuture<Optional<DetachedRows>> rows = store.retainRows();
    store.close();
    return rows.resultNow();
  }

  private static @Nullable String readValue(TestTask task, long key) {
    task.selectKey(key);
    return task.values().getFirst().getValue();
  }
}
