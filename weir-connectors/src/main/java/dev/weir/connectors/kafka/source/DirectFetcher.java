package dev.weir.connectors.kafka.source;

import dev.weir.connectors.kafka.BrokerClient;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.kafka.MonotonicTime;
import dev.weir.connectors.kafka.PendingResponse;
import dev.weir.connectors.kafka.source.TopicMetadata.Leader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Sends its own Fetch requests, one at a time for each leader, and queues the batches unparsed.
 *
 * <p>Invariant: every request names the topic's id, the leader's epoch and the epoch of the last
 * fetched batch. The broker therefore refuses it, rather than return records, if the topic was
 * recreated, if the leader has changed, or if its log has diverged from what was fetched.
 */
final class DirectFetcher extends Fetcher {
  /** The first version that names topics by id. */
  private static final short MIN_FETCH_VERSION = 13;

  private static final int MIN_RESPONSE_RECORD_BYTES = 64 << 10;
  private static final int MAX_RESPONSE_RECORD_BYTES = 2 << 20;
  private static final int RESPONSE_HEADER_BYTES = 32 << 10;

  /** Without a backlog, a leader is asked at this interval, so that live records come in bulk. */
  private static final long LIVE_INTERVAL_MILLIS = 200;

  private static final int LONG_POLL_MILLIS = 2_000;

  /** After this delay a response is overdue, and the metadata is searched for a new leader. */
  private static final long OVERDUE_MILLIS = 2_000;

  private static final long TIMEOUT_MILLIS = 10_000;
  private static final long MIN_BACKOFF_MILLIS = 20;
  private static final long MAX_BACKOFF_MILLIS = 500;

  /** Finds a new leader even if the old one is cut off from its cluster and reports no error. */
  private static final long MAX_METADATA_AGE_MILLIS = 30_000;

  /** The fetch state of one partition. */
  private static final class Partition {
    final PartitionQueue queue;
    final ReadPosition position;
    final KafkaPosition start;
    @Nullable Broker broker;
    int currentLeaderEpoch;
    int nextBatchBytes;

    /** Set by a failure. The partition is fetched again after the next metadata refresh. */
    boolean isSuspended;

    Partition(PartitionQueue queue) {
      this.queue = queue;
      position = queue.getFetchPosition();
      start = position.toPosition();
      currentLeaderEpoch = Math.max(start.leaderEpoch(), start.endLeaderEpoch());
    }
  }

  /** The fetch state of one leader. */
  private static final class Broker {
    final Node node;

    /** Least recently served first, because the broker fills a response in request order. */
    final List<Partition> partitions = new ArrayList<>();

    /** The partitions for which the response of {@link #pending} is still valid. */
    final Map<Integer, Partition> requestedPartitions = new HashMap<>();

    @Nullable PendingResponse<FetchResponse> pending;
    long sendMillis;
    long overdueMillis;
    long nextLiveFetchMillis;

    /** Shrinks while responses are overdue, so that they arrive in time on a slow link. */
    int responseRecordBytes = MAX_RESPONSE_RECORD_BYTES;

    /** Whether the last response had no records, so that a known backlog is no reason to hurry. */
    boolean wasEmpty;

    Broker(Node node) {
      this.node = node;
    }
  }

  private final BrokerClient client;
  private final TopicInspector inspector;
  private final ChunkMemory memory = new ChunkMemory(partitionFetchBytes);
  private final List<Partition> partitions = queues.stream().map(Partition::new).toList();
  private final Map<Node, Broker> brokersByNode = new HashMap<>();
  private long nextRefreshMillis;
  private long backoffMillis = MIN_BACKOFF_MILLIS;

  DirectFetcher(
      KafkaLocation location,
      KafkaClientConfig config,
      List<KafkaPosition> positions,
      Runnable dataListener)
      throws IOException {
    super(positions, dataListener);
    int responseRecordBytes =
        (int) Math.min(MAX_RESPONSE_RECORD_BYTES, (long) partitionFetchBytes * positions.size());
    client =
        new BrokerClient(
            location, config, new ReceiveBufferPool(responseRecordBytes + RESPONSE_HEADER_BYTES));
    inspector = new TopicInspector(client, location);
  }

  @Override
  void fetchOnce() {
    if (getNowMillis() >= nextRefreshMillis) {
      refreshLeaders();
    }
    long wakeMillis = Long.MAX_VALUE;
    for (Broker broker : brokersByNode.values()) {
      wakeMillis = Math.min(wakeMillis, advanceBroker(broker));
    }
    try {
      client.pollNetwork(Math.min(wakeMillis, nextRefreshMillis) - getNowMillis());
    } catch (IOException _) {
      return; // The fetcher is closing, or the next poll fails each request that was in flight.
    }
    // Handling a response may poll the network again, and so complete another.
    while (handleCompletedFetch()) {}
    client.releaseReceiveBuffers();
  }

