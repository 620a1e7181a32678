package dev.weir.connectors.kafka;

import dev.weir.api.JobArguments;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.SslConfigs;

/**
 * The security properties of a client, and the content of its key and trust stores, at the time of
 * its creation. A refusal of credentials that were replaced since says nothing about the new ones.
 */
public final class ClientCredentials {
  private final Map<String, Object> valuesByName = new HashMap<>();
  private final Map<String, Object> allProperties;

  /** Must precede the creation of the client from {@code properties}. */
  public ClientCredentials(Map<String, Object> properties) {
    // This resolves the references to config.providers.
    allProperties =
        new HashMap<>(new AbstractConfig(new ConfigDef(), properties, false).originals());
    valuesByName.putAll(allProperties);
    valuesByName.keySet().removeIf(name -> !name.matches("(security|ssl|sasl)\\..*"));
    for (String name :
        List.of(
            SslConfigs.SSL_KEYSTORE_LOCATION_CONFIG, SslConfigs.SSL_TRUSTSTORE_LOCATION_CONFIG)) {
      valuesByName.computeIfPresent(name, (_, path) -> readStore(path.toString().strip()));
    }
  }

  /** Returns whether {@code config} now has other credentials. */
  public boolean isOutdated(KafkaLocation location, KafkaClientConfig config) throws IOException {
    return !valuesByName.equals(config.createClient(location, ClientCredentials::new).valuesByName);
  }

  /** Returns whether {@code config} still has these credentials, and all other properties too. */
  boolean hasCurrentProperties(KafkaLocation location, KafkaClientConfig config)
      throws IOException {
    ClientCredentials current = config.createClient(location, ClientCredentials::new);
    return valuesByName.equals(current.valuesByName) && allProperties.equals(current.allProperties);
  }

  /**
   * Returns whether a client may outlive its user. A token or ticket would expire, and the library
   * shares it with new clients. A class that a property names may be that of an old job's jar.
   */
  boolean isTransferable() {
    String protocol = String.valueOf(valuesByName.get("security.protocol"));
    String mechanism = String.valueOf(valuesByName.get(SaslConfigs.SASL_MECHANISM));
    return valuesByName.keySet().stream().noneMatch(name -> name.matches(".*\\.(class|providers)"))
        && (!protocol.matches("(?i).*sasl.*") || mechanism.strip().matches("PLAIN|SCRAM-.*"));
  }

  private static Object readStore(String path) {
    try {
      return ByteBuffer.wrap(JobArguments.readLocalFile(Path.of(path)));
    } catch (IOException | InvalidPathException _) {
      return path; // The client reports the failure.
    }
  }
}
