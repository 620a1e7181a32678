package dev.weir.connectors.kafka.source;

import dev.weir.api.JobHaltedException;
import dev.weir.connectors.ProbeSize;
import dev.weir.connectors.kafka.BrokerClient;
import dev.weir.connectors.kafka.BrokerLinkProbe;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.kafka.MetadataLookup;
import dev.weir.connectors.kafka.MonotonicTime;
import dev.weir.connectors.kafka.source.TopicMetadata.Leader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.jspecify.annotations.Nullable;

/**
 * Blocking look-ups and checks of the input topic. {@link IOException} means that a retry may
 * succeed, and {@link JobHaltedException} that the topic is not the expected log.
 */
final class TopicInspector {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(8);

  /** A broker may search tiered storage for 30 s (KIP-1075). */
  private static final Duration TIME_SEARCH_TIMEOUT = Duration.ofSeconds(35);

  /** How long a broker's metadata may lag behind the creation of a topic or partition. */
  private static final long PROPAGATION_TIMEOUT_MILLIS = 2_000;

  private static final long RETRY_DELAY_MILLIS = 100;
  private static final short LAST_FETCH_VERSION_WITH_NAMES = 12;

  /** The size of one partition's entry in a fetch request. */
  private static final int FETCH_PARTITION_BYTES = 33;

  /** The last leader epoch that is not above a requested one, and the offset after it. */
  record EpochEnd(int epoch, long offset) {}

  record PrecedingBatch(BatchId id, long producerId) {
    static final PrecedingBatch UNKNOWN =
        new PrecedingBatch(BatchId.UNKNOWN, RecordBatch.NO_PRODUCER_ID);
  }

  private final BrokerClient client;
  private final KafkaLocation location;
  private final String topicName;
  private MetadataCache.@Nullable Entry usedEntry;
  private boolean wasThrottled;

  TopicInspector(BrokerClient client, KafkaLocation location) {
    this.client = client;
    this.location = location;
    this.topicName = location.name();
  }

  /**
   * Returns metadata for routing requests, after checking that {@code positions} belong to the
   * topic. It halts only on {@link #describeConfirmedTopic confirmed} metadata.
   */
  TopicMetadata describeTopic(List<KafkaPosition> positions) throws IOException {
    return describeTopic(positions, /* needsAllPartitions= */ false);
  }

  private TopicMetadata describeTopic(List<KafkaPosition> positions, boolean needsAllPartitions)
      throws IOException {
    expectSavedCluster(positions);
    MetadataLookup lookup = new MetadataLookup(client, List.of(topicName), REQUEST_TIMEOUT);
    MetadataResponse response =
        needsAllPartitions ? lookup.fetchFromBrokerMajority() : lookup.fetchNewest();
    TopicMetadata metadata =
        parseMetadata(response, positions, lookup.findUnconfirmedCause().orElse(null));
    return metadata != null && findMismatch(metadata, positions) == null
        ? metadata
        : describeConfirmedTopic(positions);
  }

  /**
   * Like {@link #describeTopic}, for offsets that are stored or that halt the job: the leaders have
   * the records that Kafka confirmed before the call.
   */
  TopicMetadata describeConfirmedTopic(List<KafkaPosition> positions) throws IOException {
    expectSavedCluster(positions);
    long deadlineMillis = Long.MAX_VALUE;
    while (true) {
      MetadataResponse response =
          client.fetchConfirmedMetadata(List.of(topicName), REQUEST_TIMEOUT);
      TopicMetadata metadata = parseMetadata(response, positions, null);
      if (metadata != null && findMismatch(metadata, positions) == null) {
        MetadataCache.PROCESS.addEntry(location, metadata, MonotonicTime.INSTANCE.milliseconds());
        return metadata;
      }
      long nowMillis = MonotonicTime.INSTANCE.milliseconds();
      deadlineMillis = Math.min(deadlineMillis, nowMillis + PROPAGATION_TIMEOUT_MILLIS);
      if (nowMillis >= deadlineMillis) throw confirmMismatch(positions);
      waitBeforeRetry();
    }
  }

