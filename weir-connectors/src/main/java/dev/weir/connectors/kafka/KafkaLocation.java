package dev.weir.connectors.kafka;

import dev.weir.api.ConfigurationException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;

/**
 * A parsed {@code kafka://HOST:PORT[,HOST:PORT]/NAME}.
 *
 * @param servers the unresolved bootstrap addresses
 * @param name the topic of an input, or the topic prefix of an output
 * @param cluster is shared by the clients of this instance. Each source and sink has its own.
 */
public record KafkaLocation(List<InetSocketAddress> servers, String name, ClusterView cluster) {
  public static final int MAX_TOPIC_NAME_LENGTH = 249;

  private static final String PREFIX = "kafka://";
  private static final Pattern SERVER =
      Pattern.compile("(?:([\\w.-]+)|\\[([\\w:.%]+)]):(\\d{1,5})");

  public KafkaLocation {
    servers = List.copyOf(servers);
  }

  /** Parses {@code text}, or throws {@link ConfigurationException}. */
  public static KafkaLocation parseLocation(String text) {
    if (text.contains("@") || text.contains("?")) { // The text may hold a secret: do not echo it.
      throw new ConfigurationException(
          "A Kafka location cannot have credentials or options; put them in --kafka-config FILE");
    }
    if (!text.regionMatches(true, 0, PREFIX, 0, PREFIX.length())) {
      throw createError(text, "the scheme is not kafka");
    }
    int slashIndex = text.indexOf('/', PREFIX.length());
    String name = slashIndex < 0 ? "" : text.substring(slashIndex + 1);
    if (name.isEmpty()) {
      throw createError(text, "the topic name is missing");
    }
    if (name.length() > MAX_TOPIC_NAME_LENGTH || !name.matches("(?!\\.\\.?$)[\\w.-]+")) {
      throw createError(
          text, "a topic name has at most 249 ASCII letters, digits, '.', '_' and '-'");
    }
    List<InetSocketAddress> servers = new ArrayList<>();
    for (String server : text.substring(PREFIX.length(), slashIndex).split(",", -1)) {
      Matcher matcher = SERVER.matcher(server);
      int port = matcher.matches() ? Integer.parseInt(matcher.group(3)) : 0;
      if (port < 1 || port > 65_535) {
        throw createError(text, "'" + server + "' is not HOST:PORT with a port of 1 to 65535");
      }
      String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
      servers.add(InetSocketAddress.createUnresolved(host, port));
    }
    return new KafkaLocation(servers, name, new ClusterView());
  }

  /** Returns the value for the client property {@code bootstrap.servers}. */
  public String getBootstrapServers() {
    return servers.stream()
        .map(server -> formatAddress(server.getHostString(), server.getPort()))
        .collect(Collectors.joining(","));
  }

  /** Returns whether the user has named the address of {@code broker}. */
  boolean isBootstrapServer(Node broker) {
    return servers.contains(InetSocketAddress.createUnresolved(broker.host(), broker.port()));
  }

  @Override
  public String toString() {
    return PREFIX + getBootstrapServers() + "/" + name;
  }

  public static String formatAddress(String host, int port) {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }

  private static ConfigurationException createError(String text, String cause) {
    return new ConfigurationException(
        "Invalid location %s: %s; expected kafka://HOST:PORT[,HOST:PORT]/NAME"
            .formatted(text, cause));
  }
}
