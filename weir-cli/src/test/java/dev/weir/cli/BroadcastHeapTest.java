package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.testing.CountingJobFiles;
import dev.weir.cli.testing.ProcessTest;
import dev.weir.cli.testing.TariffJob;
import dev.weir.cli.testing.Weir;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Loads broadcast tables in a heap of 128 MiB. */
class BroadcastHeapTest extends ProcessTest {
  @ParameterizedTest
  @CsvSource({"25000, 48", "95000, 1"})
  void readsTableBelowDefaultLimit(int rowCount, int priceCount) throws Exception {
    Weir.Outcome outcome = runTariffJob(rowCount, priceCount, "");

    assertThat(outcome.exitCode()).as("%s", outcome).isZero();
    try (Stream<Path> paths = Files.walk(output)) {
      List<Path> files = paths.filter(path -> path.toString().endsWith(".jsonl")).toList();
      assertThat(files).hasSize(1);
      assertThat(Files.readAllLines(files.getFirst()))
          .containsExactly(
              "{\"id\":%d,\"price_count\":%d,\"row_count\":%d}"
                  .formatted(rowCount, priceCount, rowCount));
    }
  }

  @Test
  void haltsAtTableThatExceedsHeap() throws Exception {
    Weir.Outcome outcome = runTariffJob(800_000, 1, " --unlimited");

    assertThat(outcome.exitCode()).as("%s", outcome).isEqualTo(6);
    assertThat(outcome.toString()).contains("broadcast table tariffs does not fit", "-Xmx");
  }

  private Weir.Outcome runTariffJob(int rowCount, int priceCount, String jobFlags)
      throws Exception {
    String prices = String.join(",", Collections.nCopies(priceCount, "0.25"));
    Files.write(
        directory.resolve("tariffs.jsonl"),
        IntStream.rangeClosed(1, rowCount)
            .mapToObj(id -> "{\"id\":" + id + ",\"prices\":[" + prices + "]}")
            .toList());
    Files.writeString(directory.resolve("input.csv"), "id\n" + rowCount + "\n");
    CountingJobFiles.writeJar(directory, TariffJob.class, "tariff.jar", "TariffJob");
    weir.addEnvironment(
        Map.of("WEIR_JAVA_OPTIONS", "-Xms128m -Xmx128m -XX:ActiveProcessorCount=2"));
    return weir.startCommand(
            "run tariff --jar tariff.jar --input input.csv --tariffs tariffs.jsonl --output output"
                + " --directory state --parallelism 2 --cores 2 --state-memory 256m --disk-cache 256m"
                + jobFlags)
        .waitForExit();
  }
}
