package dev.weir.connectors.kafka.source;

import static dev.weir.connectors.kafka.source.KafkaPosition.NO_END;
import static dev.weir.connectors.kafka.source.KafkaPosition.NO_EPOCH;

import dev.weir.api.JobArguments;
import dev.weir.api.JobHaltedException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.OffsetListener;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.connectors.kafka.BrokerClient;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.kafka.MonotonicTime;
import dev.weir.connectors.kafka.ReusableClient;
import dev.weir.connectors.kafka.ServerApis;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/**
 * The committed records of one Kafka topic. It never creates the topic and never resets an offset:
 * if a replay could differ from the first read, it halts the job.
 */
public final class KafkaSource<T> implements Source<T> {
  private static final String DIRECT_READER = "direct";

  /**
   * Reads through the stock {@code KafkaConsumer}, which also supports brokers before Kafka 3.1 and
   * record formats before 0.11. It is off by default because it takes several times the CPU; turn
   * it on for one of those needs. See journal/kafka-reader.md.
   */
  private static final String CONSUMER_READER = "consumer";

  /** How long the first start waits for every partition to have a leader. */
  private static final long LEADER_TIMEOUT_MILLIS = 8_000;

  private final KafkaLocation location;
  private final KafkaClientConfig config;
  private final ReusableClient discoveryClient;
  private final boolean isTable;
  private final boolean isBounded;
  private final boolean readsAddedPartitions;
  private final StartPosition start;
  private final RecordDecoding<T> decoding;
  private final Optional<OffsetListener> groupCommitter;
  private final String readerName;

  public KafkaSource(
      InputOptions options,
      KafkaClientConfig config,
      InputFormat<T> format,
      JobArguments arguments) {
    this(options, config, format, arguments, /* isTable= */ false);
  }

  /** {@link KafkaTableSource} decides about the end and the compaction of a table's topic. */
  KafkaSource(
      InputOptions options,
      KafkaClientConfig config,
      InputFormat<T> format,
      JobArguments arguments,
      boolean isTable) {
    location = options.getLocation();
    this.config = config;
    discoveryClient = new ReusableClient(location, config);
    this.isTable = isTable;
    isBounded = !isTable && arguments.getBoolean("bounded");
    readsAddedPartitions = !arguments.getBoolean("bounded");
    start =
        options
            .findOption("start", StartPosition::parsePosition)
            .orElse(new StartPosition.Earliest());
    decoding = new RecordDecoding<>(format, options, config, arguments, isTable);
    groupCommitter =
        options.findOption("group", name -> new GroupCommitter(location, config, name));
    readerName =
        arguments.getSetting(
            "kafka-reader",
            DIRECT_READER,
            text -> InputOptions.checkChoice(text, List.of(DIRECT_READER, CONSUMER_READER)));
  }

  @Override
  public String describeLocation() {
    return location.toString();
  }

  /** Returns the id of the topic that {@code position} belongs to. */
  public String getTopicId(PartitionPosition position) {
    return KafkaPosition.decodePosition(position).topic().topicId().toString();
  }

  @Override
  public boolean isBounded() {
    return isBounded;
  }

  /**
   * Saved offsets are checked by the readers and not here, because a running job may have read far
   * past them.
   */
  @Override
  public List<PartitionPosition> discoverPartitions(List<PartitionPosition> savedPositions)
      throws IOException {
    if (savedPositions.isEmpty()) {
      try (BrokerClient client = new BrokerClient(location, config)) {
        checkServer(ServerApis.fetchApis(client));
        return waitForStartPositions(new TopicInspector(client, location));
      }
    }
    List<KafkaPosition> decodedPositions = decodePositions(savedPositions);
    TopicMetadata metadata =
        discoveryClient.executeCall(
            client -> {
              TopicInspector inspector = new TopicInspector(client, location);
              TopicMetadata current =
                  inspector.refreshTopic(decodedPositions, readsAddedPartitions);
              if (!isTable) inspector.checkCleanupPolicy();
              return current;
            });
    List<PartitionPosition> positions = new ArrayList<>(savedPositions);
    while (readsAddedPartitions && positions.size() < metadata.partitionCount()) {
      // Offset 0 rather than the first offset, so that deleted records halt the job.
      positions.add(
          KafkaPosition.createUnbounded(metadata.identity(), positions.size(), 0, NO_EPOCH)
              .encodePosition(false));
    }
    return positions;
  }

