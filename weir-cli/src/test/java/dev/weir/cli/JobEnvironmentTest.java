package dev.weir.cli;

import static dev.weir.cli.testing.CountingJobFiles.verifyOutput;
import static dev.weir.cli.testing.CountingJobFiles.waitForProgress;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.testing.CountingJobFiles;
import dev.weir.cli.testing.CountingLibraryJob;
import dev.weir.cli.testing.CountingRateJob;
import dev.weir.cli.testing.ProcessTest;
import dev.weir.cli.testing.Weir;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the classes and the flags that a job gets from the processes that run it. */
class JobEnvironmentTest extends ProcessTest {
  private static final String START_CLUSTER =
      "cluster start --directory cluster --workers 1 --coordinators 1 --worker-cores 2 --worker-memory 1g";
  private static final String RUN_COUNTING = "run " + COUNTING_JOB + " --directory state";

  @Test
  void givesEachJobItsOwnClassesAndFlags() throws Exception {
    CountingJobFiles.writeJar(directory, CountingRateJob.class, "rate.jar", "Counting");
    weir.runCommand(START_CLUSTER);
    String submit = "submit rate --cluster cluster --jar rate.jar --checkpoint-interval 200ms ";
    weir.runCommand(submit + "--name first --output output --rate 10");
    waitForProgress(output);
    weir.runCommand(submit + "--name second --output second --rate 99");
    waitForProgress(directory.resolve("second"));
    weir.tryCommand("upgrade first --cluster cluster --rate 50 --output second")
        .assertFailure(3, "second");
    waitForProgress(output);
    waitForProgress(output);

    String row = "{\"rate\":\"%d\",\"has_factory_service\":true,\"has_record_service\":true}";
    assertThat(readDistinctRows(output)).containsExactly(row.formatted(10));
    assertThat(readDistinctRows(directory.resolve("second"))).containsExactly(row.formatted(99));
    weir.tryCommand("upgrade first --cluster cluster --output second --wait")
        .assertFailure(2, "--wait is a flag of weir upgrade");
    Files.writeString(directory.resolve("rate.conf"), "output = third\n");
    weir.tryCommand(submit + "--settings rate.conf")
        .assertFailure(2, "--settings is a flag of weir submit");
  }

  @Test
  void findsTheJarsJdbcDriverAfterEachResumeAndReleasesEarlierClasses() throws Exception {
    Path jarFile =
        CountingJobFiles.writeJar(directory, CountingLibraryJob.class, "library.jar", "Counting");
    try (FileSystem jar = FileSystems.newFileSystem(jarFile)) {
      Files.createDirectories(jar.getPath("META-INF/services"));
      Files.writeString(
          jar.getPath("META-INF/services/java.sql.Driver"),
          CountingLibraryJob.JarDriver.class.getName());
    }
    weir.runCommand(START_CLUSTER);
    weir.runCommand(
        "submit library --cluster cluster --jar library.jar --checkpoint-interval 200ms --output output");
    waitForProgress(output);
    for (int resumeCount = 0; resumeCount < 2; resumeCount++) {
      weir.runCommand("stop library --cluster cluster");
      // With unchanged flags, a worker keeps the classes through a short stop.
      weir.runCommand("resume library --cluster cluster --note " + resumeCount);
      waitForProgress(output);
    }
    assertThat(readDistinctRows(output)).allMatch(row -> row.contains("\"has_driver\":true"));

    Set<String> earlierRows = readDistinctRows(output);
    Weir.waitUntil(
        () -> readDistinctRows(output).stream().filter(row -> !earlierRows.contains(row)).toList(),
        rows -> rows.stream().anyMatch(row -> row.endsWith("\"loader_count\":1}")));
  }

  @Test
  void refusesJarThatTheCoordinatorsHeapCannotHold() throws Exception {
    weir.addEnvironment(Map.of("WEIR_JAVA_OPTIONS", "-Xms64m -Xmx128m -XX:ActiveProcessorCount=2"));
    weir.runCommand(START_CLUSTER);
    weir.addEnvironment(Map.of("WEIR_JAVA_OPTIONS", "-Xmx1g -XX:ActiveProcessorCount=2"));
    CountingJobFiles.addLibrary(directory.resolve("counting.jar"), 70 << 20);

    weir.tryCommand("submit " + COUNTING_JOB + " --cluster cluster")
        .assertFailure(2, "the coordinator's heap");
  }

  private static Set<String> readDistinctRows(Path outputDirectory) throws IOException {
    Set<String> rows = new HashSet<>();
    for (Path checkpoint : CountingJobFiles.listCheckpoints(outputDirectory)) {
      try (Stream<Path> files = Files.walk(checkpoint)) {
        for (Path file : files.filter(path -> path.toString().endsWith(".jsonl")).toList())
          rows.addAll(Files.readAllLines(file));
      }
    }
    return rows;
  }

  /** The shell writes the bytes, because this JVM may have an ASCII locale itself. */
  @Test
  void decodesArgumentsAsUtf8WithoutALocale() throws Exception {
    String script =
        "unset LANG LC_ALL LC_CTYPE; exec \"$0\" run meter --directory state --input a --output b --time-zone \"$(printf \"$1\")\"";
    assertThat(runScript(script, "Zo\\303\\253")).contains("Invalid --time-zone=Zo\u00eb:");
    assertThat(runScript(script, "Zo\\353")).contains("Argument 10 is not valid UTF-8");
  }

  private String runScript(String script, String argument) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
                "bash", "-c", script, Path.of("../bin/weir").toAbsolutePath().toString(), argument)
            .directory(directory.toFile())
            .redirectErrorStream(true);
    builder
        .environment()
        .putAll(
            Map.of(
                "WEIR_CLASSPATH",
                System.getProperty("java.class.path"),
                "JAVA_HOME",
                System.getProperty("java.home")));
    return new String(builder.start().getInputStream().readAllBytes(), UTF_8);
  }

  @Test
  void upgradesParametersOfAHaltedRun() throws Exception {
    Weir.Command halted = weir.startCommand(RUN_COUNTING);
    waitForProgress(output);
    Path failureFile = Files.createFile(directory.resolve("fail"));
    assertThat(halted.waitForExit().exitCode()).isEqualTo(6);
    Files.delete(failureFile);

    Weir.Command upgraded =
        weir.startCommand(RUN_COUNTING + " --label second --upgrade --http-port 0");
    Weir.waitUntil(
        () -> verifyOutput(output, 0).getLast().get("label").asText(),
        label -> label.equals("second") || !upgraded.process().isAlive());
    assertThat(upgraded.process().isAlive()).as(Files.readString(upgraded.errorFile())).isTrue();
    assertThat(weir.readJson("checkpoints counting --cluster state").get("savepoints")).isEmpty();
  }
}
