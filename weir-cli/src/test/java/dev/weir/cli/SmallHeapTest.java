package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.testing.BurstJob;
import dev.weir.cli.testing.CountingJobFiles;
import dev.weir.cli.testing.LargeRecordJob;
import dev.weir.cli.testing.ProcessTest;
import dev.weir.cli.testing.Weir;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Jobs whose output at one watermark, or from one call, is twice as large as the heap. */
class SmallHeapTest extends ProcessTest {
  private static final int ROW_COUNT = 32_000 * Integer.getInteger("weir.burstScale", 1);
  private static final Map<String, String> ENVIRONMENT =
      Map.of("WEIR_JAVA_OPTIONS", "-Xms64m -Xmx64m -XX:ActiveProcessorCount=2");

  @ParameterizedTest(name = "{0} to {1} in {2} calls")
  @CsvSource({
    "TIMER, APPENDS, 32000",
    "TIMER, UPSERTS, 32000",
    "TIMER, COMBINER, 100",
    "SOURCE, SHUFFLE, 1",
    "RECORD, APPENDS, 1",
    "RECORD, UPSERTS, 32000",
    "CALLBACK, SHUFFLE, 1",
    "READ_ONLY_CALLBACK, UPSERTS, 1"
  })
  void publishesEachRowOnce(BurstJob.Emitter emitter, BurstJob.Target target, int callCount)
      throws Exception {
    runJob(emitter, target, callCount, ROW_COUNT / callCount);
  }

  /**
   * Each input record registers timers with distinct timestamps, of which the last emits its row.
   */
  @Test
  void holdsManyPendingTimers() throws Exception {
    runJob(BurstJob.Emitter.DISTINCT_TIMERS, BurstJob.Target.APPENDS, ROW_COUNT / 32, 1);
  }

  /** The rows are as large as the heap, and would fit into a full window for each shuffle. */
  @Test
  void dividesWindowsAmongManyShuffles() throws Exception {
    runJob(BurstJob.Emitter.SOURCE, BurstJob.Target.MANY_SHUFFLES, 1, 14_000);
  }

  /** One record for each task, or for each of 16 merged runs, would fill the heap. */
  @ParameterizedTest
  @CsvSource({
    "SHUFFLE, 64, 128, 1000000",
    "UPSERTS, 64, 128, 1000000",
    "WINDOW, 64, 128, 1000000",
    "UPSERTS, 1, 40, 3000000"
  })
  void passesLargeRecords(
      LargeRecordJob.Target target, int parallelism, int recordCount, int textLength)
      throws Exception {
    List<Integer> expectedIds = IntStream.range(0, recordCount).boxed().toList();
    Files.writeString(
        directory.resolve("input.csv"),
        expectedIds.stream().map(id -> id + "\n").collect(Collectors.joining("", "id\n", "")));
    CountingJobFiles.writeJar(directory, LargeRecordJob.class, "large.jar", "Large");
    weir.addEnvironment(ENVIRONMENT);

    weir.runCommand(
        "run large --jar large.jar --input input.csv --output output --directory state"
            + " --cores 1 --state-memory 512m --parallelism %d --target %s --text-length %d"
                .formatted(parallelism, target, textLength));

    List<Integer> ids = new ArrayList<>();
    visitRows(
        row -> {
          ids.add(row.get("id").asInt());
          assertThat(row.get("length").asInt()).isEqualTo(textLength);
        });
    assertThat(ids).containsExactlyInAnyOrderElementsOf(expectedIds);
  }

  /** The read buffers of all tasks would fill the heap. */
  @Test
  void readsLargeRecordsInManyTasks() throws Exception {
    int fileCount = 64;
    int lineCount = 20;
    Path input = Files.createDirectory(directory.resolve("documents"));
    // The times advance by more than the maximum drift, so each file waits for the others.
    String content =
        IntStream.range(0, lineCount)
            .mapToObj(
                index ->
                    "{\"id\":%d,\"text\":\"%s\"}\n"
                        .formatted(index * 3_600_000, "x".repeat(index == 0 ? 600_000 : 1)))
            .collect(Collectors.joining());
    for (int index = 0; index < fileCount; index++)
      Files.writeString(input.resolve(index + ".jsonl"), content);
    CountingJobFiles.writeJar(directory, LargeRecordJob.class, "large.jar", "Large");
    weir.addEnvironment(ENVIRONMENT);

    weir.runCommand(
        "run large --jar large.jar --input documents --output output --directory state --cores 1"
            + " --state-memory 512m --target SHUFFLE --text-length 1 --parallelism "
            + fileCount);

    List<JsonNode> rows = new ArrayList<>();
    visitRows(rows::add);
    assertThat(rows).hasSize(lineCount * fileCount);
  }

  private void runJob(
      BurstJob.Emitter emitter, BurstJob.Target target, int callCount, int rowsPerCall)
      throws Exception {
    Files.writeString(
        directory.resolve("input.csv"),
        IntStream.range(0, callCount)
            .mapToObj(call -> call * rowsPerCall + "," + rowsPerCall + "\n")
            .collect(Collectors.joining("", "first_id,row_count\n", "")));
    CountingJobFiles.writeJar(directory, BurstJob.class, "burst.jar", "Burst");
    weir.addEnvironment(ENVIRONMENT);

    // With one thread, a sender that waited inside a call would keep its receiver from running.
    weir.runCommand(
        "run burst --jar burst.jar --input input.csv --output output --directory state"
            + " --parallelism 2 --cores 1 --emitter %s --target %s".formatted(emitter, target));

    BitSet ids = new BitSet();
    visitRows(row -> verifyRow(row, ids));
    assertThat(ids.cardinality()).isEqualTo(ids.length()).isEqualTo(callCount * rowsPerCall);
  }

  private void visitRows(Consumer<JsonNode> action) throws IOException {
    try (Stream<Path> files = Files.walk(output)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".jsonl")).toList()) {
        try (BufferedReader reader = Files.newBufferedReader(file)) {
          for (String line = reader.readLine(); line != null; line = reader.readLine())
            action.accept(Weir.JSON.readTree(line));
        }
      }
    }
  }

  private static void verifyRow(JsonNode row, BitSet ids) {
    int id = row.get("id").asInt();
    assertThat(ids.get(id)).as("id %d has an earlier row", id).isFalse();
    ids.set(id);
    assertThat(row.get("version").asInt()).isEqualTo(1);
    assertThat(row.get("payload").asText()).isEqualTo(BurstJob.createPayload(id));
  }
}