  /** The replicas of the partitions that a stale broker knows say nothing about the others. */
  private JobHaltedException confirmMismatch(List<KafkaPosition> positions) throws IOException {
    MetadataResponse response =
        new MetadataLookup(client, List.of(topicName), REQUEST_TIMEOUT).fetchFromBrokerMajority();
    TopicMetadata metadata = parseMetadata(response, positions, null);
    String mismatch =
        metadata == null ? describeMissingTopic(positions) : findMismatch(metadata, positions);
    if (mismatch != null) return new JobHaltedException(mismatch);
    throw new IOException("The brokers of %s differ in the topic's metadata".formatted(location));
  }

  /**
   * Like {@link #describeTopic}, but sends no request if {@link MetadataCache} has an entry that
   * this method has not returned before.
   */
  MetadataCache.Entry describeTopicWithCache(List<KafkaPosition> positions) throws IOException {
    long nowMillis = MonotonicTime.INSTANCE.milliseconds();
    MetadataCache.Entry entry =
        positions.isEmpty()
            ? null
            : MetadataCache.PROCESS.findEntry(location, positions.getFirst().topic(), nowMillis);
    if (entry == null
        || entry.equals(usedEntry)
        || findMismatch(entry.metadata(), positions) != null) {
      entry = MetadataCache.PROCESS.addEntry(location, describeTopic(positions), nowMillis);
    }
    usedEntry = entry;
    client.shuffleKnownBrokers(entry.metadata().brokers());
    location
        .cluster()
        .recordBrokers(entry.metadata().identity().clusterId(), entry.metadata().brokers());
    return entry;
  }

  private void expectSavedCluster(List<KafkaPosition> positions) {
    if (!positions.isEmpty()) client.expectClusterId(positions.getFirst().topic().clusterId());
  }

  /**
   * Like {@link #describeTopic}, but also asks the brokers in {@link MetadataCache}, and renews the
   * entry. So it succeeds while the bootstrap servers are down, as a reader does.
   *
   * @param needsAllPartitions see {@link MetadataLookup#fetchFromBrokerMajority}
   */
  TopicMetadata refreshTopic(List<KafkaPosition> positions, boolean needsAllPartitions)
      throws IOException {
    MetadataCache.Entry entry =
        MetadataCache.PROCESS.findEntry(
            location, positions.getFirst().topic(), MonotonicTime.INSTANCE.milliseconds());
    if (entry != null) client.setKnownBrokers(entry.metadata().brokers());
    TopicMetadata metadata = describeTopic(positions, needsAllPartitions);
    MetadataCache.PROCESS.addEntry(location, metadata, MonotonicTime.INSTANCE.milliseconds());
    return metadata;
  }

  /** Halts the job if the topic is compacted, because a replay could then differ. */
  void checkCleanupPolicy() throws IOException {
    String policy = fetchConfig(TopicConfig.CLEANUP_POLICY_CONFIG);
    if (policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
      throw new JobHaltedException(
          ("Kafka topic %s is compacted (cleanup.policy=%s), so a replay could miss records;"
                  + " use a topic with cleanup.policy=delete, or read this one as a table")
              .formatted(topicName, policy));
    }
  }

  /** Returns the topic's configuration {@code name}, which is empty if the broker has none. */
  String fetchConfig(String name) throws IOException {
    DescribeConfigsResource resource =
        new DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(topicName)
            .setConfigurationKeys(List.of(name));
    DescribeConfigsResponse response =
        client.executeOnAnyBroker(
            new DescribeConfigsRequest.Builder(
                new DescribeConfigsRequestData().setResources(List.of(resource))),
            DescribeConfigsResponse.class,
            REQUEST_TIMEOUT);
    DescribeConfigsResult result = response.data().results().getFirst();
    checkErrorCode(result.errorCode());
    for (DescribeConfigsResourceResult config : result.configs()) {
      if (config.name().equals(name) && config.value() != null) return config.value();
    }
    return "";
  }

