package dev.weir.systemtests.fault;

import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.Reading;
import dev.weir.tools.load.Fleet;
import dev.weir.tools.load.LoadGenerator;
import dev.weir.tools.load.LoadTarget;
import dev.weir.tools.load.RecordEncoding;
import dev.weir.tools.load.Schedule;
import dev.weir.tools.load.Workload;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A continuous, dirty load of one round a second, from which a partition or a meter can be omitted.
 */
final class DrillLoad {
  static final Fleet FLEET =
      new Fleet(5000, FaultTestCluster.PARTITION_COUNT, /* seed= */ 1, /* skew= */ 0.2);

  /** The id of a meter in partition 0 and of its feeder, which has no other meter. */
  static final long SURGE_ID = 999;

  private static final int ROUNDS_PER_BATCH = 3;
  private static final Schedule SCHEDULE =
      new Schedule(Instant.parse(Schedule.DEFAULT_START), Duration.ofSeconds(15));
  private static final Workload WORKLOAD =
      new Workload(
          FLEET, SCHEDULE, /* dirtyFraction= */ 0.02, /* lateFraction= */ 0.01, Duration.ofDays(1));

  volatile int silentPartition = -1;
  volatile long silentMeterId = -1;
  volatile boolean hasSurge;
  private volatile boolean isRunning;
  private final AtomicLong roundCount = new AtomicLong();
  private FutureTask<Void> task;

  long getRoundCount() {
    return roundCount.get();
  }

  /** Continues after the rounds of earlier calls. */
  void startLoad(KafkaLocation topic) throws IOException {
    LoadTarget target = LoadTarget.openTarget(topic.toString(), RecordEncoding.JSON, null);
    target.createPartitions(FLEET.partitionCount());
    isRunning = true;
    task =
        new FutureTask<>(
            () -> {
              while (isRunning) {
                new LoadGenerator(WORKLOAD, roundCount.get(), ROUNDS_PER_BATCH, FLEET.meterCount())
                    .writeLoad(new FilteredTarget(target), 0, 1, 1);
                roundCount.addAndGet(ROUNDS_PER_BATCH);
              }
              return null;
            });
    Thread.ofPlatform().daemon().start(task);
  }

  /** Returns when all records are in the topic, and throws if the generator has failed. */
  void stopLoad() throws Exception {
    isRunning = false;
    task.get();
  }

  private final class FilteredTarget implements LoadTarget {
    private final LoadTarget target;

    FilteredTarget(LoadTarget target) {
      this.target = target;
    }

    @Override
    public void createPartitions(int partitionCount) {}

    @Override
    public RecordWriter openWriter(List<Integer> partitions) throws IOException {
      RecordWriter writer = target.openWriter(partitions);
      long timestamp = SCHEDULE.computeTimestamp(roundCount.get());
      if (hasSurge)
        writer.writeRecord(0, new Reading(SURGE_ID, SURGE_ID, timestamp, timestamp, 100_000_000));
      return new RecordWriter() {
        @Override
        public void writeRecord(int partition, Reading reading) {
          if (partition != silentPartition && reading.meterId() != silentMeterId)
            writer.writeRecord(partition, reading);
        }

        @Override
        public void close() throws IOException {
          writer.close();
        }
      };
    }
  }
}
