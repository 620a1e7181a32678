package dev.weir.runtime.coordinator.attempt;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Collects the send windows that workers have kept from a job's previous attempt. A worker that is
 * new to the job starts with their median, because the lag is that of the slowest partition
 * (journal/first-checkpoint.md).
 */
final class InheritedWindows {
  private final Map<String, List<Long>> byteCountsByStage = new TreeMap<>();

  void addWindows(Map<String, Long> bytesPerTaskByStage) {
    bytesPerTaskByStage.forEach(
        (stage, byteCount) ->
            byteCountsByStage.computeIfAbsent(stage, _ -> new ArrayList<>()).add(byteCount));
  }

  Map<String, Long> computeMedians() {
    Map<String, Long> medians = new TreeMap<>();
    byteCountsByStage.forEach(
        (stage, byteCounts) ->
            medians.put(stage, byteCounts.stream().sorted().toList().get(byteCounts.size() / 2)));
    return medians;
  }
}