  @Override
  public List<PartitionPosition> findStartPositions(List<PartitionPosition> savedPositions)
      throws IOException {
    try (BrokerClient client = new BrokerClient(location, config)) {
      TopicInspector inspector = new TopicInspector(client, location);
      Map<Integer, Long> firstOffsets =
          inspector.listOffsets(
              inspector.describeConfirmedTopic(decodePositions(savedPositions)),
              savedPositions.stream().map(PartitionPosition::partition).toList(),
              ListOffsetsRequest.EARLIEST_TIMESTAMP);
      List<PartitionPosition> positions = new ArrayList<>();
      for (PartitionPosition saved : savedPositions) {
        if (saved.startOffset() < getOffset(firstOffsets, saved.partition())) continue;
        KafkaPosition position =
            KafkaPosition.decodePosition(saved).withOffset(saved.startOffset(), BatchId.UNKNOWN);
        positions.add(position.encodePosition(false).markAsStart());
      }
      return positions;
    }
  }

  @Override
  public List<String> fingerprintPositions(List<PartitionPosition> savedPositions)
      throws IOException {
    List<KafkaPosition> positions = decodePositions(savedPositions);
    try (BrokerClient client = new BrokerClient(location, config)) {
      TopicInspector inspector = new TopicInspector(client, location);
      MirrorPositions log =
          new MirrorPositions(inspector, inspector.describeConfirmedTopic(positions));
      List<String> fingerprints = new ArrayList<>();
      for (KafkaPosition position : positions) fingerprints.add(log.computeFingerprint(position));
      return fingerprints;
    }
  }

  @Override
  public List<PartitionPosition> translatePositions(
      List<PartitionPosition> savedPositions, List<String> fingerprints) throws IOException {
    List<KafkaPosition> positions = decodePositions(savedPositions);
    try (BrokerClient client = new BrokerClient(location, config)) {
      TopicInspector inspector = new TopicInspector(client, location);
      TopicMetadata metadata = inspector.describeConfirmedTopic(List.of());
      if (metadata.identity().equals(positions.getFirst().topic())) return savedPositions;
      MirrorPositions mirror = new MirrorPositions(inspector, metadata);
      List<PartitionPosition> translated = new ArrayList<>();
      for (KafkaPosition position : positions)
        translated.add(mirror.translatePosition(position, fingerprints.get(position.partition())));
      return translated;
    }
  }

  @Override
  public Optional<Map<Integer, Long>> fetchEndOffsets(List<PartitionPosition> savedPositions)
      throws IOException {
    List<KafkaPosition> positions = decodePositions(savedPositions);
    try (BrokerClient client = new BrokerClient(location, config)) {
      TopicInspector inspector = new TopicInspector(client, location);
      Map<Integer, Long> endOffsets =
          new CommittedEndSearch(inspector, inspector.describeConfirmedTopic(positions))
              .findEndOffsets(positions.stream().map(KafkaPosition::partition).toList());
      for (KafkaPosition position : positions)
        endOffsets.merge(position.partition(), position.endOffset(), Math::min);
      return Optional.of(endOffsets);
    }
  }

  @Override
  public Optional<OffsetListener> findOffsetListener() {
    return groupCommitter;
  }

  /** Asks each partition's leader, and checks what else a reader of this process may wait for. */
  @Override
  public void checkReachable(List<PartitionPosition> savedPositions) throws IOException {
    checkReachable(savedPositions, _ -> 0);
  }

  @Override
  public void checkReachable(
      List<PartitionPosition> savedPositions, IntUnaryOperator taskByPartition) throws IOException {
    try (BrokerClient client = new BrokerClient(location, config)) {
      TopicInspector inspector = new TopicInspector(client, location);
      TopicMetadata metadata = inspector.describeConfirmedTopic(decodePositions(savedPositions));
      List<Integer> partitions = savedPositions.stream().map(PartitionPosition::partition).toList();
      inspector.listOffsets(metadata, partitions, ListOffsetsRequest.EARLIEST_TIMESTAMP);
      inspector.checkLeaderLinks(metadata, partitions, taskByPartition);
    }
    decoding.checkRegistryReachable();
    InputMemory.PROCESS.codecs.loadAwaitedCodecs(location.name());
  }

