package dev.weir.tools.lag;

import dev.weir.api.ConfigurationException;
import dev.weir.tools.io.Commit;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.OutputReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Measures lag: the age of the oldest appended input record that no visible commit record covers. A
 * record's age counts from the first sample that saw it, so the error is about one sample interval,
 * and no age exceeds the time since the monitor started. Not thread-safe.
 */
public final class LagMonitor implements AutoCloseable {
  public static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final OutputReader.CommitFollower commitFollower;
  private final List<TopicPartition> partitions;
  private final long startNanos = System.nanoTime();
  private final Deque<InputEnd> uncoveredEnds = new ArrayDeque<>();
  private Commit lastCommit = new Commit(0, List.of(), Set.of());

  /**
   * The lag at {@code seconds} after the start, when {@code checkpoint} was the last visible one.
   */
  public record Sample(double seconds, double lagSeconds, long checkpoint) {}

  /** The distribution of some samples' lag, in seconds. */
  public record Summary(double p50, double p99, double max) {
    /** Returns zeros if there is no sample. */
    public static Summary fromSamples(List<Sample> samples) {
      double[] lags = samples.stream().mapToDouble(Sample::lagSeconds).sorted().toArray();
      if (lags.length == 0) return new Summary(0, 0, 0);
      return new Summary(
          lags[lags.length / 2], lags[(int) (lags.length * 0.99)], lags[lags.length - 1]);
    }
  }

  private record InputEnd(double seconds, Map<TopicPartition, Long> offsets) {
    boolean isCoveredBy(Commit commit) {
      return offsets.entrySet().stream()
          .allMatch(end -> end.getValue() <= commit.getOffset(end.getKey().partition()));
    }
  }

  public LagMonitor(KafkaLocation input, OutputReader output) {
    partitions =
        IntStream.range(0, input.countPartitions())
            .mapToObj(partition -> new TopicPartition(input.topic(), partition))
            .toList();
    if (partitions.isEmpty())
      throw new ConfigurationException("The input " + input + " does not exist");
    consumer = input.createConsumer();
    consumer.assign(partitions);
    commitFollower = output.followCommits();
  }

  /** Waits for the next multiple of {@link #SAMPLE_INTERVAL}, and measures. */
  public Sample takeSample() throws IOException {
    long intervalNanos = SAMPLE_INTERVAL.toNanos();
    LockSupport.parkNanos(intervalNanos - (System.nanoTime() - startNanos) % intervalNanos);
    Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
    if (uncoveredEnds.isEmpty() || !uncoveredEnds.getLast().offsets().equals(endOffsets)) {
      uncoveredEnds.addLast(new InputEnd(getElapsedSeconds(), endOffsets));
    }
    List<Commit> newCommits = commitFollower.pollCommits();
    if (!newCommits.isEmpty()) lastCommit = newCommits.getLast();
    while (!uncoveredEnds.isEmpty() && uncoveredEnds.getFirst().isCoveredBy(lastCommit))
      uncoveredEnds.removeFirst();
    double seconds = getElapsedSeconds();
    return new Sample(
        seconds,
        uncoveredEnds.isEmpty() ? 0 : seconds - uncoveredEnds.getFirst().seconds(),
        lastCommit.checkpoint());
  }

  public double getElapsedSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  @Override
  public void close() {
    commitFollower.close();
    consumer.close();
  }
}
