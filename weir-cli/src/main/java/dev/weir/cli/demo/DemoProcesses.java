package dev.weir.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.cli.cluster.ClusterDirectory;
import dev.weir.cli.cluster.Launcher;
import dev.weir.cli.cluster.LocalCluster;
import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.node.TemporaryDirectory;
import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Owns the demo's directory and processes, and removes them at its end or on Ctrl-C. */
final class DemoProcesses implements AutoCloseable {
  private final TemporaryDirectory directory = TemporaryDirectory.createDirectory("weir-demo");
  private final List<Process> commands = new ArrayList<>();
  private @Nullable KafkaCluster kafka;
  private boolean isClosed;

  DemoProcesses() throws IOException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  Path getDirectory() {
    return directory.path();
  }

  ClusterDirectory getCluster() {
    return new ClusterDirectory(getDirectory().resolve("cluster"));
  }

  /** Returns the broker's address. */
  synchronized String startKafka() throws IOException {
    checkOpen();
    kafka = KafkaCluster.start(Files.createDirectories(getDirectory().resolve("kafka")));
    return kafka.getBootstrapServers();
  }

  synchronized Process startCommand(List<String> arguments) throws IOException {
    checkOpen();
    Process process = Launcher.createBuilder(arguments, "").redirectErrorStream(true).start();
    commands.add(process);
    return process;
  }

  /** Returns the output of a command that succeeds, and throws it otherwise. */
  static String readOutput(Process process) throws IOException, InterruptedException {
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    if (process.waitFor() == 0) return output;
    throw new CommandException(ExitCode.FAILURE, output.replaceFirst("^weir: ", ""));
  }

  private void checkOpen() {
    if (isClosed) throw new CommandException(ExitCode.FAILURE, "The demo was interrupted");
  }

  @Override
  public synchronized void close() {
    if (isClosed) return;
    isClosed = true;
    try (directory) {
      List<ProcessHandle> descendants =
          commands.stream().filter(Process::isAlive).flatMap(Process::descendants).toList();
      commands.forEach(process -> process.destroyForcibly().onExit().join());
      descendants.forEach(ProcessHandle::destroyForcibly);
      if (kafka != null) kafka.close();
      new LocalCluster(getCluster()).stopCluster();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
