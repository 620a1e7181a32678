package dev.weir.connectors.kafka.source;

import dev.weir.api.JobHaltedException;
import dev.weir.connectors.kafka.BrokerClient;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.kafka.MonotonicTime;
import dev.weir.connectors.kafka.PendingResponse;
import dev.weir.connectors.kafka.ReusableClient;
import dev.weir.connectors.kafka.source.TopicMetadata.Leader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Sends its own Fetch requests to the partitions' leaders, or to the followers that their {@link
 * ReplicaSelector}s choose, and queues the batches unparsed.
 *
 * <p>Invariant: every request names the topic's id, the leader's epoch and the epoch of the last
 * fetched batch. The broker therefore refuses it, rather than return records, if the topic was
 * recreated, if the leader has changed, or if its log has diverged from what was fetched.
 */
final class DirectFetcher extends Fetcher {
  private static final int RESPONSE_HEADER_BYTES = 32 << 10;
  private static final long MIN_BACKOFF_MILLIS = 20;
  private static final long MAX_BACKOFF_MILLIS = 500;

  /** Spreads the periodic refreshes, so that the first one serves all readers of the process. */
  private static final long REFRESH_JITTER_MILLIS = 3_000;

  /**
   * How old the metadata may be while a partition has been idle for as long. A leader that is cut
   * off from its cluster answers with no records and no error.
   */
  private static final long IDLE_REFRESH_MILLIS = 5_000;

  /** How long the socket collects a response that no task waits for, so that it takes few reads. */
  private static final long READ_DELAY_NANOS = 2_000_000;

  private static final long RECEIVE_RETRY_MILLIS = 2;

  private final ReceiveBufferPool receivePool;
  private final ReusableClient fetchClients;
  private final ReusableClient inspectorClients;
  private final BrokerClient client;

  /** Has connections of its own, on which no request waits behind a fetch. */
  private final BrokerClient inspectorClient;

  private final TopicInspector inspector;
  private final DivergenceCheck divergenceCheck;
  private final InputMemory memory;
  private final List<PartitionFetchState> partitions;
  private final Map<Node, BrokerFetchState> brokersByNode = new HashMap<>();

  /** Guarded by this. The clients may then have another user. */
  private boolean areClientsReleased;

  private long nextRefreshMillis;
  private long idleRefreshMillis;
  private long backoffMillis = MIN_BACKOFF_MILLIS;

  DirectFetcher(
      KafkaLocation location,
      KafkaClientConfig config,
      List<KafkaPosition> positions,
      InputMemory memory,
      Runnable dataListener)
      throws IOException {
    super(positions, memory, /* fetcherBytes= */ 0, dataListener);
    this.memory = memory;
    Optional<String> rack = config.findRack(location);
    partitions =
        queues.stream()
            .map(
                queue ->
                    new PartitionFetchState(queue, partitionFetchBytes, new ReplicaSelector(rack)))
            .toList();
    long recordBytes =
        Math.min(
            BrokerFetchState.MAX_RESPONSE_RECORD_BYTES, (long) partitionFetchBytes * queues.size());
    receivePool = new ReceiveBufferPool(memory, (int) recordBytes + RESPONSE_HEADER_BYTES);
    String input =
        location.name() + " " + positions.stream().map(KafkaPosition::partition).toList();
    fetchClients = new ReusableClient(location, config, "fetch " + input);
    inspectorClients = new ReusableClient(location, config, "inspect " + input);
    client = acquireClient(fetchClients, positions);
    client.setReceivePool(receivePool);
    try {
      inspectorClient = acquireClient(inspectorClients, positions);
    } catch (IOException | RuntimeException exception) {
      client.close();
      throw exception;
    }
    inspector = new TopicInspector(inspectorClient, location);
    divergenceCheck = new DivergenceCheck(inspector);
  }

  /** The previous attempt's reader of the same partitions was connected to their leaders. */
  private static BrokerClient acquireClient(ReusableClient clients, List<KafkaPosition> positions)
      throws IOException {
    return positions.isEmpty()
        ? clients.acquireClient()
        : clients.acquireClient(positions.getFirst().topic().clusterId());
  }

