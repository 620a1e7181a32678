package dev.weir.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a short {@code weir chaos}. */
class ChaosCommandTest {
  @Test
  void passesUnderSeededFaults(@TempDir Path directory) throws Exception {
    Path logFile = directory.resolve("chaos.log");
    Process process = createBuilder(logFile, 1, 12).start();
    try {
      boolean hasExited = process.waitFor(Duration.ofMinutes(25));
      String output = Files.readString(logFile);
      assertThat(hasExited).as(output).isTrue();
      assertThat(process.exitValue()).as(output).isZero();
      assertThat(output)
          .contains("fault 12: ", "kill everything", "weir verify: OK", "PASSED")
          .containsPattern("Zombie cases: [1-9]");
      Matcher runDirectory = Pattern.compile("--seed 1 in (.+)").matcher(output);
      assertThat(runDirectory.find()).isTrue();
      assertThat(Path.of(runDirectory.group(1))).doesNotExist();
    } finally {
      process.destroy();
    }
  }

  /** The seed's first fault is a full disk. */
  @Test
  void failsIfAFaultWasSkipped(@TempDir Path directory) throws Exception {
    Path logFile = directory.resolve("chaos.log");
    Files.createSymbolicLink(directory.resolve("mount"), Path.of("/bin/false"));
    ProcessBuilder builder = createBuilder(logFile, 0, 1);
    builder.environment().put("PATH", directory + ":" + System.getenv("PATH"));
    builder.environment().put("TMPDIR", directory.toString());
    Process process = builder.start();
    try {
      assertThat(process.waitFor(Duration.ofMinutes(25))).isTrue();
      assertThat(Files.readString(logFile))
          .contains("weir verify: OK", "1 of 1 faults were skipped")
          .doesNotContain("PASSED");
      assertThat(process.exitValue()).isOne();
    } finally {
      process.destroy();
    }
  }

  private static ProcessBuilder createBuilder(Path logFile, int seed, int faultCount) {
    ProcessBuilder builder =
        new ProcessBuilder(
                FaultTestCluster.LAUNCHER.toString(),
                "chaos",
                "--seed=" + seed,
                "--faults=" + faultCount,
                "--rate=2000",
                "--meters=1000",
                "--workers=3")
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    builder.environment().put("WEIR_CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().put("WEIR_JAVA_OPTIONS", FaultTestCluster.JAVA_OPTIONS);
    return builder;
  }
}
