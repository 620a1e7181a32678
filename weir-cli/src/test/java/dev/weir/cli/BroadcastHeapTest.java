package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.testing.CountingJobFiles;
import dev.weir.cli.testing.ProcessTest;
import dev.weir.cli.testing.TariffJob;
import dev.weir.cli.testing.Weir;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Broadcast tables whose decoded rows exceed a heap of 128 MiB. */
class BroadcastHeapTest extends ProcessTest {
  private static final String COMMAND =
      "run tariff --jar tariff.jar --input events.csv --tariffs tariffs.jsonl --output output --directory state --parallelism 2";

  @Test
  void looksUpEachRowOfTableThatFitsOnlyEncoded() throws Exception {
    int rowCount = 40_000;
    int priceCount = 48;
    writeInput(rowCount, priceCount);

    weir.runCommand(COMMAND);

    Map<Long, Long> sumsById = new HashMap<>();
    try (Stream<Path> files = Files.walk(output)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".jsonl")).toList()) {
        for (String line : Files.readAllLines(file)) {
          JsonNode row = Weir.JSON.readTree(line);
          sumsById.merge(row.get("id").asLong(), row.get("sum").asLong(), Long::sum);
        }
      }
    }
    assertThat(sumsById)
        .hasSize(rowCount)
        .allSatisfy((id, sum) -> assertThat(sum).isEqualTo(id * priceCount));
  }

  @Test
  void haltsIfEncodedRowsExceedHeap() throws Exception {
    writeInput(500_000, 1);

    weir.tryCommand(COMMAND).assertFailure(6, "exceeds its limit of heap, which is 74 MiB");
  }

  private void writeInput(int rowCount, int priceCount) throws IOException {
    CountingJobFiles.writeJar(directory, TariffJob.class, "tariff.jar", "Tariff");
    Files.writeString(
        directory.resolve("events.csv"),
        IntStream.range(0, rowCount)
            .mapToObj(id -> id + "\n")
            .collect(Collectors.joining("", "id\n", "")));
    Files.write(
        directory.resolve("tariffs.jsonl"),
        IntStream.range(0, rowCount)
            .mapToObj(
                id ->
                    "{\"id\":%d,\"prices\":[%d%s]}"
                        .formatted(id, id, ("," + id).repeat(priceCount - 1)))
            .toList());
    weir.addEnvironment(Map.of("WEIR_JAVA_OPTIONS", "-Xms64m -Xmx128m -XX:ActiveProcessorCount=2"));
  }
}
