package dev.weir.tools.lag;

import dev.weir.api.ConfigurationException;
import dev.weir.tools.io.Commit;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.OutputReader;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;

/**
 * Measures lag: the age of the oldest appended input record that no visible commit record covers.
 * No age exceeds the time since the monitor started. Not thread-safe.
 *
 * <p>Invariant: a record's age counts from the last request that did not see it, so a sample is
 * never below the true lag. It is above by at most one sample interval, or by the time for which a
 * broker does not answer. No sample waits for such a broker.
 */
public final class LagMonitor implements AutoCloseable {
  public static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);

  private final Map<String, Object> adminConfig;
  private final OutputReader.CommitFollower commitFollower;
  private final long startNanos = System.nanoTime();
  private final Map<TopicPartition, PartitionEnds> endsByPartition = new HashMap<>();
  private final Map<TopicPartition, EndRequest> pendingRequests = new HashMap<>();
  private Admin admin;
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

  private record EndRequest(double seconds, CompletableFuture<ListOffsetsResultInfo> result) {}

  public LagMonitor(KafkaLocation input, OutputReader output) {
    int partitionCount = input.countPartitions();
    if (partitionCount == 0)
      throw new ConfigurationException("The input " + input + " does not exist");
    for (int partition = 0; partition < partitionCount; partition++)
      endsByPartition.put(new TopicPartition(input.topic(), partition), new PartitionEnds());
    KafkaLocation location = input.withShortTimeouts();
    String timeoutMillis =
        Objects.requireNonNull(location.clientProperties().get("request.timeout.ms"));
    adminConfig = location.createConfig(Map.of("default.api.timeout.ms", timeoutMillis));
    admin = Admin.create(adminConfig);
    commitFollower = output.followCommits();
  }

  /** Waits for the next multiple of {@link #SAMPLE_INTERVAL}, and measures. */
  public Sample takeSample() throws IOException {
    long intervalNanos = SAMPLE_INTERVAL.toNanos();
    LockSupport.parkNanos(intervalNanos - (System.nanoTime() - startNanos) % intervalNanos);
    double requestSeconds = getElapsedSeconds();
    requestEnds(requestSeconds);
    recordAnswers();
    List<Commit> newCommits = commitFollower.pollCommits();
    if (!newCommits.isEmpty()) lastCommit = newCommits.getLast();
    double coveredSeconds = requestSeconds;
    for (Map.Entry<TopicPartition, PartitionEnds> ends : endsByPartition.entrySet()) {
      long offset = lastCommit.getOffset(ends.getKey().partition());
      coveredSeconds = Math.min(coveredSeconds, ends.getValue().findCoveredSeconds(offset));
    }
    double seconds = getElapsedSeconds();
    return new Sample(
        seconds,
        coveredSeconds == requestSeconds ? 0 : seconds - coveredSeconds,
        lastCommit.checkpoint());
  }

  /** Asks for each partition that has no pending request, and waits for at most one interval. */
  private void requestEnds(double requestSeconds) {
    Map<TopicPartition, OffsetSpec> queries = new HashMap<>();
    for (TopicPartition partition : endsByPartition.keySet()) {
      if (!pendingRequests.containsKey(partition)) queries.put(partition, OffsetSpec.latest());
    }
    if (queries.isEmpty()) return;
    ListOffsetsResult result =
        admin.listOffsets(queries, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED));
    for (TopicPartition partition : queries.keySet())
      pendingRequests.put(
          partition,
          new EndRequest(
              requestSeconds,
              result.partitionResult(partition).toCompletionStage().toCompletableFuture()));
    CompletableFuture.allOf(result.all().toCompletionStage().toCompletableFuture())
        .exceptionally(_ -> null)
        .completeOnTimeout(null, SAMPLE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  /** After a timeout it replaces the client, which would keep asking a leader that is gone. */
  private void recordAnswers() throws IOException {
    boolean hasTimeout = false;
    for (Map.Entry<TopicPartition, PartitionEnds> ends : endsByPartition.entrySet()) {
      EndRequest request = pendingRequests.get(ends.getKey());
      if (request == null || !request.result().isDone()) continue;
      pendingRequests.remove(ends.getKey());
      if (!request.result().isCompletedExceptionally()) {
        ends.getValue().addEnd(request.result().resultNow().offset(), request.seconds());
      } else if (request.result().exceptionNow() instanceof RetriableException) {
        hasTimeout = true;
      } else {
        Throwable cause = request.result().exceptionNow();
        throw new IOException(
            "Cannot read the end offset of %s: %s".formatted(ends.getKey(), cause.getMessage()),
            cause);
      }
    }
    if (!hasTimeout) return;
    admin.close(Duration.ZERO);
    pendingRequests.clear();
    admin = Admin.create(adminConfig);
  }

  public double getElapsedSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  @Override
  public void close() {
    commitFollower.close();
    admin.close(Duration.ZERO);
  }
}