  /**
   * Returns an offset of each of {@code partitions}.
   *
   * @param timestamp {@link ListOffsetsRequest#EARLIEST_TIMESTAMP} for the first offset, {@link
   *     ListOffsetsRequest#LATEST_TIMESTAMP} for the last stable offset, or a time for the first
   *     stable record that is not before it, whose offset is -1 if there is none
   */
  Map<Integer, Long> listOffsets(
      TopicMetadata metadata, Collection<Integer> partitions, long timestamp) throws IOException {
    return listOffsets(metadata, partitions, timestamp, IsolationLevel.READ_COMMITTED);
  }

  private Map<Integer, Long> listOffsets(
      TopicMetadata metadata,
      Collection<Integer> partitions,
      long timestamp,
      IsolationLevel isolationLevel)
      throws IOException {
    Map<Node, List<ListOffsetsPartition>> queriesByBroker = new HashMap<>();
    for (int partition : partitions) {
      Leader leader = getLeader(metadata, partition);
      queriesByBroker
          .computeIfAbsent(leader.broker(), _ -> new ArrayList<>())
          .add(
              new ListOffsetsPartition()
                  .setPartitionIndex(partition)
                  .setCurrentLeaderEpoch(leader.epoch())
                  .setTimestamp(timestamp));
    }
    Map<Integer, Long> offsetsByPartition = new HashMap<>();
    for (Map.Entry<Node, List<ListOffsetsPartition>> entry : queriesByBroker.entrySet()) {
      ListOffsetsTopic query =
          new ListOffsetsTopic().setName(topicName).setPartitions(entry.getValue());
      ListOffsetsResponse response =
          client.executeRequest(
              entry.getKey(),
              ListOffsetsRequest.Builder.forConsumer(false, isolationLevel)
                  .setTargetTimes(List.of(query)),
              ListOffsetsResponse.class,
              timestamp < 0 ? REQUEST_TIMEOUT : TIME_SEARCH_TIMEOUT);
      for (ListOffsetsPartitionResponse result : response.topics().getFirst().partitions()) {
        checkErrorCode(result.errorCode());
        offsetsByPartition.put(result.partitionIndex(), result.offset());
      }
    }
    return offsetsByPartition;
  }

  /** Returns the end of each of {@code partitions}, including records of open transactions. */
  Map<Integer, Long> listHighWatermarks(TopicMetadata metadata, Collection<Integer> partitions)
      throws IOException {
    return listOffsets(
        metadata, partitions, ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED);
  }

  /** Checks that the link to each leader carries each task's fetch of its {@code partitions}. */
  void checkLeaderLinks(
      TopicMetadata metadata, Collection<Integer> partitions, IntUnaryOperator taskByPartition)
      throws IOException {
    record Fetch(int taskIndex, Node broker) {}
    Map<Fetch, Integer> bytesByFetch = new HashMap<>();
    Map<Node, Integer> paddingBytesByBroker = new HashMap<>();
    for (int partition : partitions) {
      Fetch fetch =
          new Fetch(taskByPartition.applyAsInt(partition), getLeader(metadata, partition).broker());
      int fetchBytes = bytesByFetch.merge(fetch, FETCH_PARTITION_BYTES, Integer::sum);
      paddingBytesByBroker.merge(
          fetch.broker(), Math.min(fetchBytes, ProbeSize.FULL_PACKET_BYTES), Math::max);
    }
    BrokerLinkProbe.checkLinks(client, topicName, paddingBytesByBroker, REQUEST_TIMEOUT);
  }

  /**
   * Returns why the leader refused the offset of {@code position} as out of range.
   *
   * @throws IOException if the log has that offset, as while a new leader loads the index of its
   *     tiered storage
   */
  JobHaltedException diagnoseOutOfRange(KafkaPosition position) throws IOException {
    int partition = position.partition();
    TopicMetadata metadata = describeConfirmedTopic(List.of(position));
    long firstOffset =
        listOffsets(metadata, List.of(partition), ListOffsetsRequest.EARLIEST_TIMESTAMP)
            .getOrDefault(partition, 0L);
    if (position.offset() < firstOffset) {
      return InputFailures.createDeleted(topicName, partition, position.offset(), firstOffset);
    }
    if (position.offset()
        <= listOffsets(metadata, List.of(partition), ListOffsetsRequest.LATEST_TIMESTAMP)
            .getOrDefault(partition, 0L)) {
      throw new IOException(
          "the leader has offset=%d, but cannot serve it yet".formatted(position.offset()));
    }
    return InputFailures.createTruncated(topicName, partition, position.offset());
  }

