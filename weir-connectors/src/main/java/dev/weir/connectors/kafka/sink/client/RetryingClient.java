package dev.weir.connectors.kafka.sink.client;

import dev.weir.connectors.kafka.BrokerClient;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.kafka.PendingResponse;
import dev.weir.connectors.kafka.ReusableClient;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ConcurrentTransactionsException;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds routing and bounded retries to a {@link BrokerClient}. One thread uses it at a time.
 *
 * <p>Invariant: {@link #executeWithRetries} starts no attempt after {@link #RETRY_TIMEOUT}, of
 * which the first attempt uses at most {@link #REQUEST_TIMEOUT}, so a stuck broker causes an {@link
 * IOException} in about 30 seconds. Requests go to the leaders in confirmed metadata, because a
 * deposed leader answers reads from its old log.
 */
public final class RetryingClient implements AutoCloseable {
  public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(25);
  private static final Duration ROUTE_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final long MAX_BACKOFF_MILLIS = 250;
  private static final Logger LOG = LoggerFactory.getLogger(RetryingClient.class);
  private static final Duration SLOW_RESPONSE_TIME = Duration.ofMillis(400);
  private static final Duration SLOW_LOG_INTERVAL = Duration.ofSeconds(5);

  /** One attempt at an idempotent action. It reports error codes as the library's exceptions. */
  @FunctionalInterface
  public interface Attempt<R> {
    R executeAttempt() throws IOException;
  }

  private final BrokerClient brokerClient;
  private final @Nullable ReusableClient pool;
  private final long initialByteCount;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  /** Counts the calls of {@link #executeWithRetries} that are in progress or have failed. */
  private final AtomicInteger incompleteCallCount = new AtomicInteger();

  private final boolean isWriteOnly;
  private final Map<TopicPartition, Node> leadersByPartition = new HashMap<>();
  private final Map<TopicPartition, Integer> leaderEpochsByPartition = new HashMap<>();
  private final Map<String, Node> coordinatorsByTransactionalId = new HashMap<>();
  private int brokerCount;
  private long nextSlowLogNanos = System.nanoTime();

  /** Creates a client with new connections. */
  public RetryingClient(KafkaLocation location, KafkaClientConfig config) throws IOException {
    this(new BrokerClient(location, config), null, /* isWriteOnly= */ false);
  }

  private RetryingClient(
      BrokerClient brokerClient, @Nullable ReusableClient pool, boolean isWriteOnly) {
    this.brokerClient = brokerClient;
    this.pool = pool;
    this.isWriteOnly = isWriteOnly;
    initialByteCount = brokerClient.countDeliveredBytes();
  }

  /** Creates a client that takes over the connections of an earlier one, and passes them on. */
  public static RetryingClient createReusing(KafkaLocation location, KafkaClientConfig config)
      throws IOException {
    ReusableClient pool = new ReusableClient(location, config, "look up output");
    return new RetryingClient(pool.acquireClient(), pool, /* isWriteOnly= */ false);
  }

  /** Needs no confirmed metadata, because a deposed leader cannot acknowledge {@code acks=all}. */
  public static RetryingClient createForWrites(KafkaLocation location, KafkaClientConfig config)
      throws IOException {
    ReusableClient pool = new ReusableClient(location, config, "write");
    return new RetryingClient(pool.acquireClient(), pool, /* isWriteOnly= */ true);
  }

  public BrokerClient getBrokerClient() {
    // Its connections may have another user.
    if (isClosed.get()) throw new IllegalStateException("The Kafka client is closed");
    return brokerClient;
  }

  /** Returns this client's part of {@link BrokerClient#countDeliveredBytes}. Thread-safe. */
  public long countDeliveredBytes() {
    return brokerClient.countDeliveredBytes() - initialByteCount;
  }

  /** Repeats {@code attempt} after network failures and retriable errors, with new routes. */
  public <R> R executeWithRetries(String action, Attempt<R> attempt) throws IOException {
    incompleteCallCount.incrementAndGet();
    if (isClosed.get())
      throw new IOException("Cannot %s: the Kafka client is closed".formatted(action));
    R result = repeatAttempts(action, attempt);
    incompleteCallCount.decrementAndGet();
    return result;
  }

  private <R> R repeatAttempts(String action, Attempt<R> attempt) throws IOException {
    long startNanos = System.nanoTime();
    long routeCheckNanos = startNanos;
    for (int attemptCount = 1; ; attemptCount++) {
      Exception failure;
      try {
        return attempt.executeAttempt();
      } catch (InterruptedIOException exception) {
        throw exception;
      } catch (ConcurrentTransactionsException | NotEnoughReplicasException exception) {
        failure = exception;
        // A transaction is completing, or another of its writers has displaced this one's
        // verification at the leader. Only a deposed broker keeps answering so.
        if (System.nanoTime() - routeCheckNanos > ROUTE_CHECK_INTERVAL.toNanos()) {
          routeCheckNanos = System.nanoTime();
          forgetRoutes();
        }
      } catch (IOException | RetriableException exception) {
        failure = exception;
        forgetRoutes();
      } catch (KafkaException exception) {
        throw KafkaErrors.translateFailure(action, exception);
      }
      // A first attempt that outlasts its timeout was throttled, or made progress.
      if (attemptCount == 1)
        startNanos += Math.max(0, System.nanoTime() - startNanos - REQUEST_TIMEOUT.toNanos());
      long elapsedMillis = (System.nanoTime() - startNanos) / 1_000_000;
      if (elapsedMillis >= RETRY_TIMEOUT.toMillis()) {
        throw new IOException(
            "Cannot %s within %d s: %s"
                .formatted(action, elapsedMillis / 1000, failure.getMessage()),
            failure);
      }
      try {
        Thread.sleep(Math.clamp(elapsedMillis / 8, 1, MAX_BACKOFF_MILLIS));
      } catch (InterruptedException exception) {
        throw KafkaErrors.translateFailure(action, exception);
      }
    }
  }

  /** Makes the next request look up its leader or coordinator again. */
  public void forgetRoutes() {
    leadersByPartition.clear();
    coordinatorsByTransactionalId.clear();
  }

  /** Returns the cached leaders. It sends no request. */
  public Map<TopicPartition, Node> getKnownLeaders() {
    return Map.copyOf(leadersByPartition);
  }

  /** Returns the count of live brokers at the last {@link #fetchMetadata}, or 0 before it. */
  public int getBrokerCount() {
    return brokerCount;
  }

  /** Takes the result of another client's {@link #getKnownLeaders}, until a request fails. */
  public void addLeaders(Map<TopicPartition, Node> leaders) {
    leadersByPartition.putAll(leaders);
  }

  /** Sends a request once, and throws the library's exception for any error in the response. */
  public <R extends AbstractResponse> R executeRequest(
      Node broker, AbstractRequest.Builder<?> request, Class<R> responseType) throws IOException {
    R response =
        awaitResponse(
            getBrokerClient().sendRequest(broker, request, responseType, REQUEST_TIMEOUT));
    KafkaErrors.checkResponse(response);
    return response;
  }

  /**
   * Sends one request to each leader of {@code partitions}, all at once, and returns the responses.
   * It is called within an {@link Attempt}. The error codes are not checked.
   */
  public <R extends AbstractResponse> List<R> executeOnLeaders(
      Collection<TopicPartition> partitions,
      Function<List<TopicPartition>, AbstractRequest.Builder<?>> requestFactory,
      Class<R> responseType)
      throws IOException {
    return awaitResponses(sendToLeaders(partitions, requestFactory, responseType));
  }

  /**
   * Is the first half of {@link #executeOnLeaders}, so that further requests can follow at once.
   */
  <R extends AbstractResponse> List<PendingResponse<R>> sendToLeaders(
      Collection<TopicPartition> partitions,
      Function<List<TopicPartition>, AbstractRequest.Builder<?>> requestFactory,
      Class<R> responseType)
      throws IOException {
    List<PendingResponse<R>> requests = new ArrayList<>();
    groupByLeader(partitions)
        .forEach(
            (leader, group) ->
                requests.add(
                    getBrokerClient()
                        .sendRequest(
                            leader, requestFactory.apply(group), responseType, REQUEST_TIMEOUT)));
    return requests;
  }

  <R extends AbstractResponse> List<R> awaitResponses(List<PendingResponse<R>> requests)
      throws IOException {
    List<R> responses = new ArrayList<>();
    for (PendingResponse<R> request : requests) responses.add(awaitResponse(request));
    return responses;
  }

  /** Waits for {@code request}, and logs which broker was slow to answer. */
  public <R extends AbstractResponse> R awaitResponse(PendingResponse<R> request)
      throws IOException {
    long startNanos = System.nanoTime();
    R response = getBrokerClient().awaitResponse(request);
    long endNanos = System.nanoTime();
    if (endNanos - startNanos > SLOW_RESPONSE_TIME.toNanos() && endNanos - nextSlowLogNanos > 0) {
      nextSlowLogNanos = endNanos + SLOW_LOG_INTERVAL.toNanos();
      LOG.info("Waited {} ms for {}", (endNanos - startNanos) / 1_000_000, request);
    }
    return response;
  }

  /** Looks up topics once and caches their leaders. The error codes are not checked. */
  public MetadataResponse fetchMetadata(List<String> topicNames) throws IOException {
    MetadataResponse metadata =
        isWriteOnly
            ? getBrokerClient().fetchMetadata(topicNames, REQUEST_TIMEOUT)
            : getBrokerClient().fetchConfirmedMetadata(topicNames, REQUEST_TIMEOUT);
    brokerCount = metadata.brokers().size();
    for (MetadataResponse.TopicMetadata topic : metadata.topicMetadata()) {
      for (MetadataResponse.PartitionMetadata partition : topic.partitionMetadata()) {
        partition.leaderEpoch.ifPresent(
            epoch -> leaderEpochsByPartition.put(partition.topicPartition, epoch));
        leadersByPartition.remove(partition.topicPartition);
        partition
            .leaderId
            .map(metadata.brokersById()::get)
            .ifPresent(leader -> leadersByPartition.put(partition.topicPartition, leader));
      }
    }
    return metadata;
  }

  /** Returns the leader of {@code partition}. It is called within an {@link Attempt}. */
  public Node findLeader(TopicPartition partition) throws IOException {
    if (!leadersByPartition.containsKey(partition)) {
      fetchMetadata(List.of(partition.topic())).errors().values().forEach(Errors::maybeThrow);
    }
    Node leader = leadersByPartition.get(partition);
    if (leader == null) throw new LeaderNotAvailableException(partition + " has no leader");
    return leader;
  }

  /** Returns the epoch of the last {@link #findLeader}. A broker with another one refuses it. */
  public int getLeaderEpoch(TopicPartition partition) {
    return leaderEpochsByPartition.getOrDefault(partition, RecordBatch.NO_PARTITION_LEADER_EPOCH);
  }

  /** Groups {@code partitions} by their leaders. It is called within an {@link Attempt}. */
  public Map<Node, List<TopicPartition>> groupByLeader(Collection<TopicPartition> partitions)
      throws IOException {
    Map<Node, List<TopicPartition>> partitionsByLeader = new HashMap<>();
    for (TopicPartition partition : partitions) {
      partitionsByLeader
          .computeIfAbsent(findLeader(partition), _ -> new ArrayList<>())
          .add(partition);
    }
    return partitionsByLeader;
  }

  /** Returns a transaction coordinator. It is called within an {@link Attempt}. */
  public Node findCoordinator(String transactionalId) throws IOException {
    Node coordinator = coordinatorsByTransactionalId.get(transactionalId);
    if (coordinator == null) {
      // This selects the broker with the newest metadata for the next request.
      if (leadersByPartition.isEmpty()) getBrokerClient().fetchMetadata(List.of(), REQUEST_TIMEOUT);
      FindCoordinatorResponseData.Coordinator result =
          getBrokerClient()
              .executeOnAnyBroker(
                  createCoordinatorQuery(List.of(transactionalId)),
                  FindCoordinatorResponse.class,
                  REQUEST_TIMEOUT)
              .coordinators()
              .getFirst();
      KafkaErrors.checkErrorCode(result.errorCode(), result.errorMessage());
      coordinator = new Node(result.nodeId(), result.host(), result.port());
      coordinatorsByTransactionalId.put(transactionalId, coordinator);
    }
    return coordinator;
  }

  public static FindCoordinatorRequest.Builder createCoordinatorQuery(
      List<String> transactionalIds) {
    return new FindCoordinatorRequest.Builder(
        new FindCoordinatorRequestData()
            .setKeyType(FindCoordinatorRequest.CoordinatorType.TRANSACTION.id())
            .setCoordinatorKeys(transactionalIds));
  }

  @Override
  public void close() {
    if (isClosed.getAndSet(true)) return;
    if (pool == null || incompleteCallCount.get() > 0) brokerClient.close();
    else pool.releaseClient(brokerClient);
  }
}
