package dev.weir.connectors.kafka.sink.client;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicConfigs;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.CreateTopicsResponse;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;
import org.apache.kafka.common.requests.MetadataResponse.TopicMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates output topics, with those of the preferred settings that the service permits. */
final class TopicCreator {
  private static final Logger LOG = LoggerFactory.getLogger(TopicCreator.class);

  /**
   * With the broker's timestamps, neither a worker's clock nor the age of staged output affects
   * retention or timestamp validation.
   */
  private static final Map<String, String> PREFERRED_CONFIG =
      Map.of(
          TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG, "LogAppendTime",
          TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false");

  /** The errors with which a service refuses a setting. */
  private static final Set<Errors> REFUSALS =
      Set.of(Errors.POLICY_VIOLATION, Errors.INVALID_CONFIG, Errors.INVALID_REQUEST);

  /** A topic is not created without {@code requiredConfig}. */
  record Definition(String name, int partitionCount, Map<String, String> requiredConfig) {}

  private final RetryingClient client;
  private final boolean requestsSync;

  TopicCreator(RetryingClient client, boolean requestsSync) {
    this.client = client;
    this.requestsSync = requestsSync;
  }

  /** Creates {@code topics} with the broker's default replication, or none if one is refused. */
  void createTopics(List<Definition> topics) throws IOException {
    if (topics.isEmpty()) return;
    List<CreatableTopic> requests = new ArrayList<>();
    for (Definition topic : topics) requests.add(defineTopic(topic, chooseConfig(topic)));
    try {
      createWithSameReplicas(requests);
    } catch (IOException | JobHaltedException exception) {
      LOG.info("Kafka places each output topic on its own: {}", exception.getMessage());
    }
    for (CreatableTopicResult result : requestCreation(requests, /* isValidation= */ false))
      checkAccepted(result, "");
  }

  /**
   * Tries to give the topics the replicas that Kafka chooses for the first. A worker writes the
   * same partition of each, so they then share its request and the leader's verification
   * (journal/steady-publication.md). The caller creates the topics that are still missing.
   */
  private void createWithSameReplicas(List<CreatableTopic> topics) throws IOException {
    CreatableTopic first =
        Collections.max(topics, Comparator.comparingInt(CreatableTopic::numPartitions));
    List<CreatableTopic> others =
        topics.stream()
            .filter(topic -> !topic.equals(first) && topic.numPartitions() == first.numPartitions())
            .map(CreatableTopic::duplicate)
            .toList();
    if (others.isEmpty() || client.getBrokerCount() < 2) return;
    checkAccepted(requestCreation(List.of(first), /* isValidation= */ false).getFirst(), "");
    List<PartitionMetadata> partitions =
        client.executeWithRetries(
            "describe topic " + first.name(), () -> readPartitions(first.name()));
    if (partitions.size() != first.numPartitions()) return;
    for (CreatableTopic topic : others) {
      topic.setNumPartitions(CreateTopicsRequest.NO_NUM_PARTITIONS);
      for (PartitionMetadata partition : partitions)
        topic
            .assignments()
            .add(
                new CreatableReplicaAssignment()
                    .setPartitionIndex(partition.partition())
                    .setBrokerIds(partition.replicaIds));
    }
    var _ = requestCreation(others, /* isValidation= */ false);
  }

  private List<PartitionMetadata> readPartitions(String topicName) throws IOException {
    TopicMetadata topic =
        client.fetchMetadata(List.of(topicName)).topicMetadata().iterator().next();
    topic.error().maybeThrow();
    return topic.partitionMetadata();
  }

  /** A validation reports the resulting settings, and needs no permission on the cluster. */
  private Map<String, String> chooseConfig(Definition topic) throws IOException {
    Map<String, String> preferred = new TreeMap<>(PREFERRED_CONFIG);
    preferred.putAll(topic.requiredConfig());
    if (requestsSync) preferred.put(TopicSync.FLUSH_KEY, TopicSync.FLUSH_VALUE);
    Map<String, String> accepted = new TreeMap<>(preferred);
    CreatableTopicResult baseline = validateTopic(topic, accepted);
    if (findRefusal(baseline).isPresent() && requestsSync) {
      accepted.remove(TopicSync.FLUSH_KEY);
      baseline = validateTopic(topic, accepted);
    }
    // The defaults are tried last, because a policy may demand explicit settings.
    if (findRefusal(baseline).isPresent()) {
      accepted.clear();
      baseline = validateTopic(topic, accepted);
      checkAccepted(baseline, " with the broker's defaults");
    }
    Map<String, String> current = readConfig(baseline);
    // Staged output is dropped once Kafka has confirmed it, which must mean more than one broker.
    // With two replicas, a minimum of two would stop the output whenever a broker restarts.
    if (baseline.replicationFactor() > 2
        && current.getOrDefault(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, "1").equals("1"))
      preferred.put(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, "2");
    for (Map.Entry<String, String> setting : preferred.entrySet()) {
      String key = setting.getKey();
      if (accepted.containsKey(key) || setting.getValue().equals(current.get(key))) continue;
      accepted.put(key, setting.getValue());
      CreatableTopicResult result = validateTopic(topic, accepted);
      if (topic.requiredConfig().containsKey(key)) checkAccepted(result, " with " + setting);
      Optional<String> refusal = findRefusal(result);
      if (refusal.isEmpty()) continue;
      accepted.remove(key);
      LOG.info("Creating topic {} without {}: {}", topic.name(), setting, refusal.get());
    }
    return accepted;
  }

  private static Map<String, String> readConfig(CreatableTopicResult result) {
    List<CreatableTopicConfigs> entries = Objects.requireNonNullElse(result.configs(), List.of());
    Map<String, String> config = new HashMap<>();
    for (CreatableTopicConfigs entry : entries) {
      if (entry.value() != null) config.put(entry.name(), entry.value());
    }
    return config;
  }

  private static Optional<String> findRefusal(CreatableTopicResult result) {
    Errors error = Errors.forCode(result.errorCode());
    return REFUSALS.contains(error)
        ? Optional.of(Objects.requireNonNullElse(result.errorMessage(), error.name()))
        : Optional.empty();
  }

  private static void checkAccepted(CreatableTopicResult result, String condition) {
    Optional<String> refusal = findRefusal(result);
    if (refusal.isPresent()) {
      throw new ConfigurationException(
          "Kafka refuses to create topic %s%s (%s). Have it created with the settings that docs/kafka-output.md requires."
              .formatted(result.name(), condition, refusal.get()));
    }
  }

  private CreatableTopicResult validateTopic(Definition topic, Map<String, String> config)
      throws IOException {
    return requestCreation(List.of(defineTopic(topic, config)), /* isValidation= */ true)
        .getFirst();
  }

  private static CreatableTopic defineTopic(Definition topic, Map<String, String> config) {
    CreatableTopic request =
        new CreatableTopic()
            .setName(topic.name())
            .setNumPartitions(topic.partitionCount())
            .setReplicationFactor(CreateTopicsRequest.NO_REPLICATION_FACTOR);
    config.forEach(
        (key, value) ->
            request.configs().add(new CreatableTopicConfig().setName(key).setValue(value)));
    return request;
  }

  /** Throws for all errors but {@link #REFUSALS} and that a topic exists. */
  private List<CreatableTopicResult> requestCreation(
      List<CreatableTopic> topics, boolean isValidation) throws IOException {
    CreateTopicsRequestData request =
        new CreateTopicsRequestData()
            .setTimeoutMs((int) RetryingClient.REQUEST_TIMEOUT.toMillis())
            .setValidateOnly(isValidation);
    // An element can be in only one of the library's collections.
    topics.forEach(topic -> request.topics().add(topic.duplicate()));
    return client.executeWithRetries(
        "create topics " + topics.stream().map(CreatableTopic::name).toList(),
        () -> {
          CreateTopicsResponse response =
              client
                  .getBrokerClient()
                  .executeRequest(
                      OutputTopics.findController(client),
                      new CreateTopicsRequest.Builder(request),
                      CreateTopicsResponse.class,
                      RetryingClient.REQUEST_TIMEOUT);
          for (CreatableTopicResult result : response.data().topics()) {
            if (result.errorCode() != Errors.TOPIC_ALREADY_EXISTS.code()
                && findRefusal(result).isEmpty())
              KafkaErrors.checkErrorCode(result.errorCode(), result.errorMessage());
          }
          return List.copyOf(response.data().topics());
        });
  }
}
