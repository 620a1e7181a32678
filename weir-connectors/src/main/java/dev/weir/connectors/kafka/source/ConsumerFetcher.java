package dev.weir.connectors.kafka.source;

import dev.weir.api.JobHaltedException;
import dev.weir.connectors.kafka.BrokerClient;
import dev.weir.connectors.kafka.ClientCredentials;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.kafka.LoginFailures;
import dev.weir.connectors.kafka.MonotonicTime;
import dev.weir.connectors.kafka.NativeCodecs;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.RecordDeserializationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches through the stock {@link KafkaConsumer}.
 *
 * <p>Invariant: the consumer follows a recreated topic without an error, so after each update of
 * its metadata, records are held back until the topic's identity was verified again.
 */
final class ConsumerFetcher extends Fetcher {
  private static final Logger LOG = LoggerFactory.getLogger(ConsumerFetcher.class);
  private static final byte[] NO_KEY = new byte[0];
  private static final Duration BACKLOG_POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration IDLE_POLL_TIMEOUT = Duration.ofSeconds(1);

  /** The consumer hides outages, so the leader of a partition this long idle is probed. */
  private static final long PROBE_INTERVAL_MILLIS = 2_000;

  /** Each return to a follower that is still silent costs a {@link StallDetector} timeout. */
  private static final long FOLLOWER_RETRY_MILLIS = 600_000;

  /** What the consumer keeps of a paused partition: a response, and a decompression stream. */
  private static final int PAUSED_PARTITION_BYTES = 2 << 20;

  /**
   * Drops keys that are not read. The consumer reports its metadata updates to a deserializer that
   * listens.
   */
  private final class ListeningDeserializer
      implements Deserializer<byte[]>, ClusterResourceListener {
    @Override
    public byte[] deserialize(String topicName, byte[] key) {
      if (!readsMessages) return NO_KEY;
      valueDeserializer.countKey(key);
      return key;
    }

    @Override
    public void onUpdate(ClusterResource cluster) {
      isVerified = false;
    }
  }

  private final KafkaLocation location;
  private final KafkaClientConfig config;
  private final BrokerClient client;
  private final TopicInspector inspector;
  private final DivergenceCheck divergenceCheck;
  private final Map<TopicPartition, PartitionQueue> queuesByPartition = new HashMap<>();
  private final Map<PartitionQueue, Long> activityMillisByQueue = new HashMap<>();
  private final Map<PartitionQueue, GapVerifier> verifiersByQueue = new HashMap<>();
  private final Set<TopicPartition> assignedPartitions = new HashSet<>();
  private final BoundedDeserializer valueDeserializer;
  private final int maxRecordBytes;
  private final NativeCodecs codecs;
  private final ConsumedBatches consumedBatches = new ConsumedBatches();

  /** Counts the connections of the current consumer. */
  private @Nullable Metric connectionMetric;

  private long earlierConnectionCount;
  private final boolean readsMessages;
  private final StallDetector stallDetector = new StallDetector();
  private ConsumerRecords<byte[], byte[]> heldRecords = ConsumerRecords.empty();
  private boolean isVerified;

  /** The result of the last {@link #verifyTopic}. */
  private @Nullable TopicMetadata verifiedMetadata;

  /** The queues for whose position no batch has arrived, although the log goes on. */
  private final Set<PartitionQueue> unreadableQueues = new HashSet<>();

  /** The addresses of the brokers in the latest metadata, or else the location's servers. */
  private List<String> liveServers;

  /** The addresses from which the consumer may have taken its metadata. */
  private final Set<String> consumerServers = new HashSet<>();

  private @Nullable ClientCredentials consumerCredentials;

  /** Whether the consumer has a rack, so that leaders may redirect it to followers. */
  private boolean usesFollowers;

  /** When followers may be used again, or null if none has failed. */
  private @Nullable Long followerRetryMillis;

  private volatile KafkaConsumer<byte[], byte[]> consumer;

