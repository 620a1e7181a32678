package dev.weir.connectors.kafka.sink.client;

import dev.weir.api.ConfigurationException;
import dev.weir.api.sink.OutputSchema;
import dev.weir.connectors.kafka.KafkaLocation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.NotControllerException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicConfigs;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.CreateTopicsResponse;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.IncrementalAlterConfigsRequest;
import org.apache.kafka.common.requests.IncrementalAlterConfigsResponse;
import org.apache.kafka.common.requests.MetadataResponse;

/** Names, creates and checks the topics of one output prefix. */
public final class OutputTopics {
  /** The topic of commit records is named and addressed like a stream with this name. */
  public static final String COMMITS = "commits";

  /**
   * With the broker's timestamps, neither a worker's clock nor the age of staged output affects
   * retention or timestamp validation.
   */
  private static final Map<String, String> CREATION_CONFIG =
      Map.of(
          TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG, "LogAppendTime",
          TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false",
          TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_DELETE);

  /**
   * Brokers sync each batch and marker before they confirm it. Otherwise a power loss can take
   * published rows together with the evidence of them.
   */
  private static final Map<String, String> SYNC_CONFIG =
      Map.of(TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG, "1");

  /** Keeps every commit record. */
  private static final Map<String, String> COMMITS_CONFIG =
      Map.of(TopicConfig.RETENTION_MS_CONFIG, "-1", TopicConfig.RETENTION_BYTES_CONFIG, "-1");

  private final KafkaLocation location;
  private final RetryingClient client;

  public OutputTopics(KafkaLocation location, RetryingClient client) {
    this.location = location;
    this.client = client;
  }

  static String getTopicName(KafkaLocation location, String streamName) {
    String name = location.name() + "." + streamName;
    if (name.length() > KafkaLocation.MAX_TOPIC_NAME_LENGTH || !name.matches("[\\w.-]+")) {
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
        .filter(name -> missingTopics.contains(getTopicName(location, name)))
        .toList();
  }

  /** Creates the topics that do not exist, with the broker's default replication. */
  public void createMissingTopics(
      List<OutputSchema<?>> streams, int partitionCount, boolean isSynced) throws IOException {
    List<String> missingNames = findMissingTopics(listStreamNames(streams));
    if (missingNames.isEmpty()) return;
    CreateTopicsRequestData request =
        new CreateTopicsRequestData().setTimeoutMs((int) RetryingClient.REQUEST_TIMEOUT.toMillis());
    missingNames.forEach(name -> request.topics().add(defineTopic(name, partitionCount)));
    // A validation reports the broker's defaults, and needs no permission on the cluster.
    for (CreatableTopicResult defaults :
        requestCreation(request.duplicate().setValidateOnly(true))) {
      CreatableTopic topic = request.topics().find(defaults.name());
      addConfig(topic, chooseDurabilityConfig(defaults));
      if (isSynced) addConfig(topic, SYNC_CONFIG);
    }
    requestCreation(request);
  }

  /**
   * Staged output is dropped once Kafka has confirmed it, so a confirmation must mean more than one
   * broker.
   */
  private static Map<String, String> chooseDurabilityConfig(CreatableTopicResult defaults) {
    List<CreatableTopicConfigs> configs = Objects.requireNonNullElse(defaults.configs(), List.of());
    boolean needsTwoReplicas =
        configs.stream()
            .anyMatch(
                entry ->
                    entry.name().equals(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG)
                        && !"1".equals(entry.value()));
    // With two replicas, a minimum of two would stop the output whenever a broker restarts.
    if (defaults.replicationFactor() <= 2) return Map.of();
    return needsTwoReplicas ? Map.of() : Map.of(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, "2");
  }

  /**
   * Sets {@code flush.messages=1} in the topics that lack it, and waits until a broker reports it.
   *
   * @param errorFactory creates the exception for a topic whose setting Kafka refuses to change
   */
  public void enableSync(
      List<OutputSchema<?>> streams, Function<String, RuntimeException> errorFactory)
      throws IOException {
    List<String> topicNames = getTopicNames(listStreamNames(streams));
    client.executeWithRetries(
        "set flush.messages=1 in topics " + topicNames,
        () -> {
          Map<String, Map<String, String>> configs = readConfigs(topicNames);
          configs
              .values()
              .removeIf(config -> config.entrySet().containsAll(SYNC_CONFIG.entrySet()));
          if (configs.isEmpty()) return configs;
          for (String name : configs.keySet()) requestSync(name, errorFactory);
          throw new IOException("the brokers have not applied it to " + configs.keySet());
        });
  }

  private void requestSync(String topicName, Function<String, RuntimeException> errorFactory)
      throws IOException {
    ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, topicName);
    List<AlterConfigOp> changes =
        SYNC_CONFIG.entrySet().stream()
            .map(
                entry ->
                    new AlterConfigOp(
                        new ConfigEntry(entry.getKey(), entry.getValue()),
                        AlterConfigOp.OpType.SET))
            .toList();
    try {
      var _ =
          client.executeRequest(
              findController(),
              new IncrementalAlterConfigsRequest.Builder(
                  List.of(topic), Map.of(topic, changes), /* validateOnly= */ false),
              IncrementalAlterConfigsResponse.class);
    } catch (PolicyViolationException
        | InvalidConfigurationException
        | InvalidRequestException refusal) {
      throw errorFactory.apply(
          "Topic %s lacks flush.messages=1, so a power loss of Kafka could lose or repeat rows, and Kafka refuses to set it (%s). Set it, or grant AlterConfigs on the topic. If the service is durable without it, add --kafka-sync off."
              .formatted(topicName, refusal.getMessage()));
    }
  }

