package dev.weir.state;

import static dev.weir.state.TestTask.createValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weir.state.storage.ObjectNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Several jobs on one backend. A blocked job is one that takes no checkpoint. */
class SharedBudgetTest {
  private static final long MEMORY_BYTES = 8 << 20;

  private final TieredStateBackend backend =
      new TieredStateBackend(new StateSettings(null, MEMORY_BYTES, 0), Runnable::run);
  private final List<KeyedStore> stores = new ArrayList<>();
  private long nextKey;
  private long checkpoint;

  /** The rows that the only job of a backend can change between checkpoints. */
  private int maxRowCount;

  @BeforeEach
  void measureSingleJob() throws IOException {
    TestTask task = openTask("single", 1);
    maxRowCount = writeUntilFull(task);
    task.store().close();
  }

  @AfterEach
  void closeStores() {
    stores.forEach(KeyedStore::close);
    backend.close();
  }

  @Test
  void keepsReservedShareWhileOtherJobIsBlocked() throws IOException {
    TestTask running = openTask("running", 1);
    int blockedRowCount = writeUntilFull(openTask("blocked", 1));
    for (int count = 0; count < 3; count++) {
      assertShare(writeUntilFull(running), 1 / 4.0);
      takeCheckpoint(running);
    }
    assertShare(blockedRowCount, 3 / 4.0);
  }

  @Test
  void reservesShareForJobThatStartsOrRestartsLater() throws IOException {
    TestTask blocked = openTask("blocked", 1);
    assertShare(writeUntilFull(blocked), 1);
    for (int epoch = 1; epoch <= 3; epoch++) {
      assertShare(writeUntilFull(openTask("late", epoch)), 1 / 4.0);
      assertThat(blocked.store().needsCheckpoint()).isTrue();
    }
  }

  @Test
  void countsAllStoresOfJobTogether() throws IOException {
    TestTask first = openTask("job", 1);
    TestTask second = openTask("job", 1);
    assertShare(writeUntilFull(first), 1);
    assertThat(writeUntilFull(second)).isLessThanOrEqualTo(1);
  }

  @Test
  void releasesShareOfClosedJob() throws IOException {
    TestTask running = openTask("running", 1);
    TestTask blocked = openTask("blocked", 1);
    writeUntilFull(blocked);
    blocked.store().close();
    assertThat(writeUntilFull(running)).isEqualTo(maxRowCount);
  }

  @Test
  void staysWithinBudgetWithBlockedJobAndLaterJobs() throws IOException {
    TestTask blocked = openTask("blocked", 1);
    writeUntilFull(blocked);
    List<TestTask> tasks = List.of(openTask("a", 1), openTask("b", 1), openTask("c", 1));
    for (int count = 0; count < 20; count++) {
      for (TestTask task : tasks) {
        takeCheckpoint(task);
        assertShare(writeUntilFull(task), 1 / 8.0);
        assertThat(backend.getNativeByteCount()).isLessThan(MEMORY_BYTES);
      }
    }
    var _ = TestStores.copySnapshot(blocked.store(), ++checkpoint, () -> {});
    assertThat(backend.getNativeByteCount()).isLessThan(MEMORY_BYTES * 5 / 4);
  }

  private TestTask openTask(String jobId, long epoch) throws IOException {
    KeyGroupRange range = KeyGroups.getRange(0, 1);
    stores.add(
        backend.openStore(
            new StoreSpec(
                jobId,
                new MemoryObjectStore(),
                "task",
                range,
                new ObjectNames.Namer(epoch, "nonce"),
                1,
                List.of())));
    return TestTask.declareStates(stores.getLast());
  }

  /** Writes new rows until the store needs a checkpoint, and returns their count. */
  private int writeUntilFull(TestTask task) {
    int rowCount = 0;
    for (; !task.store().needsCheckpoint(); rowCount++) {
      task.selectKey(nextKey);
      task.values().getFirst().setValue(createValue(nextKey++));
    }
    return rowCount;
  }

  private void takeCheckpoint(TestTask task) throws IOException {
    TestStores.copySnapshot(task.store(), ++checkpoint, () -> {}).uploadSnapshot();
  }

  /** Stores report their changes in steps, so a share is exact only to a few percent. */
  private void assertShare(int rowCount, double expectedShare) {
    assertThat((double) rowCount / maxRowCount)
        .as("%d of %d rows", rowCount, maxRowCount)
        .isCloseTo(expectedShare, within(0.04));
  }
}