  @Override
  void fetchOnce() {
    if (getNowMillis() >= nextRefreshMillis
        || (getNowMillis() >= idleRefreshMillis && hasIdlePartition())) {
      refreshLeaders();
    }
    if (isOnlyPrefetching()) {
      LockSupport.parkNanos(READ_DELAY_NANOS);
    }
    long nowMillis = getNowMillis();
    long wakeMillis =
        receivePool.getRefusedBytes() > 0 ? nowMillis + RECEIVE_RETRY_MILLIS : Long.MAX_VALUE;
    for (PartitionFetchState partition : partitions) {
      if (!partition.selector.isOnFollower()) continue;
      long remainingMillis =
          ReplicaSelector.MAX_IDLE_MILLIS - partition.measureIdleMillis(nowMillis);
      if (remainingMillis <= 0) returnToLeader(partition);
      else wakeMillis = Math.min(wakeMillis, nowMillis + remainingMillis);
    }
    // A partition that leaves its follower may add its leader to the map.
    for (BrokerFetchState broker : List.copyOf(brokersByNode.values())) {
      if (broker.pollOverdue(nowMillis)) { // The metadata may name a new leader.
        suspendRequestedPartitions(broker, "broker " + broker.node.id() + " does not answer");
      }
    }
    for (BrokerFetchState broker : brokersByNode.values()) {
      long throttleMillis = client.getThrottleMillis(broker.node);
      wakeMillis =
          Math.min(
              wakeMillis,
              throttleMillis > 0
                  ? nowMillis + throttleMillis
                  : broker.sendFetchIfDue(client, schedule, nowMillis));
    }
    try {
      client.pollNetwork(Math.min(wakeMillis, nextRefreshMillis) - nowMillis);
    } catch (IOException _) {
      return; // The fetcher is closing, or the next poll fails each request that was in flight.
    }
    while (handleCompletedFetch()) {}
    client.releaseReceiveBuffers();
    if (receivePool.getRefusedBytes() > memory.maxBatchBytes) {
      throw createOversizedResponse();
    }
  }

  @Override
  void handleRewind(PartitionQueue queue) {
    PartitionFetchState partition = partitions.get(queues.indexOf(queue));
    partition.changeReplica(partition.replica);
    if (partition.replica == null || partition.isSuspended) {
      nextRefreshMillis = Math.min(nextRefreshMillis, getNowMillis() + backoffMillis);
    }
  }

  @Override
  void wakeUp() {
    client.wakeUp();
  }

  @Override
  synchronized void abortRequests() {
    if (areClientsReleased) return;
    client.abortRequests();
    inspectorClient.abortRequests();
  }

  @Override
  synchronized void closeClients(boolean isHealthy) {
    areClientsReleased = true;
    if (isHealthy) {
      fetchClients.releaseClient(client);
      inspectorClients.releaseClient(inspectorClient);
    } else {
      client.close();
      inspectorClient.close();
    }
    receivePool.close();
  }

  /** A response exceeds the requested size only if it is a single batch. */
  private JobHaltedException createOversizedResponse() {
    String candidates =
        brokersByNode.values().stream()
            .flatMap(broker -> broker.getRequestedPartitions().stream())
            .map(partition -> partition.position)
            .map(at -> "partition=%d offset=%d".formatted(at.getPartition(), at.getOffset()))
            .collect(Collectors.joining(" or "));
    return InputFailures.createOversized(
        partitions.getFirst().position.getTopicName(),
        "%s: a stored record batch of about %d bytes"
            .formatted(candidates, receivePool.getRefusedBytes()),
        memory.maxBatchBytes);
  }

  /** Returns whether a fetch is in flight, and each requested partition still has queued data. */
  private boolean isOnlyPrefetching() {
    boolean isFetching = false;
    for (BrokerFetchState broker : brokersByNode.values()) {
      for (PartitionFetchState partition : broker.getRequestedPartitions()) {
        if (partition.queue.hasBacklog() && partition.queue.isEmpty()) {
          return false;
        }
        isFetching |= partition.queue.hasBacklog();
      }
    }
    return isFetching;
  }

  private boolean hasIdlePartition() {
    long nowMillis = getNowMillis();
    for (PartitionFetchState partition : partitions) {
      if (partition.measureIdleMillis(nowMillis) >= IDLE_REFRESH_MILLIS) return true;
    }
    return false;
  }

