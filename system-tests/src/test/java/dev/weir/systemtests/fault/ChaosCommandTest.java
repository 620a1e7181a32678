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
    ProcessBuilder builder =
        new ProcessBuilder(
                FaultTestCluster.LAUNCHER.toString(),
                "chaos",
                "--seed=1",
                "--faults=12",
                "--rate=2000",
                "--meters=1000",
                "--workers=3")
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    builder.environment().put("WEIR_CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().put("WEIR_JAVA_OPTIONS", FaultTestCluster.JAVA_OPTIONS);
    Process process = builder.start();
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
}