  @Override
  void wakeUp() {
    client.wakeUp();
  }

  @Override
  void abortRequests() {
    client.abortRequests();
  }

  @Override
  void closeClients() {
    client.close();
  }

  private void refreshLeaders() {
    TopicMetadata metadata = null;
    String failure = "it has no leader";
    try {
      metadata = inspector.verifyTopic(listUnfinishedPositions());
      client.selectRandomBroker();
    } catch (IOException exception) {
      failure = exception.getMessage();
    }
    nextRefreshMillis = getNowMillis() + MAX_METADATA_AGE_MILLIS;
    for (Partition partition : partitions) {
      if (partition.position.isFinished()) {
        continue;
      }
      Leader leader =
          metadata == null ? null : metadata.leadersByPartition().get(partition.start.partition());
      if (leader != null && leader.epoch() >= partition.currentLeaderEpoch) {
        assignLeader(partition, leader);
      } else if (partition.broker == null || partition.isSuspended) {
        suspendPartition(
            partition,
            leader == null
                ? failure
                : "the metadata has leader epoch %d, but %d was seen before"
                    .formatted(leader.epoch(), partition.currentLeaderEpoch));
      }
    }
    boolean hasFailure = queues.stream().anyMatch(PartitionQueue::hasFailure);
    backoffMillis =
        hasFailure ? Math.min(MAX_BACKOFF_MILLIS, 2 * backoffMillis) : MIN_BACKOFF_MILLIS;
  }

  private void assignLeader(Partition partition, Leader leader) {
    Broker broker = brokersByNode.computeIfAbsent(leader.broker(), Broker::new);
    if (!broker.equals(partition.broker)) {
      detachPartition(partition);
      partition.broker = broker;
      broker.partitions.add(partition);
      broker.wasEmpty = false;
    }
    partition.currentLeaderEpoch = leader.epoch();
    partition.isSuspended = false;
  }

  private static void detachPartition(Partition partition) {
    if (partition.broker != null) {
      partition.broker.partitions.remove(partition);
      partition.broker.requestedPartitions.remove(partition.start.partition());
      partition.broker = null;
    }
  }

  private void suspendPartition(Partition partition, @Nullable String cause) {
    partition.isSuspended = true;
    recordFailure(partition.queue, cause);
    nextRefreshMillis = Math.min(nextRefreshMillis, getNowMillis() + backoffMillis);
  }

  /** Sends a fetch if one is due, and returns the time at which to call this again. */
  private long advanceBroker(Broker broker) {
    long nowMillis = getNowMillis();
    if (broker.pending != null) {
      if (nowMillis >= broker.overdueMillis) {
        for (Partition partition : broker.requestedPartitions.values()) {
          suspendPartition(partition, "broker " + broker.node.id() + " does not answer");
        }
        broker.overdueMillis = nowMillis + MAX_BACKOFF_MILLIS;
        broker.responseRecordBytes =
            Math.max(MIN_RESPONSE_RECORD_BYTES, broker.responseRecordBytes / 4);
      }
      return broker.pending.isDone() ? nowMillis : broker.overdueMillis;
    }
    List<Partition> readyPartitions = new ArrayList<>();
    boolean hasBacklog = false;
    for (Partition partition : broker.partitions) {
      if (!partition.isSuspended && !partition.queue.isFull()) {
        readyPartitions.add(partition);
        hasBacklog |= partition.queue.hasBacklog();
      }
    }
    if (readyPartitions.isEmpty()) {
      return Long.MAX_VALUE;
    }
    if ((!hasBacklog || broker.wasEmpty) && nowMillis < broker.nextLiveFetchMillis) {
      return broker.nextLiveFetchMillis;
    }
    // A long poll delays all later requests to its broker, so it must leave out no partition.
    boolean isLongPoll = !hasBacklog && readyPartitions.size() == broker.partitions.size();
    if (isLongPoll && broker.wasEmpty) {
      memory.discardFreeArrays();
    }
    sendFetch(broker, readyPartitions, isLongPoll ? LONG_POLL_MILLIS : 0);
    return broker.overdueMillis;
  }

