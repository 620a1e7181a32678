package dev.weir.benchmarks.meter;

import dev.weir.tools.io.KafkaLocation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** An engine that runs the meter job for {@link LiveBenchmark}. */
sealed interface LiveEngine {
  /** Returns the engine's name in the report. */
  String name();

  Instance startJob(Testbed testbed, Path directory, KafkaLocation input, KafkaLocation output)
      throws IOException, InterruptedException;

  /** Returns whether the output was checked; throws if it is wrong. */
  boolean verifyOutput(Testbed testbed, List<String> locationFlags)
      throws IOException, InterruptedException;

  /** The processes of a running job. */
  interface Instance {
    List<ProcessHandle> listProcesses();

    void stopProcesses() throws InterruptedException;
  }

  /** A cluster of the checkout that {@code launcher} belongs to. */
  record Checkout(
      String name,
      Path launcher,
      int workerCount,
      List<String> clusterFlags,
      List<String> jobFlags,
      String secondChecker)
      implements LiveEngine {
    @Override
    public Instance startJob(
        Testbed testbed, Path directory, KafkaLocation input, KafkaLocation output)
        throws IOException, InterruptedException {
      EngineCluster cluster =
          new EngineCluster(testbed, launcher, directory, workerCount, clusterFlags);
      cluster.submitJob(
          Stream.concat(Stream.of("--input=" + input, "--output=" + output), jobFlags.stream())
              .toList());
      return cluster;
    }

    @Override
    public boolean verifyOutput(Testbed testbed, List<String> locationFlags)
        throws IOException, InterruptedException {
      testbed.verifyOutput(locationFlags, secondChecker);
      return true;
    }
  }

  /** Another engine, as a shell command that runs until it receives SIGTERM. */
  record Peer(String name, String command, String checker) implements LiveEngine {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);

    @Override
    public Instance startJob(
        Testbed testbed, Path directory, KafkaLocation input, KafkaLocation output)
        throws IOException {
      String expandedCommand =
          command
              .replace("{input}", input.toString())
              .replace("{output}", output.toString())
              .replace("{directory}", directory.toString());
      Process process =
          testbed.startCommand(
              testbed.getCores().engine(), List.of("bash", "-c", "exec " + expandedCommand));
      Instance instance =
          new Instance() {
            @Override
            public List<ProcessHandle> listProcesses() {
              return Stream.concat(Stream.of(process.toHandle()), process.descendants()).toList();
            }

            @Override
            public void stopProcesses() throws InterruptedException {
              if (!process.isAlive()) return;
              List<ProcessHandle> processes = listProcesses();
              process.destroy();
              process.waitFor(STOP_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
              processes.forEach(ProcessHandle::destroyForcibly);
            }
          };
      testbed.addResource(instance::stopProcesses);
      return instance;
    }

    @Override
    public boolean verifyOutput(Testbed testbed, List<String> locationFlags)
        throws IOException, InterruptedException {
      testbed.runChecker(checker, locationFlags);
      return !checker.isEmpty();
    }
  }
}