  /**
   * Returns the batches from {@code position} on, as the leader stores them. It waits while a quota
   * throttles the client, because a caller that fetched anything else first would use it up again.
   * From then on it returns a single batch, which leaves the quota to the caller's own fetches.
   */
  FetchResponseData.PartitionData fetchBatches(
      TopicMetadata metadata, KafkaPosition position, int maxBytes) throws IOException {
    FetchResponseData.PartitionData result =
        fetchResult(metadata, position, maxBytes, IsolationLevel.READ_COMMITTED);
    if (result.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) throw diagnoseOutOfRange(position);
    checkErrorCode(result.errorCode());
    return result;
  }

  /** Returns batches from {@code position} on, including those of open transactions. */
  Iterable<? extends RecordBatch> fetchUncommittedBatches(
      TopicMetadata metadata, KafkaPosition position, int maxBytes) throws IOException {
    FetchResponseData.PartitionData result =
        fetchResult(metadata, position, maxBytes, IsolationLevel.READ_UNCOMMITTED);
    checkErrorCode(result.errorCode());
    return FetchResponse.recordsOrFail(result).batches();
  }

  /** Returns the batch with the offset before {@code offset}, unless Kafka has cleaned it up. */
  BatchId identifyPrecedingBatch(TopicMetadata metadata, int partition, long offset)
      throws IOException {
    return fetchPrecedingBatch(metadata, partition, offset).id();
  }

  /** Is like {@link #identifyPrecedingBatch}, and also names the batch's producer. */
  PrecedingBatch fetchPrecedingBatch(TopicMetadata metadata, int partition, long offset)
      throws IOException {
    if (offset == 0) return PrecedingBatch.UNKNOWN;
    KafkaPosition position =
        KafkaPosition.createUnbounded(
            metadata.identity(), partition, offset - 1, KafkaPosition.NO_EPOCH);
    FetchResponseData.PartitionData result =
        fetchResult(metadata, position, 1, IsolationLevel.READ_COMMITTED);
    if (result.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
      long firstOffset =
          listOffsets(metadata, List.of(partition), ListOffsetsRequest.EARLIEST_TIMESTAMP)
              .getOrDefault(partition, 0L);
      if (firstOffset >= offset) return PrecedingBatch.UNKNOWN;
      throw diagnoseOutOfRange(position.withOffset(offset, BatchId.UNKNOWN));
    }
    checkErrorCode(result.errorCode());
    RecordBatch batch =
        findFirstBatch(result)
            .orElseThrow(
                () ->
                    new IOException(
                        "partition="
                            + partition
                            + ": "
                            + InputFailures.describeMissingBatch(offset - 1)));
    return batch.baseOffset() < offset
        ? new PrecedingBatch(
            BatchId.identifyBatch(batch, AbortedTransactions.listTransactions(result), null),
            batch.producerId())
        : PrecedingBatch.UNKNOWN;
  }

  static Optional<RecordBatch> findFirstBatch(FetchResponseData.PartitionData result) {
    Iterator<? extends RecordBatch> batches =
        FetchResponse.recordsOrFail(result).batches().iterator();
    return batches.hasNext() ? Optional.of(batches.next()) : Optional.empty();
  }

  private FetchResponseData.PartitionData fetchResult(
      TopicMetadata metadata, KafkaPosition position, int maxBytes, IsolationLevel isolationLevel)
      throws IOException {
    Leader leader = getLeader(metadata, position.partition());
    FetchResponse response;
    do {
      response = executeFetch(leader, position, maxBytes, isolationLevel);
    } while (response.data().responses().isEmpty() && response.throttleTimeMs() > 0);
    if (response.data().responses().isEmpty()) {
      throw new IOException("the leader's response lacks the partition");
    }
    return response.data().responses().getFirst().partitions().getFirst();
  }

