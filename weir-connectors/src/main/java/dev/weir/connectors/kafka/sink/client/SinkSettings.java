package dev.weir.connectors.kafka.sink.client;

import dev.weir.api.Durations;
import dev.weir.api.JobArguments;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;

/** The location and flags of a Kafka output. */
public record SinkSettings(
    KafkaLocation location,
    KafkaClientConfig clientConfig,
    WriterType writerType,
    Optional<CompressionType> compressionType,
    Optional<Integer> partitionCount,
    Duration transactionTimeout,
    SyncMode syncMode,
    long acceptedLossCheckpoint,
    long acceptedRepeatCheckpoint,
    Map<String, NamedTopic> namedTopicsByStream) {
  private static final int MIN_DEFAULT_PARTITION_COUNT = 4;

  /** It divides the usual parallelisms, so that each worker writes only the rows of its tasks. */
  private static final int SMALL_CLUSTER_PARTITION_COUNT = 8;

  private static final int MAX_SMALL_CLUSTER_BROKER_COUNT = 4;
  private static final int PARTITIONS_PER_BROKER = 3;
  private static final int MAX_PARTITION_COUNT = 1024;
  private static final Duration MIN_TRANSACTION_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MAX_TRANSACTION_TIMEOUT = Duration.ofDays(1);

  /** The values of {@code --kafka-writer}. Both publish the same chunks. */
  public enum WriterType {
    DIRECT,

    /**
     * Sends rows with the stock producer, so its properties and metrics apply. It is off because it
     * needs several times the CPU and only the primary worker can publish. Turn it on if a proxy or
     * a Kafka-compatible service refuses transactions that span connections. See
     * journal/kafka-writer.md.
     */
    PRODUCER
  }

  /** The values of {@code --kafka-sync}; see {@link TopicSync}. */
  public enum SyncMode {
    /**
     * Like {@link #ON}, but relies on replication where the service does not permit the setting. It
     * is no default, because a power loss of all replicas can then lose or repeat rows without a
     * halt. Use it for a managed service. See journal/bug-unsynced-kafka-repeats-rows.md.
     */
    AUTO,
    /** Requires {@code flush.messages=1}. */
    ON,

    /**
     * Saves the brokers a sync for each batch and marker, but a power loss can then lose or repeat
     * rows without a halt. Use it only if the service is durable without {@code flush.messages} and
     * reports no replicas that show it. See journal/bug-K4-lost-marker-then-retention.md.
     */
    OFF
  }

  public static SinkSettings parseSettings(
      KafkaLocation location, KafkaClientConfig clientConfig, JobArguments arguments) {
    return new SinkSettings(
        location,
        clientConfig,
        arguments.getSetting("kafka-writer", "direct", SinkSettings::parseWriterType),
        arguments.getSetting("kafka-compression", "auto", SinkSettings::parseCompression),
        arguments.getSetting("output-partitions", "auto", SinkSettings::parsePartitionCount),
        // The default is the brokers' default maximum. A long timeout delays no reader, because the
        // next session aborts an abandoned transaction.
        arguments.getSetting(
            "kafka-transaction-timeout", "15m", SinkSettings::parseTransactionTimeout),
        arguments.getSetting("kafka-sync", "on", SinkSettings::parseSyncMode),
        // Off by default, because it continues an incomplete output. It names one checkpoint, so a
        // later loss halts the job again. See journal/fault-suite.md.
        arguments.getSetting("accept-lost-rows", "0", Long::valueOf),
        // Off by default, because consumers may get rows twice. It is for a checkpoint whose
        // evidence retention has deleted. See journal/kafka-publication-rule.md.
        arguments.getSetting("accept-repeated-rows", "0", Long::valueOf),
        Map.of());
  }

  /** Returns whether the brokers sync all topics. It is valid for a result of {@link TopicSync}. */
  public boolean isSynced() {
    return syncMode == SyncMode.ON;
  }

  SinkSettings withSync(boolean isSynced) {
    return copySettings(isSynced ? SyncMode.ON : SyncMode.OFF, namedTopicsByStream);
  }

  public SinkSettings withNamedTopics(Map<String, NamedTopic> topicsByStream) {
    return copySettings(syncMode, topicsByStream);
  }

  private SinkSettings copySettings(SyncMode newSyncMode, Map<String, NamedTopic> topicsByStream) {
    return new SinkSettings(
        location,
        clientConfig,
        writerType,
        compressionType,
        partitionCount,
        transactionTimeout,
        newSyncMode,
        acceptedLossCheckpoint,
        acceptedRepeatCheckpoint,
        topicsByStream);
  }

  /** Returns the same id for every job and epoch, so that each session fences all earlier ones. */
  public String getTransactionalId() {
    return "weir-" + location.name();
  }

  public String getCommitsTopicName() {
    return getTopicName(OutputTopics.COMMITS);
  }

  public String getTopicName(String streamName) {
    NamedTopic topic = namedTopicsByStream.get(streamName);
    return topic == null
        ? OutputTopics.checkTopicName(location.name() + "." + streamName)
        : topic.name();
  }

  /** Returns those of {@code partitions} that can have no earlier records of other producers. */
  public List<TopicPartition> selectPrefixPartitions(List<TopicPartition> partitions) {
    return partitions.stream()
        .filter(partition -> partition.topic().startsWith(location.name() + "."))
        .toList();
  }

  /** Returns the {@link NamedTopic#startOffsets} of all streams. */
  public Map<TopicPartition, Long> collectStartOffsets() {
    Map<TopicPartition, Long> offsets = new HashMap<>();
    for (NamedTopic topic : namedTopicsByStream.values()) {
      topic
          .startOffsets()
          .forEach((index, offset) -> offsets.put(new TopicPartition(topic.name(), index), offset));
    }
    return offsets;
  }

  /**
   * Returns the partition count of a stream's topic that does not exist yet. Kafka places leaders
   * and replicas evenly only if it is a multiple of {@code brokerCount}. A partition's batches are
   * replicated one at a time, but each partition also costs every commit a marker.
   */
  public int choosePartitionCount(int parallelism, int brokerCount) {
    if (partitionCount.isPresent()) return partitionCount.get();
    int maxCount = Math.clamp(parallelism, MIN_DEFAULT_PARTITION_COUNT, MAX_PARTITION_COUNT);
    if (brokerCount <= MAX_SMALL_CLUSTER_BROKER_COUNT)
      return Math.min(maxCount, SMALL_CLUSTER_PARTITION_COUNT);
    if (maxCount < brokerCount) return maxCount;
    return brokerCount * Math.min(maxCount / brokerCount, PARTITIONS_PER_BROKER);
  }

  /**
   * Returns the codec for {@code topics} in a cluster of {@code brokerCount}. zstd needs less than
   * half the bytes of LZ4, and over twice its CPU time. That pays if brokers replicate the batches
   * unchanged, because the slowest one's transfers limit a publication (journal/slow-broker.md).
   */
  public Compression chooseCompression(int brokerCount, Collection<OutputTopic> topics) {
    boolean prefersZstd = brokerCount > 1 && topics.stream().noneMatch(OutputTopic::isRecompressed);
    return createCompression(
        compressionType.orElse(prefersZstd ? CompressionType.ZSTD : CompressionType.LZ4));
  }

  /** Returns the codec of {@code type}. The next levels of zstd gain nothing on short rows. */
  public static Compression createCompression(CompressionType type) {
    return type == CompressionType.ZSTD
        ? Compression.zstd().level(1).build()
        : Compression.of(type).build();
  }

  private static SyncMode parseSyncMode(String text) {
    return switch (text) {
      case "auto" -> SyncMode.AUTO;
      case "on" -> SyncMode.ON;
      case "off" -> SyncMode.OFF;
      default -> throw new IllegalArgumentException("expected auto, on or off");
    };
  }

  private static WriterType parseWriterType(String text) {
    return switch (text) {
      case "direct" -> WriterType.DIRECT;
      case "producer" -> WriterType.PRODUCER;
      default -> throw new IllegalArgumentException("expected direct or producer");
    };
  }

  private static Optional<CompressionType> parseCompression(String text) {
    return switch (text) {
      case "auto" -> Optional.empty();
      case "lz4" -> Optional.of(CompressionType.LZ4);
      case "zstd" -> Optional.of(CompressionType.ZSTD);
      default -> throw new IllegalArgumentException("expected auto, lz4 or zstd");
    };
  }

  private static Optional<Integer> parsePartitionCount(String text) {
    if (text.equals("auto")) return Optional.empty();
    if (!text.matches("[1-9]\\d{0,3}") || Integer.parseInt(text) > MAX_PARTITION_COUNT) {
      throw new IllegalArgumentException(
          "expected auto or an integer from 1 to " + MAX_PARTITION_COUNT);
    }
    return Optional.of(Integer.valueOf(text));
  }

  private static Duration parseTransactionTimeout(String text) {
    Duration timeout = Durations.parseDuration(text);
    if (timeout.compareTo(MIN_TRANSACTION_TIMEOUT) < 0
        || timeout.compareTo(MAX_TRANSACTION_TIMEOUT) > 0) {
      throw new IllegalArgumentException("expected a duration from 1s to 1d");
    }
    return timeout;
  }
}
