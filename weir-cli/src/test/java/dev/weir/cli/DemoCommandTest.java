package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.testing.ProcessTest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DemoCommandTest extends ProcessTest {
  @Test
  void passesAndLeavesNothingBehind() throws Exception {
    Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
    weir.addEnvironment(
        Map.of(
            "WEIR_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1 -Djava.io.tmpdir=" + temporaryDirectory));
    assertThat(weir.runCommand("demo --seconds 5 --rate 2000"))
        .contains("Recovered on the other workers", "OK commits=", "PASSED");
    assertThat(temporaryDirectory).isDirectoryNotContaining("glob:**/weir-demo-*");
    assertThat(
            ProcessHandle.allProcesses().flatMap(process -> process.info().commandLine().stream()))
        .noneMatch(commandLine -> commandLine.contains(temporaryDirectory.toString()));
  }
}