  ConsumerFetcher(
      KafkaLocation location,
      KafkaClientConfig config,
      List<KafkaPosition> positions,
      InputMemory memory,
      boolean readsMessages,
      Runnable dataListener)
      throws IOException {
    super(positions, memory, PAUSED_PARTITION_BYTES, dataListener);
    this.readsMessages = readsMessages;
    maxRecordBytes = memory.maxBatchBytes;
    codecs = memory.codecs;
    valueDeserializer = new BoundedDeserializer(partitionFetchBytes, maxRecordBytes);
    this.location = location;
    this.config = config;
    liveServers = List.of(location.getBootstrapServers().split(",", -1));
    client = new BrokerClient(location, config);
    inspector = new TopicInspector(client, location);
    divergenceCheck = new DivergenceCheck(inspector);
    try {
      consumer = config.createClient(location, this::createConsumer);
    } catch (IOException | RuntimeException exception) {
      client.close();
      throw exception;
    }
    for (PartitionQueue queue : queues) {
      queuesByPartition.put(getTopicPartition(queue), queue);
      verifiersByQueue.put(
          queue,
          new GapVerifier(
              start -> inspector.fetchBatches(getVerifiedMetadata(), start, partitionFetchBytes)));
      recordActivity(queue);
    }
  }

  @Override
  void handleRewind(PartitionQueue queue) {
    unassignPartition(queue);
  }

  /** The consumer drops what it has buffered for a partition only when that is unassigned. */
  private void unassignPartition(PartitionQueue queue) {
    if (assignedPartitions.remove(getTopicPartition(queue))) consumer.assign(assignedPartitions);
  }

  /** Assigns the partitions whose queues accept chunks, each new one at its fetch position. */
  private void updateAssignment() {
    List<PartitionQueue> addedQueues = new ArrayList<>();
    for (PartitionQueue queue : queues) {
      if (queue.isDiscarding() || queue.getFetchPosition().isFinished()) {
        unassignPartition(queue);
      } else if (!assignedPartitions.contains(getTopicPartition(queue))) {
        addedQueues.add(queue);
      }
    }
    if (addedQueues.isEmpty()) return;
    addedQueues.forEach(queue -> assignedPartitions.add(getTopicPartition(queue)));
    consumer.assign(assignedPartitions);
    for (PartitionQueue queue : addedQueues) {
      ReadPosition position = queue.getFetchPosition();
      consumedBatches.resetPartition(position);
      Optional<Integer> leaderEpoch =
          Optional.of(position.getLeaderEpoch()).filter(epoch -> epoch != KafkaPosition.NO_EPOCH);
      consumer.seek(
          getTopicPartition(queue), new OffsetAndMetadata(position.getOffset(), leaderEpoch, ""));
    }
  }

  private TopicPartition getTopicPartition(PartitionQueue queue) {
    return new TopicPartition(location.name(), queue.getFetchPosition().getPartition());
  }

  @Override
  void fetchOnce() {
    try {
      if (!isVerified) {
        verifyTopic();
        isVerified = true;
      }
      queueHeldRecords();
      if (followerRetryMillis != null
          && MonotonicTime.INSTANCE.milliseconds() >= followerRetryMillis) {
        followerRetryMillis = null;
        replaceConsumer();
      }
      if (usesFollowers && followerRetryMillis != null) replaceConsumer();
      probeIdlePartitions();
      pollConsumer();
    } catch (IOException exception) {
      isVerified = false;
      for (PartitionQueue queue : queues) {
        if (isFetchable(queue)) {
          recordFailure(queue, exception.getMessage());
        }
      }
      waitBeforeRetry();
    }
  }

  @Override
  void wakeUp() {
    client.wakeUp();
    consumer.wakeup();
  }

  @Override
  void abortRequests() {
    client.abortRequests();
    consumer.wakeup();
  }

  @Override
  void closeClients(boolean isHealthy) {
    client.close();
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }

  private KafkaConsumer<byte[], byte[]> createConsumer(Map<String, Object> properties) {
    properties.put("bootstrap.servers", String.join(",", liveServers));
    properties.putIfAbsent("max.poll.records", 2_000);
    properties.putIfAbsent("max.partition.fetch.bytes", partitionFetchBytes);
    properties.putIfAbsent("fetch.max.bytes", stallDetector.computeFetchBytes());
    properties.putIfAbsent("fetch.min.bytes", 64 << 10);
    properties.putIfAbsent("fetch.max.wait.ms", 200);
    properties.putIfAbsent("request.timeout.ms", stallDetector.computeRequestTimeoutMillis());
    properties.putIfAbsent("receive.buffer.bytes", -1);
    // The library registers an MBean for each client id, and warns if an id is in use.
    properties.put("client.id", properties.get("client.id") + "-" + System.identityHashCode(this));
    // The other protocol only changes how a group is managed, and no group is used.
    properties.put("group.protocol", "classic");
    if (followerRetryMillis != null) properties.remove(ConsumerConfig.CLIENT_RACK_CONFIG);
    usesFollowers = properties.containsKey(ConsumerConfig.CLIENT_RACK_CONFIG);
    ClientCredentials credentials = new ClientCredentials(properties);
    KafkaConsumer<byte[], byte[]> created =
        new KafkaConsumer<>(properties, new ListeningDeserializer(), valueDeserializer);
    new DecompressionLimit(
            maxRecordBytes,
            codecs,
            consumedBatches,
            this::countConnections,
            (partition, result) ->
                Objects.requireNonNull(queuesByPartition.get(partition))
                    .recordUnstableRecords(result))
        .limitConsumer(created);
    consumerCredentials = credentials;
    earlierConnectionCount = countConnections();
    connectionMetric =
        created.metrics().values().stream()
            .filter(metric -> metric.metricName().name().equals("connection-creation-total"))
            .findFirst()
            .orElseThrow();
    consumerServers.clear();
    consumerServers.addAll(liveServers);
    return created;
  }

  /** Returns how often the consumers have connected to a broker, which may have restarted. */
  private long countConnections() {
    return earlierConnectionCount
        + (connectionMetric == null ? 0 : ((Number) connectionMetric.metricValue()).longValue());
  }

  private void pollConsumer() throws IOException {
    updateAssignment();
    if (assignedPartitions.isEmpty()) {
      client.pollNetwork(BACKLOG_POLL_TIMEOUT.toMillis());
      return;
    }
    List<TopicPartition> pausedPartitions = new ArrayList<>();
    List<TopicPartition> activePartitions = new ArrayList<>();
    boolean hasBacklog = false;
    for (TopicPartition partition : assignedPartitions) {
      PartitionQueue queue = Objects.requireNonNull(queuesByPartition.get(partition));
      boolean isActive = isFetchable(queue);
      (isActive ? activePartitions : pausedPartitions).add(partition);
      hasBacklog |= isActive && queue.hasBacklog();
    }
    // The poll's own timeout uses the wall clock, and stalls while that clock is set back.
    CompletableFuture<Boolean> timeout =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    var _ = timeout.thenRun(this::wakeUp);
    try {
      consumer.pause(pausedPartitions);
      consumer.resume(activePartitions);
      valueDeserializer.beginPoll();
      heldRecords = consumer.poll(hasBacklog ? BACKLOG_POLL_TIMEOUT : IDLE_POLL_TIMEOUT);
    } catch (WakeupException _) {
      // A queue has room again, the poll is overdue, or the fetcher is closing.
    } catch (KafkaException exception) {
      inspector.describeTopic(listUnfinishedPositions()); // A recreated topic is the real cause.
      JobHaltedException halt = translateFailure(exception);
      if (!usesFollowers) throw halt;
      // Only a leader's log may halt the job.
      avoidFollowers();
      replaceConsumer();
    } catch (IllegalStateException exception) { // The consumer's answer to an unusual error code.
      LOG.warn("Replacing the consumer of {}: {}", location, exception.getMessage());
      replaceConsumer();
      throw new IOException(exception.getMessage(), exception);
    } finally {
      timeout.cancel(false);
    }
  }

  private void queueHeldRecords() {
    boolean isChanged = false;
    boolean hasFailed = false;
    for (TopicPartition partition : List.copyOf(assignedPartitions)) {
      PartitionQueue queue = Objects.requireNonNull(queuesByPartition.get(partition));
      OffsetAndMetadata next = heldRecords.nextOffsets().get(partition);
      if (next != null) {
        isChanged = true;
        try {
          if (!queueRecords(queue, heldRecords.records(partition), next)) {
            unassignPartition(queue);
            queue.updateBacklog(true);
            continue;
          }
        } catch (IOException exception) {
          unassignPartition(queue);
          recordFailure(queue, exception.getMessage());
          hasFailed = true;
          isVerified = false; // The leader may have changed.
        }
      }
      if ((next != null || queue.hasBacklog()) && !queue.hasFailure()) {
        OptionalLong lag = consumer.currentLag(partition);
        isChanged |= queue.updateBacklog(lag.orElse(1) > 0);
        if (next != null && lag.isPresent()) queue.recordEndOffset(next.offset() + lag.getAsLong());
      }
    }
    heldRecords = ConsumerRecords.empty();
    if (isChanged) {
      notifyListener();
    }
    if (hasFailed) {
      waitBeforeRetry();
    }
  }

