package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.testing.CountingJobFiles;
import dev.weir.cli.testing.ProcessTest;
import dev.weir.cli.testing.StateBurstJob;
import dev.weir.cli.testing.Weir;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A job whose timers of one watermark change 512 MB of state, with 32 MiB of state memory. */
@EnabledOnOs(OS.LINUX)
class StateSpillTest extends ProcessTest {
  private static final int KEY_COUNT = 1000 * Integer.getInteger("weir.burstScale", 1);

  /** The heap, the JVM itself, and less than half of the changed state. */
  private static final long MAX_RESIDENT_BYTES = 480L << 20;

  @Test
  void boundsNativeMemoryBetweenTriggerAndBarrier() throws Exception {
    runBurst("");
  }

  @Test
  void boundsNativeMemoryWithinOneCall() throws Exception {
    runBurst(" --one-call");
  }

  private void runBurst(String jobFlags) throws Exception {
    Files.writeString(
        directory.resolve("input.csv"),
        IntStream.range(0, KEY_COUNT)
            .mapToObj(key -> key + "\n")
            .collect(Collectors.joining("", "key\n", "")));
    CountingJobFiles.writeJar(directory, StateBurstJob.class, "burst.jar", "StateBurst");
    weir.addEnvironment(
        Map.of("WEIR_JAVA_OPTIONS", "-Xms128m -Xmx128m -XX:ActiveProcessorCount=2"));

    Weir.Command command =
        weir.startCommand(
            "run state-burst --jar burst.jar --input input.csv --output output --directory state"
                + " --parallelism 2 --cores 1 --state-memory 32m --disk-cache 64m"
                + jobFlags);
    long peakBytes = measurePeakResidentBytes(command.process());

    Weir.Outcome outcome = command.waitForExit();
    assertThat(outcome.exitCode()).as("%s", outcome).isZero();
    assertThat(peakBytes).isPositive().isLessThan(MAX_RESIDENT_BYTES);
    List<JsonNode> rows = readRows();
    assertThat(rows).extracting(row -> row.get("key")).doesNotHaveDuplicates().hasSize(KEY_COUNT);
    assertThat(rows)
        .extracting(row -> row.get("intact_count").asInt())
        .containsOnly(StateBurstJob.VALUE_COUNT);
  }

  /** Returns the kernel's latest high-water mark before the process ends. */
  private static long measurePeakResidentBytes(Process process) throws Exception {
    long[] peakBytes = {0};
    Weir.waitUntil(
        () -> {
          peakBytes[0] = Math.max(peakBytes[0], readPeakResidentBytes(process));
          return process.waitFor(Duration.ofMillis(20));
        },
        hasEnded -> hasEnded);
    return peakBytes[0];
  }

  private static long readPeakResidentBytes(Process process) {
    try {
      return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
          .filter(line -> line.startsWith("VmHWM:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
          .sum();
    } catch (IOException _) {
      return 0; // The process has ended.
    }
  }

  private List<JsonNode> readRows() throws IOException {
    List<JsonNode> rows = new ArrayList<>();
    try (Stream<Path> files = Files.walk(output)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".jsonl")).toList()) {
        for (String line : Files.readAllLines(file)) rows.add(Weir.JSON.readTree(line));
      }
    }
    return rows;
  }
}