  private Node findController() throws IOException {
    Node controller = client.fetchMetadata(List.of()).controller();
    if (controller == null) throw new NotControllerException("the cluster has no controller");
    return controller;
  }

  private Iterable<CreatableTopicResult> requestCreation(CreateTopicsRequestData request)
      throws IOException {
    return client.executeWithRetries(
        "create topics " + request.topics().stream().map(CreatableTopic::name).toList(),
        () -> {
          CreateTopicsResponse response =
              client
                  .getBrokerClient()
                  .executeRequest(
                      findController(),
                      new CreateTopicsRequest.Builder(request),
                      CreateTopicsResponse.class,
                      RetryingClient.REQUEST_TIMEOUT);
          for (var result : response.data().topics()) {
            if (result.errorCode() != Errors.TOPIC_ALREADY_EXISTS.code()) {
              KafkaErrors.checkErrorCode(result.errorCode(), result.errorMessage());
            }
          }
          return response.data().topics();
        });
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
    Map<String, Map<String, String>> configs =
        client.executeWithRetries(action, () -> readConfigs(topicNames));
    Map<String, OutputTopic> topics = new LinkedHashMap<>();
    for (String streamName : streamNames) {
      String name = getTopicName(location, streamName);
      Map<String, String> config = Objects.requireNonNull(configs.get(name));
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
      Map<String, Map<String, String>> configs =
          client.executeWithRetries(
              "describe topics " + names,
              () -> {
                var _ = client.fetchMetadata(names); // Selects a broker that is not fenced.
                return new OutputTopics(settings.location(), client).readConfigs(names);
              });
      for (OutputTopic topic : topics) {
        OutputTopic current =
            describeTopic(
                topic.name(),
                topic.partitionCount(),
                Objects.requireNonNull(configs.get(topic.name())));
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

  private CreatableTopic defineTopic(String streamName, int partitionCount) {
    Map<String, String> config = new TreeMap<>(CREATION_CONFIG);
    if (streamName.equals(COMMITS)) config.putAll(COMMITS_CONFIG);
    CreatableTopic topic =
        new CreatableTopic()
            .setName(getTopicName(location, streamName))
            .setNumPartitions(streamName.equals(COMMITS) ? 1 : partitionCount)
            .setReplicationFactor(CreateTopicsRequest.NO_REPLICATION_FACTOR);
    addConfig(topic, config);
    return topic;
  }

  private static void addConfig(CreatableTopic topic, Map<String, String> config) {
    config.forEach(
        (key, value) ->
            topic.configs().add(new CreatableTopicConfig().setName(key).setValue(value)));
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

  private Map<String, Map<String, String>> readConfigs(List<String> topicNames) throws IOException {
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
    Map<String, Map<String, String>> configs = new HashMap<>();
    for (var result : response.data().results()) {
      Map<String, String> config = new HashMap<>();
      result.configs().forEach(entry -> config.put(entry.name(), entry.value()));
      configs.put(result.resourceName(), config);
    }
    return configs;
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
    return streamNames.stream().map(name -> getTopicName(location, name)).toList();
  }
}