  /** Returns false if the records are discarded, because there is no memory for them. */
  private boolean queueRecords(
      PartitionQueue queue, List<ConsumerRecord<byte[], byte[]>> records, OffsetAndMetadata next)
      throws IOException {
    KafkaPosition position = queue.getFetchPosition().toPosition();
    // The consumer accepts a longer log of an earlier epoch.
    divergenceCheck.verifyPosition(getVerifiedMetadata(), position);
    divergenceCheck.verifyChecksums(
        getVerifiedMetadata(),
        queue.getFetchPosition(),
        consumedBatches.getConnectionCount(position.partition()));
    checkNoOverlap(position.partition());
    Objects.requireNonNull(verifiersByQueue.get(queue))
        .verifyRecords(queue.getFetchPosition(), records, next.offset());
    stallDetector.recordFetch(queue.getFetchPosition().getPartition());
    recordActivity(queue);
    unreadableQueues.remove(queue);
    queue.clearFailure();
    int leaderEpoch = next.leaderEpoch().orElse(KafkaPosition.NO_EPOCH);
    BatchId lastBatch =
        consumedBatches.findBatch(position.partition(), next.offset() - 1, leaderEpoch);
    ConsumerChunk chunk =
        new ConsumerChunk(records, next.offset(), lastBatch, consumedBatches, readsMessages);
    consumedBatches.forgetBatches(position.partition(), next.offset());
    if (!queue.reserveChunk(chunk.getSizeBytes())) return false;
    queue.addChunk(chunk, next.offset(), lastBatch);
    return true;
  }

  /** Only a leader's log may halt the job. */
  private void checkNoOverlap(int partition) throws IOException {
    Long offset = consumedBatches.findOverlap(partition).orElse(null);
    if (offset == null) return;
    if (!usesFollowers)
      throw InputFailures.createCorrupt(
          location.name(), partition, offset, "it overlaps the previous batch");
    avoidFollowers();
    throw new IOException("the follower's batch at offset=%d is damaged".formatted(offset));
  }

  private void probeIdlePartitions() throws IOException {
    long nowMillis = MonotonicTime.INSTANCE.milliseconds();
    List<PartitionQueue> idleQueues = new ArrayList<>();
    for (PartitionQueue queue : queues) {
      if (!isFetchable(queue)) {
        recordActivity(queue);
      } else if (nowMillis - Objects.requireNonNull(activityMillisByQueue.get(queue))
          >= PROBE_INTERVAL_MILLIS) {
        idleQueues.add(queue);
      }
    }
    if (idleQueues.isEmpty()) {
      return;
    }
    TopicMetadata metadata = verifyTopic();
    confirmation.recordLookup(metadata, nowMillis);
    List<Integer> partitions =
        idleQueues.stream().map(queue -> queue.getFetchPosition().getPartition()).toList();
    idleQueues.forEach(queue -> activityMillisByQueue.put(queue, nowMillis));
    Map<Integer, Long> endOffsets;
    try {
      endOffsets = inspector.listOffsets(metadata, partitions, ListOffsetsRequest.LATEST_TIMESTAMP);
    } catch (IOException exception) {
      idleQueues.forEach(queue -> recordFailure(queue, exception.getMessage()));
      idleQueues.forEach(this::recordActivity);
      return;
    }
    for (PartitionQueue queue : idleQueues) {
      if (endOffsets.getOrDefault(queue.getFetchPosition().getPartition(), 0L)
          <= queue.getFetchPosition().getOffset()) {
        recordActivity(queue);
        unreadableQueues.remove(queue);
        queue.recordEndOffset(queue.getFetchPosition().getOffset());
      }
      if (!unreadableQueues.contains(queue)) queue.clearFailure();
    }
    for (PartitionQueue queue : idleQueues) {
      KafkaPosition position = queue.getFetchPosition().toPosition();
      if (endOffsets.getOrDefault(position.partition(), 0L) > position.offset()
          && stallDetector.detectStall(position.partition(), nowMillis)) {
        try {
          inspector.checkLeaderLinks(metadata, partitions, _ -> 0);
          if (TopicInspector.findFirstBatch(inspector.fetchBatches(metadata, position, 1))
              .isEmpty()) {
            unreadableQueues.add(queue);
            recordFailure(queue, InputFailures.describeMissingBatch(position.offset()));
          }
        } catch (IOException exception) {
          unreadableQueues.add(queue); // The next small response must not clear the failure.
          throw exception;
        }
        LOG.warn(
            "Replacing the consumer of {}, which does not return the available records", location);
        avoidFollowers();
        replaceConsumer();
        return;
      }
    }
  }

