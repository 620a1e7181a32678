package dev.weir.benchmarks.meter;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The CPU time that a window's close adds to a steady load. It counts from before the next window
 * opens until each meter's row has dropped the closed one, less the rate before and after.
 */
final class CloseCost {
  private static final double ROUNDS_BEFORE = 2.5;
  private static final double ROUNDS_AFTER = 2.5;
  private static final double BASELINE_ROUNDS = 2;

  private final NavigableMap<Double, Double> cpuSecondsByTime = new TreeMap<>();

  /** Records the engine's CPU time at {@code seconds} after the start of the load. */
  void addSample(double seconds, double cpuSeconds) {
    cpuSecondsByTime.put(seconds, cpuSeconds);
  }

  /** Returns the nanoseconds for each meter, for those closes that the samples cover. */
  List<Long> computeCosts(List<Double> closeSeconds, double roundSeconds, int meterCount) {
    double baseline = BASELINE_ROUNDS * roundSeconds;
    double before = ROUNDS_BEFORE * roundSeconds;
    double after = ROUNDS_AFTER * roundSeconds;
    return closeSeconds.stream()
        .filter(time -> time - before - baseline >= cpuSecondsByTime.firstKey())
        .filter(time -> time + after + baseline <= cpuSecondsByTime.lastKey())
        .map(
            time -> {
              double steadySeconds =
                  computeCpuSeconds(time - before - baseline, time - before)
                      + computeCpuSeconds(time + after, time + after + baseline);
              double extraSeconds =
                  computeCpuSeconds(time - before, time + after)
                      - steadySeconds * (before + after) / (2 * baseline);
              return Math.round(extraSeconds * 1e9 / meterCount);
            })
        .toList();
  }

  private double computeCpuSeconds(double start, double end) {
    return interpolateSamples(end) - interpolateSamples(start);
  }

  private double interpolateSamples(double time) {
    Map.Entry<Double, Double> earlier = cpuSecondsByTime.floorEntry(time);
    Map.Entry<Double, Double> later = cpuSecondsByTime.higherEntry(time);
    if (later == null) return earlier.getValue();
    double fraction = (time - earlier.getKey()) / (later.getKey() - earlier.getKey());
    return earlier.getValue() + fraction * (later.getValue() - earlier.getValue());
  }
}
