package dev.weir.connectors.kafka;

import java.util.Map;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.PlaintextChannelBuilder;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/** The client properties that a {@link BrokerClient} uses. */
record ConnectionSettings(
    ClientCredentials credentials,
    ChannelBuilder channelBuilder,
    String clientId,
    int sendBufferBytes,
    int receiveBufferBytes,
    LoginBackoff.Limits backoffLimits,
    long maxIdleMillis) {
  private static final String SECURITY_PROTOCOL = "security.protocol";

  /** Azure's load balancer drops a connection without notice after 240 s. */
  private static final long DEFAULT_MAX_IDLE_MILLIS = 180_000;

  /** A connection must outlast the check of its cluster id. */
  private static final long MIN_IDLE_MILLIS = 1_000;

  static ConnectionSettings parseProperties(Map<String, Object> properties) {
    String clientId = String.valueOf(properties.get("client.id")).strip();
    int sendBufferBytes = parseBufferSize(properties, "send.buffer.bytes");
    int receiveBufferBytes = parseBufferSize(properties, "receive.buffer.bytes");
    LoginBackoff.Limits backoffLimits =
        new LoginBackoff.Limits(
            parseMillis(properties, "reconnect.backoff.ms", 50, 0),
            parseMillis(properties, "reconnect.backoff.max.ms", 1_000, 0));
    long maxIdleMillis =
        parseMillis(properties, "connections.max.idle.ms", DEFAULT_MAX_IDLE_MILLIS, -1);
    return new ConnectionSettings(
        new ClientCredentials(properties),
        createChannelBuilder(properties),
        clientId,
        sendBufferBytes,
        receiveBufferBytes,
        backoffLimits,
        maxIdleMillis < 0 ? Long.MAX_VALUE : Math.max(MIN_IDLE_MILLIS, maxIdleMillis));
  }

  private static long parseMillis(
      Map<String, Object> properties, String name, long defaultMillis, long minMillis) {
    Object millis =
        ConfigDef.parseType(
            name, properties.getOrDefault(name, defaultMillis), ConfigDef.Type.LONG);
    ConfigDef.Range.atLeast(minMillis).ensureValid(name, millis);
    return (Long) millis;
  }

  /** The default leaves the size to the kernel, which tunes it to the link. */
  private static int parseBufferSize(Map<String, Object> properties, String name) {
    Object value = properties.get(name);
    if (value == null) {
      return Selectable.USE_DEFAULT_BUFFER_SIZE;
    }
    Object sizeBytes = ConfigDef.parseType(name, value, ConfigDef.Type.INT);
    ConfigDef.Range.atLeast(-1).ensureValid(name, sizeBytes);
    return (Integer) sizeBytes;
  }

  private static ChannelBuilder createChannelBuilder(Map<String, Object> properties) {
    if (!properties.containsKey(SECURITY_PROTOCOL)) { // Avoids loading the TLS and SASL classes.
      ChannelBuilder builder = new PlaintextChannelBuilder(null);
      builder.configure(Map.of());
      return builder;
    }
    ConfigDef definition =
        new ConfigDef()
            .define(
                SECURITY_PROTOCOL,
                ConfigDef.Type.STRING,
                ConfigDef.NO_DEFAULT_VALUE,
                ConfigDef.CaseInsensitiveValidString.in(
                    "PLAINTEXT", "SSL", "SASL_PLAINTEXT", "SASL_SSL"),
                Importance.HIGH,
                "")
            .define("security.providers", ConfigDef.Type.STRING, null, Importance.LOW, "")
            .withClientSslSupport()
            .withClientSaslSupport();
    return ClientUtils.createChannelBuilder(
        new AbstractConfig(definition, properties, false), Time.SYSTEM, new LogContext());
  }
}
