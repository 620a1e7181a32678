package dev.weir.connectors.kafka.sink.client;

import dev.weir.api.sink.OutputSchema;
import dev.weir.connectors.kafka.ServerApis;
import dev.weir.connectors.kafka.sink.client.OutputTopics.TopicSettings;
import dev.weir.connectors.kafka.sink.client.SinkSettings.SyncMode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.IncrementalAlterConfigsRequest;
import org.apache.kafka.common.requests.IncrementalAlterConfigsResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes brokers sync each batch and marker before they confirm it. Otherwise a power loss of all
 * replicas can take published rows together with the evidence of them.
 *
 * <p>Invariant: settings are {@linkplain SinkSettings#isSynced synced} only after a broker has
 * reported {@code flush.messages=1} for every topic. {@link SyncMode#AUTO} accepts a topic without
 * it only if no single broker's failure can lose a confirmed record.
 */
public final class TopicSync {
  static final String FLUSH_KEY = TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG;
  static final String FLUSH_VALUE = "1";

  private static final Logger LOG = LoggerFactory.getLogger(TopicSync.class);
  private static final int MIN_REPLICA_COUNT = 3;

  /** A service that has confirmed the setting, and does not report it by then, ignores it. */
  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(2);

  /** How long the same holds before it is a reason to refuse or halt the job. */
  private static final Duration IGNORE_TIMEOUT = Duration.ofSeconds(20);

  private final SinkSettings settings;
  private final RetryingClient client;
  private final OutputTopics topics;
  private final List<String> topicNames;
  private Optional<Long> firstRequestNanos = Optional.empty();

  public TopicSync(SinkSettings settings, RetryingClient client, List<OutputSchema<?>> streams) {
    this.settings = settings;
    this.client = client;
    topics = new OutputTopics(settings, client);
    topicNames = topics.listTopicNames(streams);
  }

  /** Returns the settings with the topics' present mode. It changes no topic. */
  public SinkSettings readSyncMode() throws IOException {
    if (settings.syncMode() == SyncMode.OFF) return settings;
    return settings.withSync(
        client.executeWithRetries("describe topics " + topicNames, this::readUnsynced).isEmpty());
  }

  /**
   * Sets {@code flush.messages=1} in the topics that lack it, and returns the settings with the
   * resulting mode.
   *
   * @param errorFactory creates the exception for a topic that cannot be made durable
   */
  public SinkSettings enableSync(Function<String, RuntimeException> errorFactory)
      throws IOException {
    if (settings.syncMode() == SyncMode.OFF) return settings;
    return settings.withSync(
        client.executeWithRetries(
            "set flush.messages=1 in topics " + topicNames, () -> attemptSync(errorFactory)));
  }

  /** Returns whether all topics are synced, or throws {@link IOException} while that is open. */
  private boolean attemptSync(Function<String, RuntimeException> errorFactory) throws IOException {
    boolean isOverdue =
        firstRequestNanos
            .filter(nanos -> System.nanoTime() - nanos > APPLY_TIMEOUT.toNanos())
            .isPresent();
    Map<String, TopicSettings> unsynced = readUnsynced();
    if (unsynced.isEmpty()) return true;
    Optional<String> refusal = Optional.empty();
    for (Map.Entry<String, TopicSettings> topic : unsynced.entrySet()) {
      Optional<String> cause = requestSync(topic.getKey(), topic.getValue());
      if (cause.isEmpty()) continue;
      refusal = cause;
      Optional<String> obstacle = findObstacle(Map.of(topic.getKey(), topic.getValue()));
      if (obstacle.isPresent()) {
        throw errorFactory.apply(describeRefusal(topic.getKey(), cause.get(), obstacle.get()));
      }
    }
    if (firstRequestNanos.isEmpty()) firstRequestNanos = Optional.of(System.nanoTime());
    if (refusal.isEmpty() && !isOverdue)
      throw new IOException("the brokers have not applied it to " + unsynced.keySet());
    String cause = refusal.orElse("it confirms the change, but does not report it");
    Optional<String> obstacle = findObstacle(unsynced);
    if (obstacle.isPresent()) {
      String message = describeRefusal(unsynced.keySet().iterator().next(), cause, obstacle.get());
      // A broker may only be behind the controller.
      if (System.nanoTime() - firstRequestNanos.orElseThrow() < IGNORE_TIMEOUT.toNanos())
        throw new IOException(message);
      throw errorFactory.apply(message);
    }
    LOG.warn(
        "Kafka does not set flush.messages=1 in topics {} ({}). With --kafka-sync auto, their durability rests on at least 3 replicas, of which at least 2 confirm each write: a simultaneous power loss of a partition's in-sync replicas can lose or repeat rows.",
        unsynced.keySet(),
        cause);
    return false;
  }

  private static String describeRefusal(String topicName, String cause, String obstacle) {
    return "Topic %s lacks flush.messages=1, so a power loss of Kafka could lose or repeat rows, and Kafka refuses to set it (%s). Set it, or grant AlterConfigs on the topic. %s If the service is durable as it is, add --kafka-sync off."
        .formatted(topicName, cause, obstacle);
  }

  private Map<String, TopicSettings> readUnsynced() throws IOException {
    Map<String, TopicSettings> configs = topics.readConfigs(topicNames);
    configs.values().removeIf(config -> FLUSH_VALUE.equals(config.values().get(FLUSH_KEY)));
    return configs;
  }

  /** Returns why the job cannot rely on the replication of {@code unsynced}. */
  private Optional<String> findObstacle(Map<String, TopicSettings> unsynced) throws IOException {
    for (MetadataResponse.TopicMetadata topic :
        client.fetchMetadata(List.copyOf(unsynced.keySet())).topicMetadata()) {
      topic.error().maybeThrow();
      int replicaCount =
          topic.partitionMetadata().stream()
              .mapToInt(partition -> partition.replicaIds.size())
              .min()
              .orElse(0);
      Map<String, String> config = Objects.requireNonNull(unsynced.get(topic.topic())).values();
      String minInSync = config.getOrDefault(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, "1");
      boolean isUnclean =
          Boolean.parseBoolean(config.get(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG));
      if (replicaCount < MIN_REPLICA_COUNT || Integer.parseInt(minInSync) < 2 || isUnclean) {
        return Optional.of(
            "Replication cannot replace it, because the topic has %d replicas, min.insync.replicas=%s and unclean.leader.election.enable=%s; expected at least 3, at least 2 and false."
                .formatted(replicaCount, minInSync, isUnclean));
      }
    }
    return settings.syncMode() == SyncMode.ON
        ? Optional.of(
            "The job has --kafka-sync on, the default; to rely on replication and accept that risk, add --kafka-sync auto.")
        : Optional.empty();
  }

  /** Returns why Kafka refuses the setting, if it does. */
  private Optional<String> requestSync(String topicName, TopicSettings config) throws IOException {
    if (config.readOnlyKeys().contains(FLUSH_KEY)) return Optional.of("the setting is read-only");
    if (!ServerApis.fetchApis(client.getBrokerClient())
        .hasVersion(ApiKeys.INCREMENTAL_ALTER_CONFIGS, 0))
      return Optional.of("it lacks the API IncrementalAlterConfigs");
    ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, topicName);
    AlterConfigOp change =
        new AlterConfigOp(new ConfigEntry(FLUSH_KEY, FLUSH_VALUE), AlterConfigOp.OpType.SET);
    try {
      var _ =
          client.executeRequest(
              OutputTopics.findController(client),
              new IncrementalAlterConfigsRequest.Builder(
                  List.of(topic), Map.of(topic, List.of(change)), /* validateOnly= */ false),
              IncrementalAlterConfigsResponse.class);
      return Optional.empty();
    } catch (PolicyViolationException
        | InvalidConfigurationException // Includes a denial by an ACL.
        | InvalidRequestException refusal) {
      return Optional.of(String.valueOf(refusal.getMessage()));
    }
  }
}
