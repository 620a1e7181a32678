package dev.weir.state;

import static dev.weir.state.TestTask.createValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIndexOutOfBoundsException;

import dev.weir.api.state.EncodedValue;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A view of a value never reaches another value, or memory that may have been freed. */
class EncodedValueTest {
  private static final long MEMORY_BUDGET_BYTES = 1 << 20;

  @Test
  void neverChangesAnotherState() throws IOException {
    try (TestStores stores = new TestStores(null, MEMORY_BUDGET_BYTES, 0)) {
      TestTask task = stores.restoreTask();
      task.selectKey(0);
      task.values().getFirst().setValue("first-0000");
      task.values().getLast().setValue("other-0000");

      EncodedValue first = task.values().getFirst().editInPlace();
      EncodedValue second = task.values().getLast().editInPlace();
      int offset = second.getLength() - Integer.BYTES;
      assertThatIndexOutOfBoundsException().isThrownBy(() -> first.putInt(offset, 0x3131_3131));
      second.putInt(offset, 0x3232_3232);

      assertThat(task.values().getFirst().getValue()).isEqualTo("first-0000");
      assertThat(task.values().getLast().getValue()).isEqualTo("other-2222");
    }
  }

  @Test
  void failsOnceItsRowMayHaveMoved() throws IOException {
    List<Consumer<TestTask>> actions =
        List.of(
            task -> task.selectKey(1),
            task -> task.values().getLast().setValue(createValue(1).repeat(10)),
            task -> task.values().getFirst().clearValue(),
            task -> task.store().reclaimMemory(),
            task -> task.store().beginSnapshot(2),
            task -> task.store().close());
    for (Consumer<TestTask> action : actions) {
      try (TestStores stores = new TestStores(null, MEMORY_BUDGET_BYTES, 0)) {
        TestTask task = stores.restoreTask();
        task.writeValues(1, 0);
        EncodedValue value = task.values().getFirst().editInPlace();
        assertThatIndexOutOfBoundsException()
            .isThrownBy(() -> value.getInt(value.getLength() - Integer.BYTES + 1));

        action.accept(task);

        assertThatIndexOutOfBoundsException().isThrownBy(() -> value.getInt(0));
      }
    }
  }
}
