package dev.weir.connectors.kafka.sink;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobArguments;
import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.ShardWriter;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.connectors.ProbeSize;
import dev.weir.connectors.kafka.BrokerClient;
import dev.weir.connectors.kafka.BrokerLinkProbe;
import dev.weir.connectors.kafka.ClusterSearch;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.NativeCodecs;
import dev.weir.connectors.kafka.sink.chunk.EncoderWarmUp;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader;
import dev.weir.connectors.kafka.sink.client.NamedTopic;
import dev.weir.connectors.kafka.sink.client.OutputTopic;
import dev.weir.connectors.kafka.sink.client.OutputTopics;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import dev.weir.connectors.kafka.sink.client.ServerRequirements;
import dev.weir.connectors.kafka.sink.client.SinkSettings;
import dev.weir.connectors.kafka.sink.client.TopicSync;
import dev.weir.connectors.kafka.sink.commit.CommitEntry;
import dev.weir.connectors.kafka.sink.commit.CommitLog;
import dev.weir.connectors.kafka.sink.commit.RowLossDetector;
import dev.weir.connectors.kafka.sink.format.OutputOptions;
import dev.weir.connectors.kafka.sink.format.StreamBinding;
import dev.weir.connectors.kafka.sink.format.StreamOptions;
import dev.weir.connectors.kafka.sink.inspection.OutputInspector;
import dev.weir.connectors.kafka.sink.inspection.OutputState;
import dev.weir.connectors.kafka.sink.transaction.TransactionRecovery;
import dev.weir.connectors.kafka.sink.writer.BatchSender;
import dev.weir.connectors.kafka.sink.writer.BatchSizeLimit;
import dev.weir.connectors.kafka.sink.writer.ProducerTimeoutFactor;
import dev.weir.connectors.kafka.sink.writer.SharedTransactionWriter;
import dev.weir.connectors.kafka.sink.writer.TransactionHandle;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/**
 * Publishes each stream to its topic, by default {@code PREFIX.<stream>}, and commit records to
 * {@code PREFIX.commits}, in one transaction for each checkpoint. A shard is a partition.
 * Thread-safe.
 */
public final class KafkaSink implements Sink {
  private static final AtomicBoolean IS_WARMED_UP = new AtomicBoolean();

  private final SinkSettings settings;
  private final OutputOptions options;
  private final ClusterSearch clusterSearch;
  private final BatchSizeLimit sizeLimit;
  private final ProducerTimeoutFactor timeoutFactor;
  private final TransactionTimeoutGuard timeoutGuard;
  private final RequestedCommit requestedCommit;

  /** By stream, without those that have the defaults; null before {@link #withBindings}. */
  private final @Nullable Map<String, StreamBinding> bindings;

  /** Reads the sink's flags from {@code arguments}. It opens no connection. */
  public KafkaSink(OutputOptions options, KafkaClientConfig config, JobArguments arguments) {
    this.options = options;
    settings =
        SinkSettings.parseSettings(options.getLocation(), config, arguments)
            .withNamedTopics(options.listNamedTopics());
    clusterSearch =
        new ClusterSearch(
            settings.location(), config, settings.location().name() + "." + OutputTopics.COMMITS);
    sizeLimit = new BatchSizeLimit();
    timeoutFactor = new ProducerTimeoutFactor();
    timeoutGuard = new TransactionTimeoutGuard();
    requestedCommit = new RequestedCommit();
    bindings = null;
  }

  private KafkaSink(KafkaSink sink, Map<String, StreamBinding> bindings) {
    this.bindings = bindings;
    Map<String, NamedTopic> topicsByStream = new HashMap<>();
    bindings.forEach(
        (stream, binding) ->
            binding.findTopic().ifPresent(topic -> topicsByStream.put(stream, topic)));
    settings = sink.settings.withNamedTopics(topicsByStream);
    options = sink.options;
    clusterSearch = sink.clusterSearch;
    sizeLimit = sink.sizeLimit;
    timeoutFactor = sink.timeoutFactor;
    timeoutGuard = sink.timeoutGuard;
    requestedCommit = sink.requestedCommit;
  }

  @Override
  public Map<String, String> bindStreams(
      List<OutputSchema<?>> streams, Map<String, String> savedBindings, boolean isTrial)
      throws IOException {
    return new StreamBinder(options, settings).bindStreams(streams, savedBindings, isTrial);
  }

  @Override
  public Sink withBindings(List<OutputSchema<?>> streams, Map<String, String> texts) {
    Map<String, StreamBinding> parsed = new HashMap<>();
    for (OutputSchema<?> stream : streams) {
      String text = texts.get(stream.name());
      if (text != null) parsed.put(stream.name(), StreamBinding.parseBinding(text));
    }
    return new KafkaSink(this, parsed);
  }

