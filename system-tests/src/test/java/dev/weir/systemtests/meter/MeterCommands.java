package dev.weir.systemtests.meter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.tools.GenerateCommand;
import dev.weir.tools.VerifyCommand;
import dev.weir.tools.io.Commit;
import dev.weir.tools.io.OutputReader;
import dev.weir.tools.io.RowStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;

/** Runs the engine as a process, through {@code bin/weir}, and the tools inside the test. */
final class MeterCommands {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private MeterCommands() {}

  record Result(int exitCode, String output) {
    void assertSuccess() {
      assertThat(exitCode).as(output).isZero();
    }

    void assertFailure(String... expectedTexts) {
      assertThat(exitCode).as(output).isNotZero();
      assertThat(output).contains(expectedTexts).doesNotContain("\tat ");
    }
  }

  /** A running {@code bin/weir}. Closing it sends SIGKILL. */
  record WeirProcess(Process process, Path logFile) implements AutoCloseable {
    Result waitForExit() throws IOException, InterruptedException {
      boolean hasExited = process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      String output = Files.readString(logFile);
      assertThat(hasExited).as("exit within %s; output: %s", TIMEOUT, output).isTrue();
      return new Result(process.exitValue(), output);
    }

    /** Waits for {@code condition}; fails if the process ends without it. */
    void waitUntil(Callable<Boolean> condition) throws Exception {
      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      while (true) {
        boolean mayStillSucceed = process.isAlive() && System.nanoTime() - deadlineNanos < 0;
        if (condition.call()) return;
        assertThat(mayStillSucceed)
            .as("alive and within %s; output: %s", TIMEOUT, Files.readString(logFile))
            .isTrue();
        Thread.sleep(20);
      }
    }

    @Override
    public void close() throws IOException {
      process.destroyForcibly().onExit().join();
      Files.deleteIfExists(logFile);
    }
  }

  static WeirProcess startWeir(Object... arguments) throws IOException {
    return startWeirWithEnvironment(Map.of(), arguments);
  }

  static WeirProcess startWeirWithEnvironment(Map<String, String> environment, Object... arguments)
      throws IOException {
    Path logFile = Files.createTempFile("weir", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(Path.of("../bin/weir").toString())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    builder.command().addAll(flattenArguments(arguments));
    builder.environment().put("WEIR_CLASSPATH", System.getProperty("java.class.path"));
    builder
        .environment()
        .put(
            "WEIR_JAVA_OPTIONS",
            "-Xms64m -Xmx1g -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=3");
    builder.environment().putAll(environment);
    return new WeirProcess(builder.start(), logFile);
  }

  static Result runWeir(Object... arguments) throws IOException, InterruptedException {
    try (WeirProcess process = startWeir(arguments)) {
      return process.waitForExit();
    }
  }

  static void generateLoad(Object... arguments) {
    runTool(new GenerateCommand(), arguments).assertSuccess();
  }

  /** Asserts that the output is exact. */
  static void verifyOutput(Object... arguments) {
    runTool(new VerifyCommand(), arguments).assertSuccess();
  }

  static List<Commit> readCommits(Object output) throws IOException {
    return OutputReader.openOutput(output.toString(), null).readCommits();
  }

  /** Returns the number of input offsets that the last commit record covers. */
  static long countPublishedRecords(Object output) throws IOException {
    List<Commit> commits = readCommits(output);
    return commits.isEmpty() ? 0 : commits.getLast().sumOffsets();
  }

  /** Returns the rows of a stream in all checkpoints, as {@code NAME=VALUE} pairs. */
  static List<String> readRows(Object output, RowStream stream) throws IOException {
    OutputReader reader = OutputReader.openOutput(output.toString(), null);
    List<String> rows = new ArrayList<>();
    for (OutputReader.Split split : reader.listSplits(reader.readCommits())) {
      split.scanRows(
          (row, _) -> {
            if (row.getStream() == stream)
              rows.add(row.toString().substring(stream.getName().length() + 1));
          });
    }
    return rows;
  }

  static Result runTool(Object command, Object... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    int exitCode =
        new CommandLine(command)
            .setOut(writer)
            .setErr(writer)
            .execute(flattenArguments(arguments).toArray(String[]::new));
    return new Result(exitCode, output.toString());
  }

  /** An argument may be a list or an array of arguments. */
  private static List<String> flattenArguments(Object argument) {
    return switch (argument) {
      case Object[] array -> flattenArguments(List.of(array));
      case List<?> list ->
          list.stream().flatMap(element -> flattenArguments(element).stream()).toList();
      default -> List.of(argument.toString());
    };
  }
}
