package dev.weir.testkit.verification;

import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.SeededRandom;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongBiFunction;

/**
 * The sources of a scenario: skewed accounts, late and expired payments, invalid records and gaps.
 */
final class PaymentInput {
  private static final long START_MILLIS = 1_000_000;
  private static final long SPAN_MILLIS = 20_000;

  private final EventLoop loop;
  private final SeededRandom random;
  private final ScenarioSettings settings;
  private final List<SimulatedSource<Payment>> sources = new ArrayList<>();

  /** Adds the sources to {@code cluster}. Their entries and new partitions arrive from now on. */
  PaymentInput(SimulatedCluster cluster, ScenarioSettings settings) {
    loop = cluster.getLoop();
    random = loop.getRandom();
    this.settings = settings;
    long durationNanos = settings.duration().toNanos();
    for (int sourceIndex = 0; sourceIndex < settings.sourceCount(); sourceIndex++) {
      sources.add(cluster.addSource(settings.isBounded()));
      for (int count = 0; count < settings.partitionCount(); count++)
        addPartition(sourceIndex, durationNanos);
    }
    for (int count = 0; count < settings.addedPartitionCount(); count++) {
      long delayNanos = random.nextLong(durationNanos);
      int sourceIndex = random.nextInt(sources.size());
      loop.scheduleAction(
          delayNanos,
          () -> {
            loop.getTrace().countEvent("new partition", sourceIndex);
            addPartition(sourceIndex, durationNanos - delayNanos);
          });
    }
  }

  List<SimulatedSource<Payment>> getSources() {
    return sources;
  }

  /** Returns the offset at which each partition will end, keyed as in a commit record. */
  Map<String, Long> getEndOffsets() {
    return collectOffsets((source, partition) -> source.getEntries(partition).size());
  }

  /** Returns the offset up to which each partition can be read now. */
  Map<String, Long> getReadableOffsets() {
    return collectOffsets(SimulatedSource::getReadableEndOffset);
  }

  private Map<String, Long> collectOffsets(
      ToLongBiFunction<SimulatedSource<Payment>, Integer> getter) {
    Map<String, Long> offsets = new TreeMap<>();
    for (int sourceIndex = 0; sourceIndex < sources.size(); sourceIndex++) {
      SimulatedSource<Payment> source = sources.get(sourceIndex);
      for (int partition = 0; partition < source.getPartitionCount(); partition++) {
        offsets.put(
            LedgerModel.getOffsetKey(sourceIndex, partition),
            getter.applyAsLong(source, partition));
      }
    }
    return offsets;
  }

  /** Adds a partition whose entries arrive during the next {@code durationNanos}. */
  void addPartition(int sourceIndex, long durationNanos) {
    SimulatedSource<Payment> source = sources.get(sourceIndex);
    int logIndex = Payment.getLogIndex(sourceIndex, source.getPartitionCount());
    source.addPartition(
        generateEntries(logIndex, random.drawChance(0.03) ? 0 : settings.entryCount()),
        random.drawChance(0.2) ? random.nextLong(durationNanos + 1) : durationNanos,
        random.nextInt(
            2,
            (int)
                Math.max(
                    20, 2 * settings.duration().toMillis() / settings.checkpointIntervalMillis())));
  }

  private List<LogEntry<Payment>> generateEntries(int logIndex, int entryCount) {
    List<LogEntry<Payment>> entries = new ArrayList<>(entryCount);
    long startMillis = START_MILLIS + random.nextLong(3000);
    int jumpIndex = settings.hasClockJumps() ? random.nextInt(2 * entryCount + 1) : -1;
    for (int index = 0; index < entryCount; index++) {
      long time = startMillis + SPAN_MILLIS * index / entryCount;
      if (index == jumpIndex) time += 2 * LedgerJob.MAX_CLOCK_JUMP_MILLIS;
      if (random.drawChance(0.3))
        time -= (long) random.drawLogUniform(100, 2.0 * LedgerJob.RETENTION_MILLIS);
      // Round times make a watermark equal to a window end.
      if (random.nextBoolean()) time -= time % 100;
      long account = (long) random.drawLogUniform(1, settings.accountCount() + 1);
      entries.add(
          switch (random.nextInt(25)) {
            case 0 -> new LogEntry.Invalid<>("not a payment");
            case 1, 2 -> new LogEntry.Gap<>();
            default ->
                new LogEntry.Valid<>(
                    new Payment(logIndex, account, time, random.nextLong(1, 1000)));
          });
    }
    return entries;
  }
}
