package dev.weir.connectors.kafka;

import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.ChannelMetadataRegistry;
import org.apache.kafka.common.network.KafkaChannel;

/** Builds the connections of a {@link BrokerClient}, which may outlive its first credentials. */
final class RenewableChannelBuilder implements ChannelBuilder {
  private static final long LOGIN_CHECK_INTERVAL_MILLIS = 5_000;

  private final KafkaLocation location;
  private final KafkaClientConfig config;

  /** The last one is current. Open connections may still use the logins of the others. */
  private final List<ConnectionSettings> loadedSettings = new ArrayList<>();

  private final Map<String, ClientCredentials> credentialsByConnectionId = new HashMap<>();
  private final Map<String, Long> channelCountsByConnectionId = new HashMap<>();
  private long nextLoginCheckMillis;

  RenewableChannelBuilder(
      KafkaLocation location, KafkaClientConfig config, ConnectionSettings settings) {
    this.location = location;
    this.config = config;
    loadedSettings.add(settings);
  }

  /**
   * Returns whether the refused connection {@code connectionId} has used credentials that were
   * replaced since. Later connections then use the new ones.
   */
  boolean renewCredentials(String connectionId, AuthenticationException refusal)
      throws IOException {
    ClientCredentials refused = credentialsByConnectionId.get(connectionId);
    if (refused == null || !refused.isOutdated(location, config)) {
      if (LoginFailures.isTokenRefused(refusal)) checkLogin();
      return false;
    }
    if (loadedSettings.getLast().credentials().isOutdated(location, config))
      loadedSettings.add(config.createClient(location, ConnectionSettings::parseProperties));
    return true;
  }

  /** Returns whether all connections have the properties that a new client would load. */
  boolean hasCurrentProperties() throws IOException {
    return loadedSettings.size() == 1
        && loadedSettings.getFirst().credentials().hasCurrentProperties(location, config);
  }

  boolean hasTransferableCredentials() {
    return loadedSettings.stream().allMatch(settings -> settings.credentials().isTransferable());
  }

  long countChannels(String connectionId) {
    return channelCountsByConnectionId.getOrDefault(connectionId, 0L);
  }

  /**
   * Throws if the token endpoint fails or refuses a new login. The library only logs that when it
   * refreshes a token, and shares one login among all clients with equal SASL properties.
   */
  private void checkLogin() throws IOException {
    if (MonotonicTime.INSTANCE.milliseconds() < nextLoginCheckMillis) return;
    try {
      config
          .createClient(
              location,
              properties -> {
                // OAuth ignores this property, whose value makes the login a separate one.
                properties.put(
                    SaslConfigs.SASL_KERBEROS_SERVICE_NAME, UUID.randomUUID().toString());
                return ConnectionSettings.parseProperties(properties);
              })
          .channelBuilder()
          .close();
    } finally {
      nextLoginCheckMillis = MonotonicTime.INSTANCE.milliseconds() + LOGIN_CHECK_INTERVAL_MILLIS;
    }
  }

  @Override
  public KafkaChannel buildChannel(
      String connectionId,
      SelectionKey key,
      int maxReceiveBytes,
      MemoryPool memoryPool,
      ChannelMetadataRegistry metadataRegistry) {
    ConnectionSettings settings = loadedSettings.getLast();
    credentialsByConnectionId.put(connectionId, settings.credentials());
    channelCountsByConnectionId.merge(connectionId, 1L, Long::sum);
    return settings
        .channelBuilder()
        .buildChannel(connectionId, key, maxReceiveBytes, memoryPool, metadataRegistry);
  }

  @Override
  public void configure(Map<String, ?> properties) {
    throw new UnsupportedOperationException("Each builder is configured when it is loaded");
  }

  @Override
  public void close() {
    loadedSettings.forEach(settings -> settings.channelBuilder().close());
  }
}