  @Override
  public SourceReader<T> openReader(List<PartitionPosition> positions, Runnable dataListener)
      throws IOException {
    return openReader(positions, InputMemory.PROCESS, GapPolicy.NO_GAPS, dataListener);
  }

  SourceReader<T> openReader(
      List<PartitionPosition> positions,
      InputMemory memory,
      GapPolicy gapPolicy,
      Runnable dataListener)
      throws IOException {
    List<KafkaPosition> startPositions = decodePositions(positions);
    RecordGroup<T> group = decoding.createGroup();
    Fetcher fetcher =
        readerName.equals(DIRECT_READER)
            ? new DirectFetcher(location, config, startPositions, memory, dataListener)
            : new ConsumerFetcher(
                location, config, startPositions, memory, group.readsMessages(), dataListener);
    fetcher.startThread(gapPolicy);
    return new KafkaReader<>(fetcher, new EndProbe(location, config, startPositions), group);
  }

  private List<KafkaPosition> decodePositions(List<PartitionPosition> positions) {
    List<KafkaPosition> decodedPositions =
        positions.stream().map(KafkaPosition::decodePosition).toList();
    if (decodedPositions.stream().anyMatch(position -> position.isBounded() != isBounded)) {
      throw new JobHaltedException(
          "The job was started with --bounded=%s, which cannot change; resume it with that value"
              .formatted(!isBounded));
    }
    return decodedPositions;
  }

  private void checkServer(ServerApis apis) {
    apis.checkVersions(
        Map.of(ApiKeys.DESCRIBE_CONFIGS, 0),
        "Weir needs it to rule out that the topic is compacted.");
    if (readerName.equals(DIRECT_READER)) {
      apis.checkVersions(
          Map.of(ApiKeys.FETCH, 13),
          "Use Apache Kafka 3.1 or later, or add --kafka-reader consumer.");
    }
  }

  private List<PartitionPosition> waitForStartPositions(TopicInspector inspector)
      throws IOException {
    TopicMetadata metadata = inspector.describeConfirmedTopic(List.of());
    long deadlineMillis = MonotonicTime.INSTANCE.milliseconds() + LEADER_TIMEOUT_MILLIS;
    for (; ; metadata = inspector.describeConfirmedTopic(List.of())) {
      try {
        if (!isTable) inspector.checkCleanupPolicy();
        return listStartPositions(inspector, metadata);
      } catch (IOException exception) {
        if (MonotonicTime.INSTANCE.milliseconds() >= deadlineMillis) {
          throw new IOException(
              "Cannot read the offsets of %s: %s".formatted(location, exception.getMessage()),
              exception);
        }
        inspector.waitBeforeRetry();
      }
    }
  }

  private List<PartitionPosition> listStartPositions(
      TopicInspector inspector, TopicMetadata metadata) throws IOException {
    List<Integer> partitions = IntStream.range(0, metadata.partitionCount()).boxed().toList();
    Map<Integer, Long> firstOffsets =
        start.resolveOffsets(new StartPosition.OffsetLookup(inspector, metadata, partitions));
    Map<Integer, Long> endOffsets =
        isBounded
            ? inspector.listOffsets(metadata, partitions, ListOffsetsRequest.LATEST_TIMESTAMP)
            : Map.of();
    List<PartitionPosition> positions = new ArrayList<>();
    for (int partition : partitions) {
      long offset = getOffset(firstOffsets, partition);
      long endOffset = isBounded ? getOffset(endOffsets, partition) : NO_END;
      KafkaPosition position =
          new KafkaPosition(
              metadata.identity(),
              partition,
              offset,
              start instanceof StartPosition.Earliest
                  ? BatchId.UNKNOWN
                  : inspector.identifyPrecedingBatch(metadata, partition, offset),
              endOffset,
              isBounded ? inspector.getLeader(metadata, partition).epoch() : NO_EPOCH,
              isBounded
                  ? inspector.identifyPrecedingBatch(metadata, partition, endOffset)
                  : BatchId.UNKNOWN);
      positions.add(position.encodePosition(false).markAsStart());
    }
    return positions;
  }

  static long getOffset(Map<Integer, Long> offsetsByPartition, int partition) throws IOException {
    long offset = offsetsByPartition.getOrDefault(partition, -1L);
    if (offset < 0) {
      throw new IOException("Kafka returned no offset for partition=" + partition);
    }
    return offset;
  }
}