  /**
   * Also replaces a consumer that knows a broker which has left the cluster. A fenced broker
   * answers its fetches and look-ups as if it still were the leader.
   */
  private TopicMetadata verifyTopic() throws IOException {
    List<KafkaPosition> positions = listUnfinishedPositions();
    TopicMetadata metadata = inspector.describeTopic(positions);
    divergenceCheck.verifyEndOffsets(metadata, positions);
    verifiedMetadata = metadata;
    liveServers = metadata.brokers().stream().map(BrokerClient::formatAddress).toList();
    consumerServers.addAll(liveServers);
    if (!liveServers.containsAll(consumerServers)) replaceConsumer();
    return metadata;
  }

  private TopicMetadata getVerifiedMetadata() {
    return Objects.requireNonNull(verifiedMetadata);
  }

  private void recordActivity(PartitionQueue queue) {
    activityMillisByQueue.put(queue, MonotonicTime.INSTANCE.milliseconds());
    stallDetector.resetPartition(queue.getFetchPosition().getPartition());
  }

  private void avoidFollowers() {
    if (usesFollowers)
      followerRetryMillis = MonotonicTime.INSTANCE.milliseconds() + FOLLOWER_RETRY_MILLIS;
  }

  private void replaceConsumer() throws IOException {
    KafkaConsumer<byte[], byte[]> stalledConsumer = consumer;
    consumer = config.createClient(location, this::createConsumer);
    stalledConsumer.close(CloseOptions.timeout(Duration.ZERO));
    assignedPartitions.clear();
    queues.forEach(this::recordActivity);
  }

  private boolean renewCredentials() throws IOException {
    if (!Objects.requireNonNull(consumerCredentials).isOutdated(location, config)) return false;
    replaceConsumer();
    return true;
  }

  private JobHaltedException translateFailure(KafkaException failure) throws IOException {
    if (failure instanceof OffsetOutOfRangeException outOfRange) {
      TopicPartition partition = outOfRange.partitions().iterator().next();
      KafkaPosition position =
          Objects.requireNonNull(queuesByPartition.get(partition)).getFetchPosition().toPosition();
      return failure instanceof LogTruncationException
          ? InputFailures.createTruncated(location.name(), position.partition(), position.offset())
          : inspector.diagnoseOutOfRange(position);
    }
    if (failure instanceof AuthenticationException cause) {
      Exception translated =
          LoginFailures.translateFailure(
              location.getBootstrapServers(), cause, this::renewCredentials);
      if (translated instanceof JobHaltedException halt) return halt;
      throw (IOException) translated;
    }
    if (failure instanceof RecordDeserializationException refused
        && refused.getCause() instanceof BoundedDeserializer.LimitExceededException) {
      return createOversized(refused.topicPartition().partition(), refused.offset());
    }
    if (failure.getCause() instanceof DecompressionLimit.OversizedRecordException refused) {
      return createOversized(refused.partition, refused.offset);
    }
    if (failure.getCause() instanceof DecompressionLimit.MissingCodecException missing) {
      queues.forEach(this::unassignPartition);
      throw new IOException(missing.getMessage(), missing);
    }
    if (failure instanceof RetriableException && !(failure instanceof CorruptRecordException)) {
      throw new IOException(failure.getMessage(), failure);
    }
    if (failure instanceof TopicAuthorizationException) {
      return InputFailures.createUnauthorized(location.name());
    }
    String cause =
        failure.getCause() == null ? failure.getMessage() : failure.getCause().getMessage();
    return new JobHaltedException(
        "Cannot read %s: %s; repair the topic and resume the job".formatted(location, cause),
        failure);
  }

  private JobHaltedException createOversized(int partition, long offset) {
    return InputFailures.createOversized(
        location.name(),
        "partition=%d: the record at offset=%d".formatted(partition, offset),
        maxRecordBytes);
  }

  private void waitBeforeRetry() {
    try {
      inspector.waitBeforeRetry();
    } catch (IOException _) {
      // The fetcher is closing, or the next request reports the failure.
    }
  }

  private static boolean isFetchable(PartitionQueue queue) {
    return !queue.isFull() && !queue.getFetchPosition().isFinished();
  }
}
