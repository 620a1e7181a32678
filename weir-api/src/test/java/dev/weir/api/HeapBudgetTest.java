package dev.weir.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.internal.HeapBudget;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class HeapBudgetTest {
  @Test
  void fitsAllPeaksIntoHeap() {
    assertThat(Arrays.stream(HeapBudget.values()).mapToLong(HeapBudget::getPeakBytes).sum())
        .isLessThan(Runtime.getRuntime().maxMemory());
  }
}
