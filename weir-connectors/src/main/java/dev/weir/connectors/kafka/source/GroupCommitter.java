package dev.weir.connectors.kafka.source;

import dev.weir.api.source.OffsetListener;
import dev.weir.connectors.kafka.BrokerClient;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownMemberIdException;

/**
 * Writes published offsets to a consumer group, for lag monitors. Nothing reads them back. It does
 * not join the group, so Kafka refuses the write if another application's consumers are in it.
 */
record GroupCommitter(KafkaLocation location, KafkaClientConfig config, String groupId)
    implements OffsetListener {
  private static final int TIMEOUT_MILLIS = 10_000;

  @Override
  public void acceptPublishedOffsets(Map<Integer, Long> offsetsByPartition) throws IOException {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    offsetsByPartition.forEach(
        (partition, offset) ->
            offsets.put(
                new TopicPartition(location.name(), partition), new OffsetAndMetadata(offset)));
    Admin admin = createAdmin();
    try {
      var options = new AlterConsumerGroupOffsetsOptions().timeoutMs(TIMEOUT_MILLIS);
      admin.alterConsumerGroupOffsets(groupId, offsets, options).all().get();
    } catch (ExecutionException exception) {
      throw new IOException(
          "Cannot commit offsets to the consumer group %s: %s"
              .formatted(groupId, describeCause(exception)),
          exception);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IOException("The commit to the consumer group was interrupted", exception);
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  /** Starts the client at the live brokers, because the bootstrap servers may be down. */
  private Admin createAdmin() throws IOException {
    try (BrokerClient client = new BrokerClient(location, config)) {
      List<String> servers =
          client.fetchMetadata(List.of(), Duration.ofMillis(TIMEOUT_MILLIS)).brokers().stream()
              .map(BrokerClient::formatAddress)
              .toList();
      return config.createClient(
          location,
          properties -> {
            if (!servers.isEmpty()) properties.put("bootstrap.servers", servers);
            return Admin.create(properties);
          });
    }
  }

  private static String describeCause(ExecutionException exception) {
    return exception.getCause() instanceof UnknownMemberIdException
        ? "it has active consumers; choose a group that nothing else uses"
        : String.valueOf(exception.getCause());
  }
}
