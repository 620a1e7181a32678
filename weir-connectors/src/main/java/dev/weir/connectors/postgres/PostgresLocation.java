package dev.weir.connectors.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.ConfigurationException;
import dev.weir.api.internal.PostgresPasswords;
import dev.weir.connectors.PlainHttp;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A parsed output URI. It holds no secret, and no parse error repeats the URI, which may hold one.
 *
 * @param writerCount the connections that write upserts; above 1, they use {@link RowVersions}
 * @param tlsOptions the driver's TLS properties
 */
record PostgresLocation(
    String user,
    String host,
    int port,
    String database,
    String schema,
    int writerCount,
    Map<String, String> tlsOptions) {
  private static final int DEFAULT_PORT = 5432;
  private static final int MAX_WRITER_COUNT = 64;
  private static final int MAX_PORT = 65_535;
  private static final List<String> OPTION_NAMES =
      List.of("schema", "writers", "sslmode", "sslrootcert", "sslcert", "sslkey");
  private static final Pattern URI =
      Pattern.compile(
          "postgresql://(?<user>[^:@/?]+)@(?<host>[\\w.-]+|\\[[\\p{XDigit}:.]+])(?::(?<port>\\d{1,5}))?"
              + "/(?<database>[^/?@]+)(?:\\?(?<query>.+))?");

  static PostgresLocation parseLocation(String location) {
    if (PostgresPasswords.containsPassword(location)) {
      throw new ConfigurationException(
          "A postgresql:// output must not contain a password, because it is saved with the job. Set PGPASSWORD or use ~/.pgpass on every coordinator and worker.");
    }
    Matcher uri = URI.matcher(location);
    if (!uri.matches()) throw createSyntaxException();
    int port = uri.group("port") == null ? DEFAULT_PORT : Integer.parseInt(uri.group("port"));
    if (port < 1 || port > MAX_PORT) throw createSyntaxException();
    Map<String, String> options = new HashMap<>();
    if (uri.group("query") != null) {
      for (String option : uri.group("query").split("&", -1)) {
        String[] parts = option.split("=", 2);
        if (parts.length != 2
            || !OPTION_NAMES.contains(parts[0])
            || options.put(parts[0], decodeComponent(parts[1])) != null) {
          throw createSyntaxException();
        }
      }
    }
    // The driver's default would send the password and the rows to an unverified server.
    if (!PlainHttp.LOOPBACK_HOST.matcher(uri.group("host")).matches()) {
      options.putIfAbsent("sslmode", "verify-full");
    }
    String schema = Objects.requireNonNullElse(options.remove("schema"), "public");
    Identifiers.checkIdentifier(schema);
    String writers = Objects.requireNonNullElse(options.remove("writers"), "1");
    if (!writers.matches("[1-9]\\d?") || Integer.parseInt(writers) > MAX_WRITER_COUNT) {
      throw new ConfigurationException(
          "Invalid option writers of a PostgreSQL output; expected 1 to " + MAX_WRITER_COUNT);
    }
    return new PostgresLocation(
        decodeComponent(uri.group("user")),
        uri.group("host"),
        port,
        decodeComponent(uri.group("database")),
        schema,
        Integer.parseInt(writers),
        Map.copyOf(options));
  }

  String formatJdbcUrl() {
    return "jdbc:postgresql://" + host + ":" + port + "/" + URLEncoder.encode(database, UTF_8);
  }

  String describeLocation() {
    return "postgresql://%s@%s:%s/%s?schema=%s".formatted(user, host, port, database, schema);
  }

  private static String decodeComponent(String text) {
    try {
      return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException _) {
      throw createSyntaxException();
    }
  }

  private static ConfigurationException createSyntaxException() {
    return new ConfigurationException(
        "Invalid PostgreSQL output; expected postgresql://USER@HOST[:PORT]/DATABASE[?OPTION=VALUE&...] with the options "
            + String.join(", ", OPTION_NAMES));
  }
}
