package dev.weir.benchmarks.alignment;

import java.time.Duration;
import java.util.Locale;

/** The workloads and disturbances. A disturbance begins suddenly, 15 s into the run. */
enum AlignmentCase {
  /** Half of all meters are on one partition and one feeder. */
  SKEWED_METERS,
  /** One key has 30% of the events, which is 1.5 times what its task can process. */
  HOT_KEY,
  /** Tasks are half busy, and then one becomes 20 times slower. */
  SLOW_TASK,
  /** One of 128 tasks falls to half of its demand. A channel carries 6 records a second. */
  SLOW_TASK_WIDE,
  /** The link between two workers is capped at a tenth of its measured traffic. */
  CAPPED_LINK,
  /** The link between two workers delays each direction by 200 ms. */
  DELAYED_LINK,
  /** The input rate is twice the capacity, for 10 minutes. */
  OVERLOAD,
  /** The windows of all 3 million meters close at once, every 20 s. */
  CLOSING_WINDOWS,
  /** The sink accepts a third of the rows. */
  SLOW_SINK,
  /** The sink accepts nothing for 75 s. */
  STOPPED_SINK,
  /** In a day's replay, one partition starts 10 s late and is fetched slowly. */
  LAGGING_PARTITION,
  /** The meter job has 512 tasks in each stage, and no input after the first round. */
  IDLE;

  /** The size of a cluster and of its job. Each worker has {@code threadCount} task threads. */
  record Layout(int workerCount, int threadCount, int heapMebibytes, int parallelism) {}

  Load createLoad() {
    int taskCount = getLayout().parallelism();
    return switch (this) {
      case SKEWED_METERS ->
          new MeterLoad("meters=1000000&rounds=240&step=15s&skew=0.5", 100_000, Duration.ZERO);
      case HOT_KEY -> new CounterLoad(taskCount, 100_000, 0.3, "--cost-micros=50");
      case SLOW_TASK -> new CounterLoad(taskCount, 80_000, 0, "--cost-micros=50", "--slowdown=20");
      case SLOW_TASK_WIDE ->
          new CounterLoad(taskCount, 102_400, 0, "--cost-micros=10", "--slowdown=250");
      case CAPPED_LINK, DELAYED_LINK -> new CounterLoad(taskCount, 100_000, 0);
      case OVERLOAD -> new CounterLoad(taskCount, 160_000, 0, "--cost-micros=100");
      case CLOSING_WINDOWS -> new MeterLoad("meters=3000000&rounds=96", 150_000, Duration.ZERO);
      case SLOW_SINK ->
          new CounterLoad(
              taskCount, 300_000, 0, "--emit-events=true", "--sink-bytes-per-second=1000000");
      case STOPPED_SINK ->
          new CounterLoad(taskCount, 300_000, 0, "--emit-events=true", "--sink-outage=75s");
      case LAGGING_PARTITION ->
          new MeterLoad(
              "meters=20000&rounds=288&step=5m&partitions=8", 100_000, Duration.ofSeconds(10));
      case IDLE -> new MeterLoad("meters=10000&rounds=1&partitions=512", 0, Duration.ZERO);
    };
  }

  Layout getLayout() {
    return switch (this) {
      case CAPPED_LINK, DELAYED_LINK -> new Layout(2, 2, 256, 8);
      case SLOW_SINK, STOPPED_SINK -> new Layout(2, 2, 128, 8);
      case HOT_KEY, SLOW_TASK, OVERLOAD -> new Layout(4, 2, 256, 8);
      case SKEWED_METERS, LAGGING_PARTITION -> new Layout(4, 1, 512, 8);
      case SLOW_TASK_WIDE -> new Layout(4, 2, 512, 128);
      case CLOSING_WINDOWS -> new Layout(4, 1, 2048, 8);
      case IDLE -> new Layout(4, 1, 512, 512);
    };
  }

  Duration getCheckpointInterval() {
    return Duration.ofSeconds(this == IDLE ? 10 : this == CLOSING_WINDOWS ? 3 : 2);
  }

  /** Returns whether to force full collections, which show the live heap but cost CPU time. */
  boolean measuresLiveHeap() {
    return this != IDLE && this != CLOSING_WINDOWS;
  }

  Duration getDuration() {
    return Duration.ofSeconds(
        switch (this) {
          case OVERLOAD -> 600;
          case SLOW_SINK, STOPPED_SINK -> 120;
          case CLOSING_WINDOWS -> 95;
          default -> 76;
        });
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
