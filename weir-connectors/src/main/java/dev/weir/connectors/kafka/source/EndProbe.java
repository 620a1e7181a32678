package dev.weir.connectors.kafka.source;

import dev.weir.api.JobHaltedException;
import dev.weir.connectors.kafka.BrokerClient;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.kafka.MonotonicTime;
import dev.weir.connectors.kafka.ReusableClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Confirms that silent partitions have no further record, for an idle timeout. An empty fetch does
 * not: a deposed leader answers it too, and so does one whose frozen follower holds the high
 * watermark back. Its thread starts at the first question. Only the task's thread calls it.
 *
 * <p>Invariant: an end is the log end of a confirmed leader whose replicas are all in sync, and its
 * age counts from the start of that look-up.
 */
final class EndProbe implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private record LogEnd(long offset, long lookupMillis) {}

  private final KafkaLocation location;
  private final ReusableClient client;
  private final List<KafkaPosition> startPositions;

  /** The read offset at each partition's latest question since the last round. */
  private final Map<Integer, Long> askedOffsets = new ConcurrentHashMap<>();

  private final Map<Integer, LogEnd> endsByPartition = new ConcurrentHashMap<>();
  private @Nullable Thread thread;

  EndProbe(KafkaLocation location, KafkaClientConfig config, List<KafkaPosition> startPositions) {
    this.location = location;
    this.startPositions = startPositions;
    client = new ReusableClient(location, config);
  }

  /** Returns the time since the log of {@code partition} ended at or before {@code readOffset}. */
  Optional<Duration> findEndAge(int partition, long readOffset) {
    askedOffsets.put(partition, readOffset);
    if (thread == null)
      thread = Thread.ofPlatform().daemon().name("weir-kafka-end-probe").start(this::runRounds);
    return Optional.ofNullable(endsByPartition.get(partition))
        .filter(end -> end.offset() <= readOffset)
        .map(end -> Duration.ofMillis(MonotonicTime.INSTANCE.milliseconds() - end.lookupMillis()));
  }

  @Override
  public void close() {
    if (thread != null) thread.interrupt();
  }

  /** Returns the partitions that accept records: one that lacks a replica may refuse them. */
  static List<Integer> listHealthyPartitions(TopicMetadata metadata, List<Integer> partitions) {
    return partitions.stream()
        .filter(
            partition -> {
              TopicMetadata.Leader leader = metadata.leadersByPartition().get(partition);
              return metadata.unconfirmedCause() == null
                  && leader != null
                  && leader.inSyncReplicas().size() >= leader.replicaCount();
            })
        .toList();
  }

  private void runRounds() {
    Map<Integer, Long> previousOffsets = new HashMap<>();
    try {
      while (true) {
        List<Integer> silentPartitions = new ArrayList<>();
        for (Integer partition : List.copyOf(askedOffsets.keySet())) {
          Long offset = Objects.requireNonNull(askedOffsets.remove(partition));
          Long previousOffset = previousOffsets.put(partition, offset);
          if (previousOffset == null || previousOffset.equals(offset))
            silentPartitions.add(partition);
        }
        if (!silentPartitions.isEmpty()) probePartitions(silentPartitions);
        Thread.sleep(PERIOD);
      }
    } catch (InterruptedException _) {
      // The reader is closed.
    }
  }

  private void probePartitions(List<Integer> partitions) {
    long lookupMillis = MonotonicTime.INSTANCE.milliseconds();
    Map<Integer, Long> offsets = Map.of();
    try {
      offsets = client.executeCall(broker -> fetchLogEnds(broker, partitions));
    } catch (IOException | JobHaltedException _) {
      // The ends are in doubt. The fetcher reports the outage, or halts the job.
    }
    for (Integer partition : partitions) {
      Long offset = offsets.get(partition);
      if (offset == null) endsByPartition.remove(partition);
      else endsByPartition.put(partition, new LogEnd(offset, lookupMillis));
    }
  }

  private Map<Integer, Long> fetchLogEnds(BrokerClient broker, List<Integer> partitions)
      throws IOException {
    TopicInspector inspector = new TopicInspector(broker, location);
    TopicMetadata metadata =
        inspector.refreshTopic(startPositions, /* needsAllPartitions= */ false);
    return inspector.listLogEnds(metadata, listHealthyPartitions(metadata, partitions));
  }
}
