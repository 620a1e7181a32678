package dev.weir.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalClusterTest {
  @ParameterizedTest
  @CsvSource({"256, 128", "384, 128", "768, 256"})
  void givesSmallWorkerAThirdOfItsMemoryButAtLeastTheMinimumHeap(
      long memoryMebibytes, long expectedMebibytes) {
    assertThat(LocalCluster.computeHeapBytes(memoryMebibytes << 20))
        .isEqualTo(expectedMebibytes << 20);
  }
}
