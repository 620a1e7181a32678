package dev.weir.cli.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.servers.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Predicate;

/** Runs {@code bin/weir} on the test class path, in one working directory. */
public final class Weir implements AutoCloseable {
  public static final ObjectMapper JSON = new ObjectMapper();

  private static final Path LAUNCHER = Path.of("..", "bin", "weir").toAbsolutePath().normalize();
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  /** A started command. */
  public record Command(Process process, Path outputFile, Path errorFile) {
    public Outcome waitForExit() throws Exception {
      assertThat(process.waitFor(TIMEOUT))
          .as("exited; stderr: %s", Files.readString(errorFile))
          .isTrue();
      return new Outcome(
          process.exitValue(), Files.readString(outputFile), Files.readString(errorFile));
    }
  }

  /** An ended command. */
  public record Outcome(int exitCode, String output, String error) {
    public void assertFailure(int expectedExitCode, String... expectedParts) {
      assertThat(error.lines().filter(line -> !line.contains(" records/s ")))
          .singleElement()
          .asString()
          .startsWith("weir: ")
          .contains(expectedParts);
      assertThat(exitCode).as(error).isEqualTo(expectedExitCode);
    }
  }

  private final Path directory;
  private final Map<String, String> environment = new HashMap<>();
  private final List<Process> processes = new ArrayList<>();

  public Weir(Path directory) {
    this.directory = directory;
    environment.put("WEIR_CLASSPATH", System.getProperty("java.class.path"));
    environment.put(
        "WEIR_JAVA_OPTIONS", "-Xmx1g -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2");
    environment.put("JAVA_HOME", System.getProperty("java.home"));
  }

  public void addEnvironment(Map<String, String> variables) {
    environment.putAll(variables);
  }

  /** Starts a command whose arguments are separated by spaces. */
  public Command startCommand(String arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(LAUNCHER.toString()));
    command.addAll(List.of(arguments.split(" ")));
    Path outputFile = Files.createTempFile(directory, "stdout", ".txt");
    Path errorFile = Files.createTempFile(directory, "stderr", ".txt");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile());
    builder.environment().putAll(environment);
    processes.add(builder.start());
    return new Command(processes.getLast(), outputFile, errorFile);
  }

  public Outcome tryCommand(String arguments) throws Exception {
    return startCommand(arguments).waitForExit();
  }

  /** Runs a command that must succeed, and returns its output. */
  public String runCommand(String arguments) throws Exception {
    Outcome outcome = tryCommand(arguments);
    assertThat(outcome.exitCode()).as("weir %s: %s", arguments, outcome).isZero();
    return outcome.output().strip();
  }

  public JsonNode readJson(String arguments) throws Exception {
    return JSON.readTree(runCommand(arguments + " --json"));
  }

  /** Returns the first value of {@code source} for which {@code condition} holds. */
  public static <T> T waitUntil(Callable<T> source, Predicate<T> condition) throws Exception {
    return Polling.waitUntil(source, condition, TIMEOUT);
  }

  /** Ends the started commands, and the cluster in the subdirectory {@code cluster}. */
  @Override
  public void close() throws Exception {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    if (Files.exists(directory.resolve("cluster/cluster.json"))) {
      runCommand("cluster stop --directory cluster");
    }
  }
}