  private void sendFetch(Broker broker, List<Partition> readyPartitions, int maxWaitMillis) {
    Map<TopicPartition, FetchRequest.PartitionData> queries = new LinkedHashMap<>();
    for (Partition partition : readyPartitions) {
      ReadPosition position = partition.position;
      broker.requestedPartitions.put(position.getPartition(), partition);
      queries.put(
          new TopicPartition(position.getTopicName(), position.getPartition()),
          new FetchRequest.PartitionData(
              partition.start.topic().topicId(),
              position.getOffset(),
              FetchRequest.INVALID_LOG_START_OFFSET,
              Math.max(partitionFetchBytes, partition.nextBatchBytes),
              Optional.of(partition.currentLeaderEpoch),
              Optional.of(position.getLeaderEpoch())));
    }
    FetchRequest.Builder request =
        new FetchRequest.Builder(
                MIN_FETCH_VERSION,
                ApiKeys.FETCH.latestVersion(false),
                FetchRequest.CONSUMER_REPLICA_ID,
                /* replicaEpoch= */ -1,
                maxWaitMillis,
                /* minBytes= */ 1,
                queries)
            .isolationLevel(IsolationLevel.READ_COMMITTED)
            .setMaxBytes(broker.responseRecordBytes);
    Duration timeout = Duration.ofMillis(maxWaitMillis + TIMEOUT_MILLIS);
    broker.pending = client.sendRequest(broker.node, request, FetchResponse.class, timeout);
    broker.sendMillis = getNowMillis();
    broker.overdueMillis = broker.sendMillis + maxWaitMillis + OVERDUE_MILLIS;
  }

  /** Handles one completed fetch, and returns false if there is none. */
  private boolean handleCompletedFetch() {
    for (Broker broker : brokersByNode.values()) {
      PendingResponse<FetchResponse> pending = broker.pending;
      if (pending != null && pending.isDone()) {
        broker.pending = null;
        String failure = "the leader's response lacks the partition";
        try {
          handleResponse(broker, pending.getResponse());
        } catch (IOException exception) {
          failure = exception.getMessage();
        }
        for (Partition partition : broker.requestedPartitions.values()) {
          suspendPartition(partition, failure);
        }
        broker.requestedPartitions.clear();
        return true;
      }
    }
    return false;
  }

  /** Handles the result of each partition, and removes it from {@code requestedPartitions}. */
  private void handleResponse(Broker broker, FetchResponse response) throws IOException {
    if (response.error() != Errors.NONE) {
      throw new IOException("broker " + broker.node.id() + " answered " + response.error());
    }
    boolean hasRecords = false;
    boolean isChanged = false;
    for (FetchableTopicResponse topic : response.data().responses()) {
      for (FetchResponseData.PartitionData result : topic.partitions()) {
        Partition partition = broker.requestedPartitions.remove(result.partitionIndex());
        if (partition != null && checkResult(broker, partition, result)) {
          hasRecords |= queueBatches(broker, partition, result);
          partition.isSuspended = false;
          partition.queue.clearFailure();
          isChanged |=
              partition.queue.updateBacklog(
                  partition.position.getOffset() < result.lastStableOffset());
        }
      }
    }
    if (hasRecords || isChanged) {
      notifyListener();
    }
    broker.responseRecordBytes =
        Math.min(MAX_RESPONSE_RECORD_BYTES, 2 * broker.responseRecordBytes);
    broker.wasEmpty = !hasRecords;
    broker.nextLiveFetchMillis = broker.sendMillis + LIVE_INTERVAL_MILLIS;
  }

  /** Returns whether {@code result} is a success. A failure suspends the partition or halts. */
  private boolean checkResult(
      Broker broker, Partition partition, FetchResponseData.PartitionData result) {
    ReadPosition position = partition.position;
    String topicName = position.getTopicName();
    Errors error = Errors.forCode(result.errorCode());
    switch (error) {
      case NONE -> {
        if (FetchResponse.isDivergingEpoch(result)) {
          throw InputFailures.createTruncated(
              topicName, position.getPartition(), position.getOffset());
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

  /** Queues the complete batches of {@code result}, and returns whether there were any. */
  private boolean queueBatches(
      Broker broker, Partition partition, FetchResponseData.PartitionData result) {
    if (!(result.records() instanceof MemoryRecords records) || records.sizeInBytes() == 0) {
      return false;
    }
    ByteBuffer bytes = records.buffer();
    BatchRange range = BatchRange.scanBatches(bytes, partition.position);
    partition.nextBatchBytes = range.incompleteBatchBytes();
    if (range.lengthBytes() == 0) {
      return false;
    }
    partition.queue.addChunk(
        new BatchChunk(bytes, range.lengthBytes(), result.abortedTransactions(), memory),
        range.nextOffset(),
        range.leaderEpoch());
    if (partition.position.isFinished()) {
      detachPartition(partition);
    } else {
      broker.partitions.remove(partition);
      broker.partitions.add(partition);
    }
    return true;
  }

  private static long getNowMillis() {
    return MonotonicTime.INSTANCE.milliseconds();
  }
}
