package dev.weir.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Durations;
import dev.weir.connectors.postgres.JdbcSettings;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A parsed output URI. It holds no secret, and no parse error repeats the URI, which may hold one.
 *
 * @param catalog the URL of a REST catalog, or the {@code postgresql://} location of a JDBC catalog
 * @param timeColumns for each stream that is partitioned by day, the column that has its time
 * @param configFile the file with further properties of the catalog client
 */
public record IcebergLocation(
    String namespace,
    String catalog,
    String catalogName,
    @Nullable String warehouse,
    Map<String, String> timeColumns,
    Duration commitInterval,
    int maxShardCount,
    @Nullable Path configFile) {
  static final String NAME_PATTERN = "[A-Za-z_][\\w-]{0,127}";

  private static final List<String> OPTION_NAMES =
      List.of(
          "catalog",
          "warehouse",
          "partition",
          "commit_interval",
          "shards",
          "catalog_name",
          "config");
  private static final Pattern URI =
      Pattern.compile(
          "iceberg://(?<namespace>%1$s(\\.%1$s)*)\\?(?<query>.+)".formatted(NAME_PATTERN));
  private static final Pattern REST_URL = Pattern.compile("https?://[^/@?#]+(/[^?#]*)?");
  private static final Duration MAX_COMMIT_INTERVAL = Duration.ofHours(1);

  /** Parses {@code location}, and makes its paths absolute with {@code pathResolver}. */
  public static IcebergLocation parseLocation(
      String location, Function<String, Path> pathResolver) {
    Matcher uri = URI.matcher(location);
    if (!uri.matches())
      throw createSyntaxException("the namespace or the options are missing or malformed");
    Map<String, String> options = parseOptions(uri.group("query"));
    String catalog = options.getOrDefault("catalog", "");
    String warehouse = options.get("warehouse");
    if (isJdbcCatalog(catalog)) {
      var _ = JdbcSettings.parseLocation(catalog);
      warehouse = resolveWarehouse(warehouse, pathResolver);
    } else if (!REST_URL.matcher(catalog).matches()) {
      throw createSyntaxException(
          "catalog must be https://HOST[/PATH], http://HOST[/PATH] or postgresql://USER@HOST/DATABASE, with no password");
    }
    String shardCount = options.getOrDefault("shards", "4");
    if (!shardCount.matches("[1-9]\\d{0,2}"))
      throw createSyntaxException("shards must be between 1 and 999");
    String configFile = options.get("config");
    return new IcebergLocation(
        uri.group("namespace"),
        catalog,
        options.getOrDefault("catalog_name", "weir"),
        warehouse,
        parseTimeColumns(options.get("partition")),
        parseCommitInterval(options.getOrDefault("commit_interval", "1m")),
        Integer.parseInt(shardCount),
        configFile == null ? null : pathResolver.apply(configFile));
  }

  static boolean isJdbcCatalog(String catalog) {
    return catalog.startsWith("postgresql://");
  }

  String describeLocation() {
    return "iceberg://" + namespace + "?catalog=" + catalog;
  }

  private static Map<String, String> parseOptions(String query) {
    Map<String, String> options = new HashMap<>();
    for (String option : query.split("&", -1)) {
      String[] parts = option.split("=", 2);
      if (parts.length != 2
          || parts[1].isEmpty()
          || !OPTION_NAMES.contains(parts[0])
          || options.put(parts[0], decodeComponent(parts[1])) != null) {
        throw createSyntaxException("an option is unknown, empty or repeated");
      }
    }
    return options;
  }

  private static String decodeComponent(String text) {
    try {
      return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException _) {
      throw createSyntaxException("a percent sign is not followed by two hexadecimal digits");
    }
  }

  private static String resolveWarehouse(
      @Nullable String warehouse, Function<String, Path> pathResolver) {
    if (warehouse != null && warehouse.matches("s3://[^/@]+(/.*)?")) return warehouse;
    if (warehouse == null || warehouse.contains("://"))
      throw createSyntaxException(
          "a JDBC catalog needs warehouse=s3://BUCKET/PREFIX or warehouse=DIRECTORY");
    return "file://" + pathResolver.apply(warehouse);
  }

  private static Map<String, String> parseTimeColumns(@Nullable String text) {
    Map<String, String> columns = new HashMap<>();
    for (String entry : text == null ? new String[0] : text.split(",", -1)) {
      String[] parts = entry.split("\\.", 2);
      if (parts.length != 2 || columns.put(parts[0], parts[1]) != null)
        throw createSyntaxException("partition must be STREAM.COLUMN[,...], with each stream once");
    }
    return Map.copyOf(columns);
  }

  private static Duration parseCommitInterval(String text) {
    String cause = "commit_interval must be a duration of at most 1h, such as 30s";
    Duration interval;
    try {
      interval = Durations.parseDuration(text);
    } catch (RuntimeException _) {
      throw createSyntaxException(cause);
    }
    if (interval.compareTo(MAX_COMMIT_INTERVAL) > 0) throw createSyntaxException(cause);
    return interval;
  }

  private static ConfigurationException createSyntaxException(String cause) {
    return new ConfigurationException(
        "Invalid Iceberg output: %s. Expected iceberg://NAMESPACE?catalog=CATALOG[&OPTION=VALUE...] with the options %s"
            .formatted(cause, String.join(", ", OPTION_NAMES.subList(1, OPTION_NAMES.size()))));
  }
}