  private void refreshLeaders() {
    Map<Integer, Leader> leadersByPartition = Map.of();
    String failure = "it has no leader";
    long fetchedMillis = getNowMillis();
    try {
      List<KafkaPosition> positions = listUnfinishedPositions();
      MetadataCache.Entry entry = inspector.describeTopicWithCache(positions);
      divergenceCheck.verifyEndOffsets(entry.metadata(), positions);
      leadersByPartition = entry.metadata().leadersByPartition();
      fetchedMillis = entry.fetchedMillis();
      if (hasIdlePartition()) confirmation.recordLookup(entry.metadata(), getNowMillis());
    } catch (IOException exception) {
      failure = exception.getMessage();
      fetchedMillis = getNowMillis();
    }
    long jitterMillis = ThreadLocalRandom.current().nextLong(REFRESH_JITTER_MILLIS);
    nextRefreshMillis = fetchedMillis + MetadataCache.MAX_AGE_MILLIS + jitterMillis;
    idleRefreshMillis = fetchedMillis + IDLE_REFRESH_MILLIS + jitterMillis;
    for (PartitionFetchState partition : partitions) {
      if (!partition.position.isFinished()) {
        assignLeader(partition, leadersByPartition.get(partition.position.getPartition()), failure);
      }
    }
    backoffMillis =
        queues.stream().anyMatch(PartitionQueue::hasFailure)
            ? Math.min(MAX_BACKOFF_MILLIS, 2 * backoffMillis)
            : MIN_BACKOFF_MILLIS;
  }

  /** A partition whose fetches succeed keeps its leader if the metadata is missing or stale. */
  private void assignLeader(
      PartitionFetchState partition, @Nullable Leader leader, @Nullable String failure) {
    if (leader != null && leader.epoch() >= partition.currentLeaderEpoch) {
      long nowMillis = getNowMillis();
      Node node =
          partition.selector.selectReplica(
              leader, partition.measureIdleMillis(nowMillis), nowMillis);
      BrokerFetchState broker = brokersByNode.computeIfAbsent(node, BrokerFetchState::new);
      if (!broker.equals(partition.replica)) {
        partition.changeReplica(broker);
      }
      partition.currentLeaderEpoch = leader.epoch();
      partition.isSuspended = false;
    } else if (partition.replica == null || partition.isSuspended) {
      suspendPartition(
          partition,
          leader == null
              ? failure
              : "the metadata has leader epoch %d, but %d was seen before"
                  .formatted(leader.epoch(), partition.currentLeaderEpoch));
    }
  }

  private void returnToLeader(PartitionFetchState partition) {
    partition.changeReplica(
        brokersByNode.computeIfAbsent(
            partition.selector.leaveFollower(getNowMillis()), BrokerFetchState::new));
  }

  private void suspendPartition(PartitionFetchState partition, @Nullable String cause) {
    if (partition.selector.isOnFollower()) {
      returnToLeader(partition);
      return;
    }
    partition.isSuspended = true;
    recordFailure(partition.queue, cause);
    nextRefreshMillis = Math.min(nextRefreshMillis, getNowMillis() + backoffMillis);
  }

  private void suspendRequestedPartitions(BrokerFetchState broker, @Nullable String cause) {
    for (PartitionFetchState partition : List.copyOf(broker.getRequestedPartitions())) {
      suspendPartition(partition, cause);
    }
  }

  /** Handles one completed fetch, and returns false if there is none. */
  private boolean handleCompletedFetch() {
    for (BrokerFetchState broker : brokersByNode.values()) {
      PendingResponse<FetchResponse> fetch = broker.pollCompletedFetch();
      if (fetch != null) {
        try {
          FetchResponse response = fetch.getResponse();
          handleResponse(broker, response);
          // A broker answers a fetch that exceeds a quota with no partitions.
          if (response.throttleTimeMs() == 0) {
            suspendRequestedPartitions(broker, "the leader's response lacks the partition");
          }
        } catch (IOException exception) {
          suspendRequestedPartitions(broker, exception.getMessage());
        }
        broker.getRequestedPartitions().clear();
        return true;
      }
    }
    return false;
  }

  /** Handles the result of each partition, and removes it from the broker's requested ones. */
  private void handleResponse(BrokerFetchState broker, FetchResponse response) throws IOException {
    if (response.error() != Errors.NONE) {
      throw new IOException("broker " + broker.node.id() + " answered " + response.error());
    }
    if (response.throttleTimeMs() > 0 && response.data().responses().isEmpty()) {
      broker.recordThrottledResponse();
      return;
    }
    List<PartitionFetchState> servedPartitions = new ArrayList<>();
    boolean isBacklogChanged = false;
    boolean hasEarlierRecords = false;
    for (FetchableTopicResponse topic : response.data().responses()) {
      for (FetchResponseData.PartitionData result : topic.partitions()) {
        PartitionFetchState partition = broker.removeRequestedPartition(result.partitionIndex());
        if (partition != null && checkResult(broker, partition, result)) {
          if (queueBatches(partition, result, hasEarlierRecords)) servedPartitions.add(partition);
          partition.queue.recordUnstableRecords(result);
          partition.queue.recordEndOffset(result.lastStableOffset());
          isBacklogChanged |=
              partition.queue.updateBacklog(
                  partition.position.getOffset() < result.lastStableOffset());
        }
        hasEarlierRecords |= FetchResponse.recordsSize(result) > 0;
      }
    }
    broker.recordResponse(servedPartitions);
    if (isBacklogChanged || !servedPartitions.isEmpty()) {
      notifyListener();
    }
  }