  private FetchResponse executeFetch(
      Leader leader, KafkaPosition position, int maxBytes, IsolationLevel isolationLevel)
      throws IOException {
    FetchRequest.PartitionData query =
        new FetchRequest.PartitionData(
            Uuid.ZERO_UUID,
            position.offset(),
            FetchRequest.INVALID_LOG_START_OFFSET,
            wasThrottled ? 1 : maxBytes,
            Optional.of(leader.epoch()));
    FetchRequest.Builder request =
        FetchRequest.Builder.forConsumer(
                LAST_FETCH_VERSION_WITH_NAMES,
                /* maxWait= */ (int) REQUEST_TIMEOUT.toMillis() / 2,
                /* minBytes= */ 0,
                Map.of(new TopicPartition(topicName, position.partition()), query))
            .isolationLevel(isolationLevel);
    FetchResponse response =
        client.executeRequest(leader.broker(), request, FetchResponse.class, REQUEST_TIMEOUT);
    checkErrorCode(response.error().code());
    wasThrottled |= response.throttleTimeMs() > 0;
    return response;
  }

  Leader getLeader(TopicMetadata metadata, int partition) throws IOException {
    Leader leader = metadata.leadersByPartition().get(partition);
    if (leader == null) {
      throw new IOException(
          "Kafka topic %s partition=%d has no leader".formatted(topicName, partition));
    }
    return leader;
  }

  /** Waits for a short time, unless the client's requests are aborted. */
  void waitBeforeRetry() throws IOException {
    client.waitForMillis(RETRY_DELAY_MILLIS);
  }

  /** Returns null if the topic does not exist. */
  private @Nullable TopicMetadata parseMetadata(
      MetadataResponse response, List<KafkaPosition> positions, @Nullable String unconfirmedCause)
      throws IOException {
    if (response.brokers().isEmpty()) { // A broker that is starting knows no topics either.
      throw new IOException("Kafka at %s has no live broker in its metadata".formatted(location));
    }
    String clusterId = BrokerClient.getClusterId(response);
    for (KafkaPosition position : positions) {
      TopicIdentity saved = position.topic();
      if (!saved.topicName().equals(topicName)) {
        throw new JobHaltedException(
            ("The job has read topic %s of Kafka cluster %s, but %s is topic %s of cluster %s;"
                    + " resume the job with its original --input")
                .formatted(saved.topicName(), saved.clusterId(), location, topicName, clusterId));
      }
    }
    MetadataResponseTopic topic = response.data().topics().find(topicName);
    if (topic == null || topic.errorCode() == Errors.UNKNOWN_TOPIC_OR_PARTITION.code()) {
      return null;
    }
    checkErrorCode(topic.errorCode());
    Map<Integer, Leader> leadersByPartition = new HashMap<>();
    Map<Integer, Node> brokersById = response.brokersById();
    for (MetadataResponsePartition partition : topic.partitions()) {
      Node broker = brokersById.get(partition.leaderId());
      if (broker != null) {
        int epoch =
            response.hasReliableLeaderEpochs() ? partition.leaderEpoch() : KafkaPosition.NO_EPOCH;
        List<Node> inSyncReplicas =
            partition.isrNodes().stream().map(brokersById::get).filter(Objects::nonNull).toList();
        leadersByPartition.put(
            partition.partitionIndex(),
            new Leader(broker, epoch, inSyncReplicas, partition.replicaNodes().size()));
      }
    }
    return new TopicMetadata(
        new TopicIdentity(clusterId, topicName, topic.topicId()),
        topic.partitions().size(),
        List.copyOf(response.brokers()),
        leadersByPartition,
        unconfirmedCause);
  }

  private String describeMissingTopic(List<KafkaPosition> positions) {
    return positions.isEmpty()
        ? "Kafka topic %s does not exist at %s; create it, or correct --input"
            .formatted(topicName, location.getBootstrapServers())
        : "Kafka topic %s does not exist any more: it was deleted; start a new job"
            .formatted(topicName);
  }

