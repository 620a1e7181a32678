package dev.weir.state;

import static dev.weir.state.ParallelStores.createValue;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs stores in a process of their own, whose heap is far smaller than their state. */
class ProcessMemoryTest {
  private static final int MIB = 1 << 20;
  private static final int SMALL_HEAP_MIB = 48;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {360_000, 3_600_000})
  void compactsRunsOfLargeValues(int valueBytes) throws Exception {
    runScenario("compaction", SMALL_HEAP_MIB, valueBytes);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 40})
  void compactsTheRunsOfManyTasksInOne(int parallelism) throws Exception {
    runScenario("scale-in", SMALL_HEAP_MIB, parallelism);
  }

  @Test
  void writesUploadsRestoresAndReadsLargeValuesInManyTasks() throws Exception {
    runScenario("tasks", SMALL_HEAP_MIB, 64);
  }

  @Test
  void storesMapEntriesThatTogetherExceedTheLimitOfOne() throws Exception {
    runScenario("map", 2048, 130 * MIB);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void returnsTheMemoryOfSmallTasksToTheKernel() throws Exception {
    runScenario("close", SMALL_HEAP_MIB, 128);
  }

  private void runScenario(String name, int heapMib, int size) throws Exception {
    Path log = directory.resolve("log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + heapMib + "m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                ProcessMemoryTest.class.getName(),
                name,
                directory.toString(),
                Integer.toString(size))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(process.waitFor(10, TimeUnit.MINUTES)).isTrue();
      assertThat(process.exitValue()).as(Files.readString(log)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  static void main(String[] arguments) throws IOException {
    int size = Integer.parseInt(arguments[2]);
    try (ParallelStores stores = new ParallelStores(Path.of(arguments[1]), 2048L * MIB)) {
      switch (arguments[0]) {
        case "compaction" -> compactLargeValues(stores, size);
        case "scale-in" -> compactInheritedRuns(stores, size);
        case "tasks" -> useLargeValues(stores, size);
        case "map" -> storeLargeEntries(stores, size);
        case "close" -> closeSmallTasks(stores, size);
        default -> throw new IllegalArgumentException("Unknown scenario " + arguments[0]);
      }
    }
  }

  private static void compactLargeValues(ParallelStores stores, int valueBytes) {
    stores.restoreTasks(1);
    int keyCount = 0;
    int compactionCount = 0;
    for (int checkpoint = 0; checkpoint < 44; checkpoint++) {
      for (int bytes = 0; bytes < 2_000_000; bytes += valueBytes)
        writeValue(stores, keyCount++, valueBytes);
      compactionCount += stores.takeCheckpoint();
    }
    assertThat(compactionCount).isPositive();
    checkRestoredValues(stores, IntStream.range(0, keyCount), valueBytes);
  }

  /** The tasks change in turn, because those of one checkpoint divide the buffer for tables. */
  private static void compactInheritedRuns(ParallelStores stores, int parallelism) {
    stores.restoreTasks(parallelism);
    BitSet keys = new BitSet();
    for (int checkpoint = 0; checkpoint < 120; checkpoint++) {
      KeyGroupRange range = KeyGroups.getRange(checkpoint % parallelism, parallelism);
      IntStream.iterate(keys.length(), key -> key + 1)
          .filter(key -> range.containsGroup(KeyGroups.getKeyGroup(KeyGroups.hashLongKey(key))))
          .limit(650)
          .forEach(
              key -> {
                writeValue(stores, key, 1000);
                keys.set(key);
              });
      stores.takeCheckpoint();
    }
    stores.restoreTasks(1);
    assertThat(stores.takeCheckpoint()).as("the compaction count").isPositive();
    stores.takeCheckpoint();
    checkRestoredValues(stores, keys.stream(), 1000);
  }

  private static void useLargeValues(ParallelStores stores, int parallelism) {
    stores.restoreTasks(parallelism);
    int keyCount = parallelism + parallelism / 2;
    for (long key = 0; key < keyCount; key++) {
      ParallelStores.Task task = stores.selectKey(key);
      task.value().setValue(createValue(key, MIB));
      task.map().putValue(0L, createValue(key + 1, MIB));
      task.history().putValue(0, createValue(key + 2, MIB));
    }
    stores.takeCheckpoint();
    stores.restoreTasks(parallelism);
    for (long key = 0; key < keyCount; key++) {
      ParallelStores.Task task = stores.selectKey(key);
      checkValue(task.value().getValue(), key, MIB);
      checkValue(task.map().getValue(0L), key + 1, MIB);
      checkValue(task.history().getValue(0), key + 2, MIB);
    }
  }

  private static void storeLargeEntries(ParallelStores stores, int entryBytes) {
    stores.restoreTasks(1);
    for (long index = 0; index < 2; index++)
      stores.selectKey(0).map().putValue(index, createValue(index, entryBytes));
    stores.takeCheckpoint();
    stores.restoreTasks(1);
    stores.selectKey(0).map().removeValue(0L);
    assertThat(stores.selectKey(0).map().getValue(0L)).isNull();
    checkValue(stores.selectKey(0).map().getValue(1L), 1, entryBytes);
  }

  private static void closeSmallTasks(ParallelStores stores, int parallelism) throws IOException {
    stores.restoreTasks(parallelism);
    for (long key = 0; key < 150_000; key++) writeValue(stores, key, 1000);
    // A later allocation keeps the C allocator from shrinking its heap by itself.
    try (TestStores other = new TestStores(null, 256 * MIB, 0)) {
      other.restoreTask().writeValues(10_000, 0);
      long stateBytes = stores.backend.getNativeByteCount();
      long residentBytes = readResidentBytes();
      stores.closeTasks();
      assertThat(residentBytes - readResidentBytes()).isGreaterThan(stateBytes / 2);
    }
  }

  private static long readResidentBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("RssAnon:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
        .sum();
  }

  private static void writeValue(ParallelStores stores, long key, int valueBytes) {
    stores.selectKey(key).value().setValue(createValue(key, valueBytes));
  }

  private static void checkRestoredValues(ParallelStores stores, IntStream keys, int valueBytes) {
    stores.restoreTasks(1);
    keys.forEach(key -> checkValue(stores.selectKey(key).value().getValue(), key, valueBytes));
  }

  private static void checkValue(byte[] actual, long seed, int valueBytes) {
    assertThat(Arrays.equals(actual, createValue(seed, valueBytes))).as("seed=%d", seed).isTrue();
  }
}