  /** Returns whether {@code result} has batches, and updates the partition's failure. */
  private boolean queueBatches(
      PartitionFetchState partition,
      FetchResponseData.PartitionData result,
      boolean hasEarlierRecords) {
    long offset = partition.position.getOffset();
    partition.isSuspended = false;
    try {
      if (FetchResponse.recordsSize(result) > 0) {
        divergenceCheck.verifyChecksums(
            describeReplica(partition),
            partition.position,
            client.countConnections(Objects.requireNonNull(partition.replica).node));
      }
      boolean hasBatches = partition.queueBatches(result, memory);
      // The first partition with records gets a whole batch, whatever the size limits are.
      if (!hasBatches && !hasEarlierRecords && offset < result.lastStableOffset()) {
        throw new IOException(InputFailures.describeMissingBatch(offset));
      }
      partition.queue.clearFailure();
      return hasBatches;
    } catch (IOException | JobHaltedException exception) {
      if (partition.selector.isOnFollower()) returnToLeader(partition);
      else if (exception instanceof JobHaltedException halt) throw halt;
      else partition.queue.recordFailure(String.valueOf(exception.getMessage()));
      return false;
    }
  }

  /** Returns whether {@code result} is a success. A failure suspends the partition or halts. */
  private boolean checkResult(
      BrokerFetchState broker,
      PartitionFetchState partition,
      FetchResponseData.PartitionData result) {
    ReadPosition position = partition.position;
    String topicName = position.getTopicName();
    Errors error = Errors.forCode(result.errorCode());
    if (partition.selector.isOnFollower()
        && (error != Errors.NONE || FetchResponse.isDivergingEpoch(result))) {
      returnToLeader(partition);
      return false;
    }
    switch (error) {
      case NONE -> {
        if (FetchResponse.isDivergingEpoch(result)) {
          handleDivergingEpoch(partition, result.divergingEpoch());
          return false;
        }
        if (!FetchResponse.isPreferredReplica(result)) {
          return true;
        }
        suspendPartition(
            partition, "the leader redirects to a follower; use --kafka-reader consumer");
      }
      case OFFSET_OUT_OF_RANGE -> {
        try {
          throw inspector.diagnoseOutOfRange(position.toPosition());
        } catch (IOException exception) {
          suspendPartition(partition, exception.getMessage());
        }
      }
      case CORRUPT_MESSAGE ->
          throw InputFailures.createCorrupt(
              topicName,
              position.getPartition(),
              position.getOffset(),
              "the broker cannot parse it");
      case TOPIC_AUTHORIZATION_FAILED -> throw InputFailures.createUnauthorized(topicName);
      default -> suspendPartition(partition, "broker " + broker.node.id() + " answered " + error);
    }
    return false;
  }

  /** Halts, unless the leader lacks the position's epoch only because of compaction. */
  private void handleDivergingEpoch(
      PartitionFetchState partition, FetchResponseData.EpochEndOffset end) {
    KafkaPosition position = partition.position.toPosition();
    try {
      divergenceCheck.verifyEpochEnd(
          describeReplica(partition),
          position,
          new TopicInspector.EpochEnd(end.epoch(), end.endOffset()));
      partition.replaceCompactedEpoch(end.epoch());
    } catch (IOException exception) {
      suspendPartition(partition, exception.getMessage());
    }
  }

  /** Returns metadata whose only leader is the replica that has answered for {@code partition}. */
  private static TopicMetadata describeReplica(PartitionFetchState partition) {
    KafkaPosition position = partition.position.toPosition();
    Leader leader =
        new Leader(
            Objects.requireNonNull(partition.replica).node,
            partition.currentLeaderEpoch,
            List.of(),
            /* replicaCount= */ 1);
    return new TopicMetadata(
        position.topic(),
        position.partition() + 1,
        List.of(),
        Map.of(position.partition(), leader),
        null);
  }

  private static long getNowMillis() {
    return MonotonicTime.INSTANCE.milliseconds();
  }
}
