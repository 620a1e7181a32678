package dev.weir.benchmarks.meter;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The CPU time that some processes have used since their start.
 *
 * @param secondsByThreadName of the threads that are alive, by their names without digits
 */
record CpuSample(
    double userSeconds, double kernelSeconds, Map<String, Double> secondsByThreadName) {
  private static final double CLOCK_TICKS_PER_SECOND = 100;

  /** A line of {@code /proc/PID/stat}. The children are those that have ended. */
  record ProcessTimes(String name, double userSeconds, double kernelSeconds, double childSeconds) {
    static ProcessTimes readTimes(Path directory) throws IOException {
      String line = Files.readString(directory.resolve("stat"));
      int nameEnd = line.lastIndexOf(')');
      String[] fields = line.substring(nameEnd + 2).split(" ", -1);
      return new ProcessTimes(
          line.substring(line.indexOf('(') + 1, nameEnd),
          Long.parseLong(fields[11]) / CLOCK_TICKS_PER_SECOND,
          Long.parseLong(fields[12]) / CLOCK_TICKS_PER_SECOND,
          (Long.parseLong(fields[13]) + Long.parseLong(fields[14])) / CLOCK_TICKS_PER_SECOND);
    }
  }

  /** Throws if one of {@code processes} has ended, because its time would be missing. */
  static CpuSample readSample(List<ProcessHandle> processes) throws IOException {
    double userSeconds = 0;
    double kernelSeconds = 0;
    Map<String, Double> secondsByThreadName = new HashMap<>();
    for (ProcessHandle process : processes) {
      Path directory = Path.of("/proc", Long.toString(process.pid()));
      ProcessTimes times = ProcessTimes.readTimes(directory);
      userSeconds += times.userSeconds() + times.childSeconds();
      kernelSeconds += times.kernelSeconds();
      try (Stream<Path> threads = Files.list(directory.resolve("task"))) {
        threads.forEach(thread -> addThread(thread, secondsByThreadName));
      }
    }
    return new CpuSample(userSeconds, kernelSeconds, secondsByThreadName);
  }

  /**
   * Returns the CPU time of those {@code processes} that are alive, without their threads' names.
   */
  static double readSeconds(List<ProcessHandle> processes) {
    return processes.stream()
        .flatMap(process -> process.info().totalCpuDuration().stream())
        .mapToDouble(duration -> duration.toNanos() / 1e9)
        .sum();
  }

  double getSeconds() {
    return userSeconds + kernelSeconds;
  }

  /** Returns the time since {@code earlier}, with the busiest threads first. */
  CpuSample subtractSample(CpuSample earlier) {
    Map<String, Double> differences = new HashMap<>(secondsByThreadName);
    differences.replaceAll(
        (name, seconds) ->
            Math.round((seconds - earlier.secondsByThreadName.getOrDefault(name, 0.0)) * 100)
                / 1e2);
    Map<String, Double> sorted = new LinkedHashMap<>();
    differences.entrySet().stream()
        .filter(entry -> entry.getValue() > 0)
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .forEachOrdered(entry -> sorted.put(entry.getKey(), entry.getValue()));
    return new CpuSample(
        userSeconds - earlier.userSeconds, kernelSeconds - earlier.kernelSeconds, sorted);
  }

  private static void addThread(Path directory, Map<String, Double> secondsByThreadName) {
    try {
      ProcessTimes times = ProcessTimes.readTimes(directory);
      secondsByThreadName.merge(
          times.name().replaceAll("[-#]?\\d+|-$", ""),
          times.userSeconds() + times.kernelSeconds(),
          Double::sum);
    } catch (IOException _) {
      // The thread has ended. Its time is still in that of the process.
    }
  }
}