  @Override
  public <T> Optional<ToIntFunction<T>> createPartitioner(OutputSchema<T> stream, int shardCount) {
    return getBinding(stream).options().createPartitioner(stream, shardCount);
  }

  private StreamBinding getBinding(OutputSchema<?> stream) {
    if (bindings != null) return bindings.getOrDefault(stream.name(), StreamBinding.DEFAULT);
    if (options.getStreamOptions(stream.name()).equals(StreamOptions.DEFAULT))
      return StreamBinding.DEFAULT;
    throw new JobHaltedException(
        "The stream %s has options in %s, so a sink that wraps that output must forward bindStreams, withBindings and createPartitioner"
            .formatted(stream.name(), describeLocation()));
  }

  @Override
  public boolean supportsNullsAndDeletes() {
    return true;
  }

  @Override
  public String describeLocation() {
    return settings.location().toString();
  }

  @Override
  public Map<String, Integer> prepareStreams(List<OutputSchema<?>> streams, int parallelism)
      throws IOException {
    try (RetryingClient client = createClient()) {
      OutputTopics outputTopics = new OutputTopics(settings, client);
      MetadataResponse cluster = client.fetchMetadata(List.of());
      ServerRequirements.checkServer(settings, client, cluster);
      int brokerCount = cluster.brokers().size();
      outputTopics.createMissingTopics(
          streams,
          settings.choosePartitionCount(parallelism, brokerCount),
          settings.syncMode() != SinkSettings.SyncMode.OFF);
      Map<String, OutputTopic> topics =
          outputTopics.describeTopics(streams, ConfigurationException::new);
      topics.remove(OutputTopics.COMMITS);
      checkNoRowsWithoutCommit(
          new CommitLog(client, settings.getCommitsTopicName()), topics.values());
      var _ = new TopicSync(settings, client, streams).enableSync(ConfigurationException::new);
      for (var topic : topics.entrySet()) {
        if (options.getStreamOptions(topic.getKey()).topic() != null)
          new TopicOwner(settings, client, topic.getValue().name()).markTopic();
      }
      Map<String, Integer> shardCounts = new LinkedHashMap<>();
      topics.forEach((stream, topic) -> shardCounts.put(stream, topic.partitionCount()));
      return shardCounts;
    }
  }

  @Override
  public String readOutputIdentity() throws IOException {
    try (RetryingClient client = createClient()) {
      return BrokerClient.getClusterId(client.fetchMetadata(List.of()))
          + " "
          + settings.getCommitsTopicName();
    }
  }

  @Override
  public Optional<CommitRecord> readLastCommit() throws IOException {
    try (RetryingClient client = createClient()) {
      if (!new OutputTopics(settings, client)
          .findMissingTopics(List.of(OutputTopics.COMMITS))
          .isEmpty()) {
        return Optional.empty();
      }
      CommitLog commitLog = new CommitLog(client, settings.getCommitsTopicName());
      return commitLog
          .findLastCommit(commitLog.readEndOffset(IsolationLevel.READ_COMMITTED))
          .map(CommitEntry::commit);
    }
  }

  @Override
  public Optional<CommitRecord> readFinalCommit(String jobId, List<OutputSchema<?>> streams)
      throws IOException {
    // Another job's writer must not be fenced.
    Optional<CommitRecord> lastCommit = readLastCommit();
    if (lastCommit.filter(commit -> commit.jobId().equals(jobId)).isEmpty()) return lastCommit;
    try (RetryingClient client = createClient()) {
      Map<String, OutputTopic> topics =
          new OutputTopics(settings, client).describeTopics(streams, JobHaltedException::new);
      var _ =
          new TransactionRecovery(client, settings, OutputTopic.listPartitions(topics.values()))
              .settleTransactions();
      List<TopicPartition> rowPartitions = OutputTopics.listRowPartitions(topics);
      SinkSettings current = new TopicSync(settings, client, streams).readSyncMode();
      OutputState state =
          new OutputInspector(
                  client,
                  new CommitLog(client, settings.getCommitsTopicName()),
                  rowPartitions,
                  settings.collectStartOffsets())
              .readState(
                  jobId, current, new RowLossDetector(client, rowPartitions, current.isSynced()));
      state.checkComplete();
      return state.lastCommit().map(CommitEntry::commit);
    }
  }

  @Override
  public boolean isOrderedPerShard() {
    return true;
  }

  @Override
  public void checkReachable(List<OutputSchema<?>> streams) throws IOException {
    checkReachable(streams, ProbeSize.FULL_PACKET_BYTES);
  }

