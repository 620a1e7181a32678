package dev.weir.runtime.checkpoint;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Counts the records that a function has processed ahead of its watermark, by the step of event
 * time that holds their own watermark. This estimates the timers that an advance would fire.
 *
 * @param steps in ascending order
 * @param addedCount how many of the records the last checkpoint has added
 */
public record HeldRecords(List<Step> steps, long addedCount) {
  public static final HeldRecords NONE = new HeldRecords(List.of(), 0);

  /** The least advance of a trailing watermark in one checkpoint. */
  public static final long STEP_MILLIS = Duration.ofMinutes(15).toMillis();

  /** Above this count, neighbouring steps are joined. */
  public static final int MAX_STEP_COUNT = 2048;

  /** A checkpoint may pass this many records, in addition to those that keep up with the input. */
  private static final long RECORD_BUDGET = 250_000;

  /** The records up to {@code lastTime}, inclusive, that no earlier step has. */
  public record Step(long lastTime, long recordCount) {}

  /** Returns the steps of {@code countsByLastTime}, of which {@code addedCount} records are new. */
  public static HeldRecords fromCounts(NavigableMap<Long, Long> countsByLastTime, long addedCount) {
    long totalCount = countsByLastTime.values().stream().mapToLong(Long::longValue).sum();
    long minCount = countsByLastTime.size() > MAX_STEP_COUNT ? 2 * totalCount / MAX_STEP_COUNT : 0;
    List<Step> steps = new ArrayList<>();
    long count = 0;
    for (Map.Entry<Long, Long> entry : countsByLastTime.entrySet()) {
      count += entry.getValue();
      if (count < minCount && entry.getKey() < countsByLastTime.lastKey()) continue;
      steps.add(new Step(entry.getKey(), count));
      count = 0;
    }
    return new HeldRecords(steps, addedCount);
  }

  /** Returns what is held at {@code watermark} after a checkpoint's tasks have added theirs. */
  public HeldRecords addCheckpoint(List<HeldRecords> additions, long watermark) {
    NavigableMap<Long, Long> counts = new TreeMap<>();
    addTo(counts);
    additions.forEach(addition -> addition.addTo(counts));
    return fromCounts(
        counts.tailMap(watermark, false),
        additions.stream().mapToLong(HeldRecords::addedCount).sum());
  }

  /** Adds the record count of each step to {@code countsByLastTime}. */
  public void addTo(Map<Long, Long> countsByLastTime) {
    steps.forEach(step -> countsByLastTime.merge(step.lastTime(), step.recordCount(), Long::sum));
  }

  /**
   * Returns the times, in ascending order, that a watermark cannot pass without exceeding the
   * budget of a function. They apply to the second next checkpoint, so the budget has the input of
   * two.
   */
  public static List<Long> listWatermarkLimits(List<OperatorSnapshot> operators) {
    List<Long> limits = new ArrayList<>();
    for (OperatorSnapshot operator : operators) {
      long budget = RECORD_BUDGET + 2 * operator.heldRecords().addedCount();
      for (Step step : operator.heldRecords().steps()) {
        budget -= step.recordCount();
        if (budget < 0) limits.add(step.lastTime());
      }
    }
    return limits.stream().distinct().sorted().toList();
  }
}
