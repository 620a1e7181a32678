package dev.weir.benchmarks.meter;

import dev.weir.api.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Disjoint sets of cores for the engine, the servers and this process, if the machine has enough.
 */
record CoreLayout(
    List<Integer> all, List<Integer> engine, List<Integer> servers, List<Integer> generator) {
  /** Gives the engine the first cores that this process may use, and halves the rest. */
  static CoreLayout divideCores(int engineCoreCount) throws IOException {
    List<Integer> all = readAllowedCores();
    if (engineCoreCount < 1 || engineCoreCount > all.size()) {
      throw new ConfigurationException(
          "--cores=%d must be from 1 to %d".formatted(engineCoreCount, all.size()));
    }
    List<Integer> rest =
        all.size() > engineCoreCount ? all.subList(engineCoreCount, all.size()) : all;
    return new CoreLayout(
        all,
        all.subList(0, engineCoreCount),
        rest.subList(0, Math.ceilDiv(rest.size(), 2)),
        rest.subList(rest.size() / 2, rest.size()));
  }

  boolean isEngineIsolated() {
    return Collections.disjoint(engine, servers);
  }

  static String formatCores(List<Integer> cores) {
    return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  /** Moves all threads of a running process. Threads that start later inherit the affinity. */
  static void pinProcess(long pid, List<Integer> cores) throws IOException, InterruptedException {
    ProcessBuilder taskset =
        new ProcessBuilder(
                "taskset",
                "--all-tasks",
                "--pid",
                "--cpu-list",
                formatCores(cores),
                Long.toString(pid))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    // taskset fails if a thread ends while it runs.
    for (int attempt = 0; attempt < 5; attempt++) {
      if (taskset.start().waitFor() == 0) return;
    }
    throw new IOException("Failed: " + String.join(" ", taskset.command()));
  }

  private static List<Integer> readAllowedCores() throws IOException {
    List<Integer> cores = new ArrayList<>();
    for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
      if (!line.startsWith("Cpus_allowed_list:")) continue;
      for (String range : line.substring(line.indexOf(':') + 1).strip().split(",", -1)) {
        String[] bounds = range.split("-", -1);
        IntStream.rangeClosed(
                Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]))
            .forEach(cores::add);
      }
    }
    return cores;
  }
}