  /** Asks each partition's leader and the transaction coordinator, and loads the codecs. */
  @Override
  public void checkReachable(List<OutputSchema<?>> streams, int byteCount) throws IOException {
    try (RetryingClient client = createUnconnectedClient()) {
      Map<String, OutputTopic> topics =
          new OutputTopics(settings, client).describeTopics(streams, JobHaltedException::new);
      List<TopicPartition> partitions = OutputTopic.listPartitions(topics.values());
      new CommittedRecordReader(client).readLogEnds(partitions);
      checkBrokerLinks(client, partitions, byteCount);
      NativeCodecs.PROCESS.loadCodec(
          settings.chooseCompression(client.getBrokerCount(), topics.values()).type().id);
      for (OutputTopic topic : topics.values()) {
        NativeCodecs.PROCESS.loadAwaitedCodecs(topic.name());
      }
    }
  }

  /** Sends no large request twice, because a broker keeps the connection of each that stalls. */
  private void checkBrokerLinks(
      RetryingClient client, List<TopicPartition> partitions, int byteCount) throws IOException {
    Set<Node> brokers =
        client.executeWithRetries(
            "find the leaders and the transaction coordinator",
            () -> {
              Set<Node> nodes = new HashSet<>(client.groupByLeader(partitions).keySet());
              Node coordinator = client.findCoordinator(settings.getTransactionalId());
              if (nodes.stream().noneMatch(node -> node.id() == coordinator.id()))
                nodes.add(coordinator);
              return nodes;
            });
    BrokerLinkProbe.checkLinks(
        client.getBrokerClient(),
        settings.getCommitsTopicName(),
        brokers.stream().collect(Collectors.toMap(node -> node, _ -> byteCount)),
        RetryingClient.REQUEST_TIMEOUT);
  }

  @Override
  public <T> ChunkEncoder<T> createEncoder(OutputSchema<T> stream, long checkpoint) {
    return getBinding(stream).createRecordFormat().createEncoder(stream, checkpoint);
  }

  @Override
  public boolean acceptsAllValues() {
    return bindings == null
        || bindings.values().stream().allMatch(binding -> binding.schema() == null);
  }

  @Override
  public SinkSession openSession(SessionContext context) throws IOException {
    clusterSearch.pinCluster();
    return KafkaSinkSession.openSession(
        settings, sizeLimit, timeoutFactor, timeoutGuard, requestedCommit, context);
  }

  @Override
  public boolean hasSharedTransactions() {
    return settings.writerType() == SinkSettings.WriterType.DIRECT;
  }

  /**
   * A process's first request takes about a second of CPU, mostly to load classes. Every call
   * discovers the brokers, because the bootstrap servers may be down at the first write. It asks
   * one random broker, because all workers call this at once.
   */
  @Override
  public void warmUpWriter() throws IOException {
    try (RetryingClient client = createUnconnectedClient()) {
      List<Node> brokers = new ArrayList<>(settings.location().cluster().listBrokers());
      Collections.shuffle(brokers);
      client.getBrokerClient().setKnownBrokers(brokers);
      MetadataResponse metadata =
          client
              .getBrokerClient()
              .executeOnAnyBroker(
                  new MetadataRequest.Builder(List.of(settings.getCommitsTopicName()), false),
                  MetadataResponse.class,
                  RetryingClient.REQUEST_TIMEOUT);
      if (!IS_WARMED_UP.getAndSet(true))
        EncoderWarmUp.encodeSampleRows(
            settings.chooseCompression(metadata.brokers().size(), List.of()));
    }
  }

  @Override
  public ShardWriter openWriter(byte[] sharedHandle) throws IOException {
    clusterSearch.pinCluster();
    return new SharedTransactionWriter(
        new BatchSender(settings, sizeLimit), TransactionHandle.decodeHandle(sharedHandle));
  }

  /**
   * Refuses foreign rows at submission. It fences nobody, so it decides only if the commit log is
   * still empty after rows were seen; a session checks the other cases.
   */
  private void checkNoRowsWithoutCommit(CommitLog commitLog, Collection<OutputTopic> topics)
      throws IOException {
    if (commitLog.readEndOffset(IsolationLevel.READ_UNCOMMITTED) > 0) return;
    Optional<TopicPartition> partitionWithRows =
        commitLog.findPartitionWithRows(
            settings.selectPrefixPartitions(OutputTopic.listPartitions(topics)));
    if (partitionWithRows.isPresent()
        && commitLog.readEndOffset(IsolationLevel.READ_UNCOMMITTED) == 0) {
      throw new ConfigurationException(
          commitLog.describeRowsWithoutCommit(partitionWithRows.get()));
    }
  }

  private RetryingClient createClient() throws IOException {
    clusterSearch.pinCluster();
    return RetryingClient.createReusing(settings.location(), settings.clientConfig());
  }

  private RetryingClient createUnconnectedClient() throws IOException {
    clusterSearch.pinCluster();
    return new RetryingClient(settings.location(), settings.clientConfig());
  }
}
