package dev.weir.connectors.postgres;

import java.util.HashMap;
import java.util.Map;

/** The driver's URL and properties for a {@code postgresql://} location, without the password. */
public record JdbcSettings(String url, Map<String, String> properties) {
  /** Throws {@link dev.weir.api.ConfigurationException} if {@code text} is invalid. */
  public static JdbcSettings parseLocation(String text) {
    PostgresLocation location = PostgresLocation.parseLocation(text);
    Map<String, String> properties = new HashMap<>(location.tlsOptions());
    properties.put("user", location.user());
    properties.put("currentSchema", location.schema());
    return new JdbcSettings(location.formatJdbcUrl(), Map.copyOf(properties));
  }
}
