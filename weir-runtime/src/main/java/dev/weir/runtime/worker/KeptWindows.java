package dev.weir.runtime.worker;

import dev.weir.runtime.exchange.Exchange;
import dev.weir.runtime.task.ExecutionPlan;
import java.util.Map;
import java.util.TreeMap;

/**
 * The send windows that an attempt leaves to the job's next one, in bytes for each task index. They
 * are kept by the name of the receiving function, so they outlast an upgrade. Thread-safe.
 */
final class KeptWindows {
  private volatile Map<String, Long> bytesPerTaskByStage = Map.of();

  Map<String, Long> getBytesPerTaskByStage() {
    return bytesPerTaskByStage;
  }

  void saveWindows(Exchange exchange, ExecutionPlan plan) {
    Map<String, Long> byteCounts = new TreeMap<>();
    exchange
        .getWindowBytesPerTaskByStage()
        .forEach((stage, byteCount) -> byteCounts.put(plan.getStageName(stage), byteCount));
    bytesPerTaskByStage = byteCounts;
  }

  /** Gives each shuffle the larger of its own window and the median of all workers. */
  void restoreWindows(Exchange exchange, ExecutionPlan plan, Map<String, Long> medians) {
    for (int stage : exchange.getWindowBytesPerTaskByStage().keySet()) {
      String name = plan.getStageName(stage);
      Long median = medians.get(name);
      if (median != null)
        exchange.inheritWindow(stage, Math.max(median, bytesPerTaskByStage.getOrDefault(name, 0L)));
    }
  }
}
