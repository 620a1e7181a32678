package dev.weir.state;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code -Dweir.state.seeds=N} runs more seeds; {@code -Dweir.state.firstSeed=N} runs others. */
@Execution(ExecutionMode.CONCURRENT)
class StoreModelTest {
  static LongStream generateSeeds() {
    long firstSeed = Long.getLong("weir.state.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("weir.state.seeds", 40))
        .map(KeyGroups::hashLongKey);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void matchesModelThroughFaults(long seed, @TempDir Path cacheDirectory) throws IOException {
    new StoreSimulation(seed, cacheDirectory).runCheckpoints(60);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void matchesModelWithSpillsInsideChanges(long seed, @TempDir Path cacheDirectory)
      throws IOException {
    new StoreSimulation(seed, cacheDirectory).enableStepSpills().runCheckpoints(20);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void matchesModelWithRowsFromEarlierStores(long seed, @TempDir Path cacheDirectory)
      throws IOException {
    new StoreSimulation(seed, cacheDirectory).enableSwitches().runCheckpoints(20);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void storesNoEntryOfErasedKeys(long seed, @TempDir Path cacheDirectory) throws IOException {
    StoreSimulation simulation = new StoreSimulation(seed, cacheDirectory).enableErasures();
    (seed % 2 == 0 ? simulation.enableSwitches() : simulation.enableStepSpills())
        .runCheckpoints(20);
  }
}
