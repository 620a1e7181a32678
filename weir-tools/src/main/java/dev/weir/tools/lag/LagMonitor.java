package dev.weir.tools.lag;

import dev.weir.api.ConfigurationException;
import dev.weir.tools.io.Commit;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.OutputReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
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
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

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
  private final Map<TopicPartition, Request<ListOffsetsResultInfo>> pendingRequests =
      new HashMap<>();
  private final String topic;
  private @Nullable Request<TopicDescription> pendingDescription;

  /** The latest time at which the topic is known to have had no further partition. */
  private double describedSeconds;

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

  private record Request<T>(double seconds, CompletableFuture<T> result) {}

  public LagMonitor(KafkaLocation input, OutputReader output) {
    int partitionCount = input.countPartitions();
    if (partitionCount == 0)
      throw new ConfigurationException("The input " + input + " does not exist");
    topic = input.topic();
    addPartitions(partitionCount);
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
    double coveredSeconds = describedSeconds;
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

  /** A new partition was empty at the last request that did not see it. */
  private void addPartitions(int partitionCount) {
    while (endsByPartition.size() < partitionCount) {
      PartitionEnds ends = new PartitionEnds();
      ends.addEnd(0, describedSeconds);
      endsByPartition.put(new TopicPartition(topic, endsByPartition.size()), ends);
    }
  }

  /**
   * Asks for the partition count and for each end, unless that request is pending, and waits for at
   * most one interval. An end includes the records in and behind an open transaction.
   */
  private void requestEnds(double requestSeconds) {
    List<CompletableFuture<?>> results = new ArrayList<>();
    if (pendingDescription == null) {
      var description = admin.describeTopics(List.of(topic)).topicNameValues().get(topic);
      pendingDescription = createRequest(requestSeconds, Objects.requireNonNull(description));
      results.add(pendingDescription.result());
    }
    Map<TopicPartition, OffsetSpec> queries = new HashMap<>();
    for (TopicPartition partition : endsByPartition.keySet()) {
      if (!pendingRequests.containsKey(partition)) queries.put(partition, OffsetSpec.latest());
    }
    ListOffsetsResult result =
        admin.listOffsets(queries, new ListOffsetsOptions(IsolationLevel.READ_UNCOMMITTED));
    for (TopicPartition partition : queries.keySet()) {
      var request = createRequest(requestSeconds, result.partitionResult(partition));
      pendingRequests.put(partition, request);
      results.add(request.result());
    }
    CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .completeOnTimeout(null, SAMPLE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private static <T> Request<T> createRequest(double seconds, KafkaFuture<T> result) {
    return new Request<>(seconds, result.toCompletionStage().toCompletableFuture());
  }

  /** After a timeout it replaces the client, which would keep asking a leader that is gone. */
  private void recordAnswers() throws IOException {
    boolean hasTimeout = false;
    for (Map.Entry<TopicPartition, PartitionEnds> ends : endsByPartition.entrySet()) {
      Request<ListOffsetsResultInfo> request = pendingRequests.get(ends.getKey());
      if (request == null || !request.result().isDone()) continue;
      pendingRequests.remove(ends.getKey());
      if (checkAnswer(request, "the end offset of " + ends.getKey())) {
        ends.getValue().addEnd(request.result().resultNow().offset(), request.seconds());
      } else {
        hasTimeout = true;
      }
    }
    Request<TopicDescription> description = pendingDescription;
    if (description != null && description.result().isDone()) {
      pendingDescription = null;
      if (checkAnswer(description, "the partitions of " + topic)) {
        addPartitions(description.result().resultNow().partitions().size());
        describedSeconds = description.seconds();
      } else {
        hasTimeout = true;
      }
    }
    if (!hasTimeout) return;
    admin.close(Duration.ZERO);
    pendingRequests.clear();
    pendingDescription = null;
    admin = Admin.create(adminConfig);
  }

  /** Returns false if the completed {@code request} must be repeated. */
  private static boolean checkAnswer(Request<?> request, String subject) throws IOException {
    if (!request.result().isCompletedExceptionally()) return true;
    Throwable cause = request.result().exceptionNow();
    if (cause instanceof RetriableException) return false;
    throw new IOException("Cannot read %s: %s".formatted(subject, cause.getMessage()), cause);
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
