package dev.weir.connectors.kafka.sink.client;

import dev.weir.api.ConfigurationException;
import dev.weir.api.sink.OutputSchema;
import dev.weir.connectors.kafka.KafkaLocation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.NotControllerException;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.MetadataResponse;

/** Names, defines and checks the topics of one output prefix. */
public final class OutputTopics {
  /** The topic of commit records is named and addressed like a stream with this name. */
  public static final String COMMITS = "commits";

  /** Keeps every commit record. */
  private static final Map<String, String> COMMITS_CONFIG =
      Map.of(TopicConfig.RETENTION_MS_CONFIG, "-1", TopicConfig.RETENTION_BYTES_CONFIG, "-1");

  /** The settings of a topic, and those of them that the service does not let a client change. */
  record TopicSettings(Map<String, String> values, Set<String> readOnlyKeys) {}

  private final SinkSettings settings;
  private final RetryingClient client;

  public OutputTopics(SinkSettings settings, RetryingClient client) {
    this.settings = settings;
    this.client = client;
  }

  /** Returns {@code name}, or throws {@link ConfigurationException}. */
  public static String checkTopicName(String name) {
    if (name.length() > KafkaLocation.MAX_TOPIC_NAME_LENGTH
        || !name.matches("(?!\\.\\.?$)[\\w.-]+")) {
      throw new ConfigurationException(
          "Invalid output topic %s: a topic name has at most 249 ASCII letters, digits, '.', '_' and '-'"
              .formatted(name));
    }
    return name;
  }

  /** Returns the partitions of the result of {@link #describeTopics}, except {@link #COMMITS}. */
  public static List<TopicPartition> listRowPartitions(Map<String, OutputTopic> topicsByStream) {
    return topicsByStream.entrySet().stream()
        .filter(topic -> !topic.getKey().equals(COMMITS))
        .flatMap(topic -> topic.getValue().listPartitions().stream())
        .toList();
  }

