package dev.weir.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerOptionsTest {
  /** See journal/bug-native-memory-exceeds-container.md. */
  private static final long MEASURED_OVERHEAD_BYTES = 240 << 20;

  @ParameterizedTest
  @CsvSource({"512, 128", "768, 192", "1024, 512", "2048, 1500", "8192, 6144"})
  void fitsDefaultStateMemoryIntoContainer(long memoryMebibytes, long heapMebibytes) {
    long stateBytes =
        WorkerOptions.computeDefaultStateBytes(memoryMebibytes << 20, heapMebibytes << 20);
    assertThat(stateBytes)
        .isBetween(32L << 20, ((memoryMebibytes - heapMebibytes) << 20) - MEASURED_OVERHEAD_BYTES);
  }

  @ParameterizedTest
  @CsvSource({"1024, 256", "8192, 2048", "65536, 6144"})
  void givesStateTwoFifthsBesideDefaultHeap(long memoryMebibytes, long heapMebibytes) {
    assertThat(WorkerOptions.computeDefaultStateBytes(memoryMebibytes << 20, heapMebibytes << 20))
        .isEqualTo((memoryMebibytes << 20) * 2 / 5);
  }
}