  private @Nullable String findMismatch(TopicMetadata metadata, List<KafkaPosition> positions) {
    for (KafkaPosition position : positions) {
      if (!position.topic().topicId().equals(metadata.identity().topicId())) {
        return "Kafka topic %s was recreated: its id is %s, but the job has read %s; start a new job"
            .formatted(topicName, metadata.identity().topicId(), position.topic().topicId());
      }
      if (position.partition() >= metadata.partitionCount()) {
        return "Kafka topic %s has %d partitions, but the job has read partition=%d; start a new job"
            .formatted(topicName, metadata.partitionCount(), position.partition());
      }
    }
    return null;
  }

  /** Returns the end of {@code epoch}. Both of its fields are -1 if the leader does not know it. */
  EpochEnd fetchEpochEnd(TopicMetadata metadata, int partition, int epoch) throws IOException {
    Leader leader = getLeader(metadata, partition);
    return Objects.requireNonNull(
        fetchEpochEnds(leader.broker(), List.of(createEpochQuery(leader, partition, epoch)))
            .get(partition));
  }

  /**
   * Returns the end of each leader's log, including records above the high watermark. A server that
   * does not know the end of its own epoch gives the high watermark.
   */
  Map<Integer, Long> listLogEnds(TopicMetadata metadata, Collection<Integer> partitions)
      throws IOException {
    Map<Node, List<OffsetForLeaderPartition>> queriesByBroker = new HashMap<>();
    for (int partition : partitions) {
      Leader leader = getLeader(metadata, partition);
      if (leader.epoch() == KafkaPosition.NO_EPOCH) continue;
      queriesByBroker
          .computeIfAbsent(leader.broker(), _ -> new ArrayList<>())
          .add(createEpochQuery(leader, partition, leader.epoch()));
    }
    Map<Integer, Long> offsets = new HashMap<>();
    for (Map.Entry<Node, List<OffsetForLeaderPartition>> entry : queriesByBroker.entrySet()) {
      fetchEpochEnds(entry.getKey(), entry.getValue())
          .forEach(
              (partition, end) -> {
                if (end.offset() >= 0) offsets.put(partition, end.offset());
              });
    }
    offsets.putAll(
        listHighWatermarks(
            metadata,
            partitions.stream().filter(partition -> !offsets.containsKey(partition)).toList()));
    return offsets;
  }

  private static OffsetForLeaderPartition createEpochQuery(
      Leader leader, int partition, int epoch) {
    return new OffsetForLeaderPartition()
        .setPartition(partition)
        .setCurrentLeaderEpoch(leader.epoch())
        .setLeaderEpoch(epoch);
  }

  private Map<Integer, EpochEnd> fetchEpochEnds(Node broker, List<OffsetForLeaderPartition> queries)
      throws IOException {
    OffsetForLeaderTopicCollection topics = new OffsetForLeaderTopicCollection();
    topics.add(new OffsetForLeaderTopic().setTopic(topicName).setPartitions(queries));
    OffsetsForLeaderEpochResponse response =
        client.executeRequest(
            broker,
            OffsetsForLeaderEpochRequest.Builder.forConsumer(topics),
            OffsetsForLeaderEpochResponse.class,
            REQUEST_TIMEOUT);
    Map<Integer, EpochEnd> endsByPartition = new HashMap<>();
    for (EpochEndOffset result : response.data().topics().iterator().next().partitions()) {
      checkErrorCode(result.errorCode());
      endsByPartition.put(
          result.partition(), new EpochEnd(result.leaderEpoch(), result.endOffset()));
    }
    return endsByPartition;
  }

  private void checkErrorCode(short errorCode) throws IOException {
    Errors error = Errors.forCode(errorCode);
    if (error == Errors.TOPIC_AUTHORIZATION_FAILED) {
      throw InputFailures.createUnauthorized(topicName);
    }
    if (error != Errors.NONE) {
      throw new IOException("Kafka at %s answered %s".formatted(location, error));
    }
  }
}
