package dev.weir.testkit.verification;

import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.SeededRandom;
import dev.weir.testkit.simulation.SimulatedSink;
import java.time.Duration;
import java.util.List;

/**
 * The cluster, job and load of one seed.
 *
 * @param duration how long input arrives and faults are injected
 * @param entryCount the entries of each partition
 */
record ScenarioSettings(
    ClusterSettings cluster,
    LedgerJob.Options job,
    int parallelism,
    int minWorkerCount,
    long checkpointIntervalMillis,
    Duration duration,
    boolean isBounded,
    int sourceCount,
    int partitionCount,
    int addedPartitionCount,
    int entryCount,
    int accountCount,
    SimulatedSink.Settings sink,
    boolean hasClockJumps,
    boolean hasSecondJob,
    boolean hasFaults,
    boolean hasOperations) {
  static final int MAX_PARALLELISM = 5;
  private static final int MIN_HEAVY_ENTRY_COUNT = 500;
  private static final long LARGE_MEMORY_BYTES = 16 << 20;
  private static final long DEFAULT_MAX_DRIFT_MILLIS = 600_000;

  /** Returns whether nothing restarts the job or pauses a partition, so that P5 applies. */
  boolean isUndisturbed() {
    return !hasFaults && isSteady();
  }

  /** Returns whether only a fault could disturb the job. */
  boolean isSteady() {
    return !hasOperations
        && !hasClockJumps
        && addedPartitionCount == 0
        && job.maxDriftMillis() == DEFAULT_MAX_DRIFT_MILLIS;
  }

  /** Returns whether a heavy load meets a small budget, so that remote reads may limit the rate. */
  boolean mayBeOverloaded() {
    return hasSmallMemory() && entryCount >= MIN_HEAVY_ENTRY_COUNT;
  }

  /** Returns whether the input is live, and neither the state nor the sink limits the rate. */
  boolean isLightLiveLoad() {
    return !isBounded && !hasSmallMemory() && entryCount < MIN_HEAVY_ENTRY_COUNT;
  }

  boolean hasSmallMemory() {
    return cluster.memoryBudgetBytes() < LARGE_MEMORY_BYTES;
  }

  /** Returns these settings with 32 to 40 workers, and at least one task for each. */
  ScenarioSettings drawLargeCluster(SeededRandom random) {
    int workerCount = random.nextInt(32, 41);
    return new ScenarioSettings(
        new ClusterSettings(
            cluster.coordinatorCount(),
            workerCount,
            cluster.coreCount(),
            cluster.memoryBudgetBytes(),
            cluster.diskBudgetBytes(),
            cluster.stagedOutputLimitBytes()),
        job,
        workerCount + random.nextInt(8),
        minWorkerCount,
        Math.max(checkpointIntervalMillis, 1000),
        duration,
        isBounded,
        sourceCount,
        random.nextInt(1, 13),
        addedPartitionCount,
        entryCount,
        accountCount,
        sink,
        hasClockJumps,
        hasSecondJob,
        hasFaults,
        hasOperations);
  }

  /** Returns these settings for one job, often with enough checkpoints to fill the job's record. */
  ScenarioSettings drawSeveralSinks(SeededRandom random) {
    return new ScenarioSettings(
        cluster,
        job,
        parallelism,
        minWorkerCount,
        random.nextBoolean() ? random.nextLong(150, 400) : checkpointIntervalMillis,
        duration,
        isBounded,
        sourceCount,
        partitionCount,
        addedPartitionCount,
        entryCount,
        accountCount,
        sink,
        hasClockJumps,
        /* hasSecondJob= */ false,
        hasFaults && random.drawChance(0.8),
        hasOperations);
  }

  static SimulatedSink.Settings drawSink(SeededRandom random) {
    return new SimulatedSink.Settings(
        random.nextInt(1, 4), random.drawChance(0.6), random.drawElement(List.of(1, 1, 100, 1000)));
  }

  static ScenarioSettings drawSettings(SeededRandom random) {
    int workerCount = random.drawElement(List.of(1, 2, 2, 2, 3, 3, 3, 4));
    boolean isBounded = random.drawChance(0.3);
    boolean isHeavy = random.drawChance(0.05);
    ClusterSettings cluster =
        new ClusterSettings(
            random.drawElement(List.of(1, 2, 2, 3)),
            workerCount,
            random.nextInt(1, 4),
            random.drawChance(0.4)
                ? (long) random.drawLogUniform(8 << 10, 1 << 20)
                : LARGE_MEMORY_BYTES,
            random.drawChance(0.15) ? (long) random.drawLogUniform(4 << 10, 16 << 20) : 0,
            random.drawChance(0.3) ? (long) random.drawLogUniform(1 << 10, 64 << 10) : 64 << 20);
    LedgerJob.Options job =
        new LedgerJob.Options(
            random.drawChance(0.2) ? (int) random.drawLogUniform(500, 20_000) : 0,
            random.drawChance(0.2) ? (int) random.drawLogUniform(50, 2000) : 0,
            random.nextBoolean(),
            random.drawChance(0.7),
            random.nextBoolean(),
            random.drawChance(0.3) ? random.nextLong(100, 3000) : DEFAULT_MAX_DRIFT_MILLIS,
            random.nextBoolean());
    return new ScenarioSettings(
        cluster,
        job,
        random.nextInt(1, MAX_PARALLELISM + 1),
        random.drawChance(0.8) ? 1 : random.nextInt(1, workerCount + 1),
        (long) random.drawLogUniform(random.drawChance(0.1) ? 100 : 400, 5000),
        Duration.ofSeconds(random.nextInt(6, 24)),
        isBounded,
        // A commit record says which partitions are finished only for the first source.
        !isBounded && random.drawChance(0.2) ? 2 : 1,
        random.nextInt(1, 5),
        !isBounded && random.drawChance(0.3) ? random.nextInt(1, 3) : 0,
        isHeavy ? random.nextInt(MIN_HEAVY_ENTRY_COUNT, 3000) : random.nextInt(10, 120),
        (int) random.drawLogUniform(3, isHeavy ? 2000 : 100),
        drawSink(random),
        random.drawChance(0.1),
        random.drawChance(0.1),
        random.drawChance(0.93),
        random.drawChance(0.4));
  }
}