  /** Returns the names without a topic. It does not retry, so a wrong address fails at once. */
  public List<String> findMissingTopics(List<String> streamNames) throws IOException {
    Set<String> missingTopics =
        client
            .fetchMetadata(getTopicNames(streamNames))
            .topicsByError(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    return streamNames.stream()
        .filter(name -> missingTopics.contains(settings.getTopicName(name)))
        .toList();
  }

  /** Returns the partitions of a stream's topic, or none if it is missing. */
  public List<TopicPartition> listPartitions(String streamName) throws IOException {
    if (!findMissingTopics(List.of(streamName)).isEmpty()) return List.of();
    String name = settings.getTopicName(streamName);
    Map<String, Integer> counts =
        client.executeWithRetries(
            "describe topic " + name, () -> readPartitionCounts(List.of(name)));
    return IntStream.range(0, Objects.requireNonNull(counts.get(name)))
        .mapToObj(index -> new TopicPartition(name, index))
        .toList();
  }

  /** Creates the topics that do not exist, with the broker's default replication. */
  public void createMissingTopics(
      List<OutputSchema<?>> streams, int partitionCount, boolean requestsSync) throws IOException {
    new TopicCreator(client, requestsSync)
        .createTopics(
            findMissingTopics(listStreamNames(streams)).stream()
                .map(name -> defineTopic(name, partitionCount))
                .toList());
  }

  static Node findController(RetryingClient client) throws IOException {
    Node controller = client.fetchMetadata(List.of()).controller();
    if (controller == null) throw new NotControllerException("the cluster has no controller");
    return controller;
  }

  /**
   * Returns the topics by stream name, {@link #COMMITS} included.
   *
   * @param errorFactory creates the exception for a topic whose settings would lose records
   */
  public Map<String, OutputTopic> describeTopics(
      List<OutputSchema<?>> streams, Function<String, RuntimeException> errorFactory)
      throws IOException {
    List<String> streamNames = listStreamNames(streams);
    List<String> topicNames = getTopicNames(streamNames);
    String action = "describe topics " + topicNames;
    Map<String, Integer> partitionCounts =
        client.executeWithRetries(action, () -> readPartitionCounts(topicNames));
    Map<String, TopicSettings> configs =
        client.executeWithRetries(action, () -> readConfigs(topicNames));
    Map<String, OutputTopic> topics = new LinkedHashMap<>();
    for (String streamName : streamNames) {
      String name = settings.getTopicName(streamName);
      Map<String, String> config = Objects.requireNonNull(configs.get(name)).values();
      int partitionCount = Objects.requireNonNull(partitionCounts.get(name));
      boolean isRecordKeyUnique =
          streams.stream()
              .anyMatch(
                  stream ->
                      stream.name().equals(streamName)
                          && stream.isUpsert()
                          && stream.keyColumns().size() == 1);
      String cleanupPolicy = config.getOrDefault(TopicConfig.CLEANUP_POLICY_CONFIG, "");
      if (!isRecordKeyUnique && cleanupPolicy.contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
        throw errorFactory.apply(
            "Topic %s has cleanup.policy=%s, which would remove records that share a key. Set cleanup.policy=delete."
                .formatted(name, cleanupPolicy));
      }
      if (streamName.equals(COMMITS)) checkCommitsTopic(name, partitionCount, config, errorFactory);
      topics.put(streamName, describeTopic(name, partitionCount, config));
    }
    return topics;
  }

  /**
   * Precedes the halt of a write, whose batches were built for {@code topics}. It throws {@link
   * IOException} if their limits have changed, so that a new session builds the batches again.
   */
  public static void checkLimitsUnchanged(SinkSettings settings, Collection<OutputTopic> topics)
      throws IOException {
    List<String> names = topics.stream().map(OutputTopic::name).toList();
    try (RetryingClient client = new RetryingClient(settings.location(), settings.clientConfig())) {
      Map<String, TopicSettings> configs =
          client.executeWithRetries(
              "describe topics " + names,
              () -> {
                var _ = client.fetchMetadata(names); // Selects a broker that is not fenced.
                return new OutputTopics(settings, client).readConfigs(names);
              });
      for (OutputTopic topic : topics) {
        OutputTopic current =
            describeTopic(
                topic.name(),
                topic.partitionCount(),
                Objects.requireNonNull(configs.get(topic.name())).values());
        if (!current.equals(topic)) {
          throw new IOException(
              "Topic %s has changed to max.message.bytes=%d or to another compression.type"
                  .formatted(topic.name(), current.maxMessageBytes()));
        }
      }
    }
  }

  private static OutputTopic describeTopic(
      String name, int partitionCount, Map<String, String> config) {
    return new OutputTopic(
        name,
        partitionCount,
        Integer.parseInt(Objects.requireNonNull(config.get(TopicConfig.MAX_MESSAGE_BYTES_CONFIG))),
        !config.getOrDefault(TopicConfig.COMPRESSION_TYPE_CONFIG, "producer").equals("producer"));
  }

  private static void checkCommitsTopic(
      String name,
      int partitionCount,
      Map<String, String> config,
      Function<String, RuntimeException> errorFactory) {
    if (partitionCount != 1) {
      throw errorFactory.apply(
          "Topic %s has %d partitions, but must have 1. Choose another --output."
              .formatted(name, partitionCount));
    }
    COMMITS_CONFIG.forEach(
        (key, expectedValue) -> {
          if (!expectedValue.equals(config.get(key))) {
            throw errorFactory.apply(
                "Topic %s has %s=%s, which would delete commit records. Set %s=%s."
                    .formatted(name, key, config.get(key), key, expectedValue));
          }
        });
  }

  private TopicCreator.Definition defineTopic(String streamName, int partitionCount) {
    Map<String, String> config = new TreeMap<>();
    config.put(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_DELETE);
    if (streamName.equals(COMMITS)) config.putAll(COMMITS_CONFIG);
    return new TopicCreator.Definition(
        settings.getTopicName(streamName), streamName.equals(COMMITS) ? 1 : partitionCount, config);
  }

  private Map<String, Integer> readPartitionCounts(List<String> topicNames) throws IOException {
    Map<String, Integer> partitionCounts = new HashMap<>();
    for (MetadataResponse.TopicMetadata topic : client.fetchMetadata(topicNames).topicMetadata()) {
      KafkaErrors.checkErrorCode(
          topic.error().code(), "topic %s: %s".formatted(topic.topic(), topic.error().message()));
      partitionCounts.put(topic.topic(), topic.partitionMetadata().size());
    }
    return partitionCounts;
  }

  Map<String, TopicSettings> readConfigs(List<String> topicNames) throws IOException {
    DescribeConfigsRequestData request = new DescribeConfigsRequestData();
    for (String name : topicNames) {
      request
          .resources()
          .add(
              new DescribeConfigsResource()
                  .setResourceType(ConfigResource.Type.TOPIC.id())
                  .setResourceName(name)
                  .setConfigurationKeys(null));
    }
    DescribeConfigsResponse response =
        client
            .getBrokerClient()
            .executeOnAnyBroker(
                new DescribeConfigsRequest.Builder(request),
                DescribeConfigsResponse.class,
                RetryingClient.REQUEST_TIMEOUT);
    KafkaErrors.checkResponse(response);
    Map<String, TopicSettings> configs = new TreeMap<>();
    for (var result : response.data().results()) {
      TopicSettings config = new TopicSettings(new HashMap<>(), new HashSet<>());
      for (var entry : result.configs()) {
        if (entry.value() != null) config.values().put(entry.name(), entry.value());
        if (entry.readOnly()) config.readOnlyKeys().add(entry.name());
      }
      configs.put(result.resourceName(), config);
    }
    return configs;
  }

  /** Returns the topics of {@code streams} and of the commit records. */
  List<String> listTopicNames(List<OutputSchema<?>> streams) {
    return getTopicNames(listStreamNames(streams));
  }

  private static List<String> listStreamNames(List<OutputSchema<?>> streams) {
    List<String> names = new ArrayList<>(streams.stream().map(OutputSchema::name).toList());
    if (names.contains(COMMITS)) {
      throw new ConfigurationException(
          "A Kafka output cannot have a stream named commits, because that topic holds the commit records");
    }
    names.add(COMMITS);
    return names;
  }

  private List<String> getTopicNames(List<String> streamNames) {
    return streamNames.stream().map(settings::getTopicName).toList();
  }
}
