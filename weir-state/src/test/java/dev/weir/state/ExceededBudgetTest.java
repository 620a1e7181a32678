package dev.weir.state;

import static dev.weir.state.ParallelStores.createValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.EncodedValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One call's changes, and the rows that wait for a callback, are five times the budget. */
class ExceededBudgetTest {
  private static final int BUDGET_BYTES = 1 << 20;
  private static final int ENTRY_COUNT = 5_000;
  private static final int ENTRY_BYTES = 1000;

  private ParallelStores stores;
  private ParallelStores.Task task;

  @BeforeEach
  void openStore(@TempDir Path directory) {
    stores = new ParallelStores(directory, BUDGET_BYTES);
    stores.restoreTasks(1);
    task = stores.selectKey(0);
    TestStores.enableStepSpills(task.store(), () -> 100, ExceededBudgetTest::uploadSnapshot);
  }

  @AfterEach
  void closeStore() {
    stores.close();
    assertThat(stores.backend.getNativeByteCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void evictsRowsThatWaitForCallbacks(boolean areCallbacksDue) {
    writeEntries(key -> stores.selectKey(key).value().setValue(createValue(key, ENTRY_BYTES)));
    writeEntries(key -> assertThat(stores.selectKey(key).store().markSelectedKey()).isTrue());
    writeEntries(key -> assertThat(stores.selectKey(key).store().markSelectedKey()).isFalse());

    Set<Long> keys = new HashSet<>();
    if (areCallbacksDue) {
      task.store().beginSnapshot(100);
      for (long key = 0; key < ENTRY_COUNT; key += 7) {
        assertThat(stores.selectKey(key).store().takeDueMark()).isTrue();
        keys.add(key);
      }
    }
    while (task.store().selectMarkedKey()) {
      long key = task.store().decodeSelectedKey(Codecs.LONG);
      assertThat(keys.add(key)).isTrue();
      assertThat(task.value().getValue()).isEqualTo(createValue(key, ENTRY_BYTES));
      checkBudget();
    }
    assertThat(keys).hasSize(ENTRY_COUNT);
  }

  @Test
  void haltsIfTheMarkedKeysAloneExceedTheBudget() {
    assertThatThrownBy(
            () -> {
              for (long key = 0; key < 20_000; key++)
                stores.selectKey(createValue(key, 4000)).store().markSelectedKey();
            })
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("--state-memory");
  }

  @Test
  void spillsTheMapEntriesOfOneCall() {
    writeEntries(index -> task.map().putValue(index, createValue(index, ENTRY_BYTES)));

    stores.takeCheckpoint();
    stores.restoreTasks(1);
    for (long index = 0; index < ENTRY_COUNT; index++)
      assertThat(stores.selectKey(0).map().getValue(index))
          .isEqualTo(createValue(index, ENTRY_BYTES));
  }

  @Test
  void spillsTheTimersOfOneCallAndKeepsAnEncodedValueValid() {
    task.value().setValue(new byte[Long.BYTES]);
    EncodedValue counter = Objects.requireNonNull(task.value().editInPlace());
    int offset = counter.getLength() - Long.BYTES;
    int timerCount = 200_000;
    for (long time = 0; time < timerCount; time++) {
      task.store().registerTimer(time);
      counter.addLong(offset, 1);
    }
    checkBudget();

    stores.takeCheckpoint();
    stores.restoreTasks(1);
    task = stores.selectKey(0);
    assertThat(Objects.requireNonNull(task.value().editInPlace()).getLong(offset))
        .isEqualTo(timerCount);
    int firedCount = 0;
    while (task.store().selectDueTimer(Long.MAX_VALUE)) firedCount++;
    assertThat(firedCount).isEqualTo(timerCount);
  }

  @Test
  void spillsWhileCallbacksAreDueThatReadExpiringHistory() throws IOException {
    stores.selectKey(1).history().putValue(0, createValue(1, 10));
    task.store().markSelectedKey();
    long watermark = Duration.ofDays(2).toMillis();
    task.store().advanceWatermark(watermark);
    task.store().beginSnapshot(99);

    assertThat(stores.selectKey(0).store().takeDueMark()).isFalse();
    writeEntries(
        index -> task.history().putValue(watermark + index, createValue(index, ENTRY_BYTES)));

    assertThat(task.store().continueSnapshot()).isNull();
    assertThat(task.store().selectMarkedKey()).isTrue();
    assertThat(task.history().getValue(0)).isEqualTo(createValue(1, 10));
    PendingSnapshot snapshot = Objects.requireNonNull(task.store().continueSnapshot());
    assertThat(task.history().getValue(0)).isNull();
    assertThat(snapshot.uploadLargeTables().bytes()).isEmpty();
    assertThat(snapshot.uploadSnapshot().changedByteCount()).isLessThan(ENTRY_BYTES);
  }

  private void writeEntries(LongConsumer writer) {
    for (long index = 0; index < ENTRY_COUNT; index++) {
      writer.accept(index);
      checkBudget();
    }
  }

  private void checkBudget() {
    assertThat(stores.backend.getNativeByteCount()).isLessThan(2L * BUDGET_BYTES);
  }

  private static void uploadSnapshot(PendingSnapshot snapshot) {
    try {
      snapshot.uploadSnapshot();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
