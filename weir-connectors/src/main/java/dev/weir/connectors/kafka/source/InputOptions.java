package dev.weir.connectors.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.ConfigurationException;
import dev.weir.api.internal.FieldNames;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.registry.SchemaId;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A parsed {@code kafka://HOST:PORT/TOPIC?NAME=VALUE&...}. No message quotes a value, which may
 * hold a secret by mistake.
 */
public final class InputOptions {
  private static final List<String> NAMES =
      List.of(
          "start",
          "group",
          "follow",
          "final-checkpoint",
          "format",
          "key-format",
          "message-index",
          "key-message-index",
          "registry",
          "schema-ids",
          "key-schema-ids",
          "subject",
          "key-subject",
          "invalid-schema-ids",
          "invalid-avro-records",
          "avro-units",
          "record-selection",
          "key-record-selection");

  private final KafkaLocation location;
  private final Map<String, String> valuesByName = new HashMap<>();

  /** Parses {@code text}, or throws {@link ConfigurationException}. */
  public InputOptions(String text) {
    String[] parts = text.split("\\?", 2);
    // A password with a question mark would otherwise be quoted in parts.
    location = KafkaLocation.parseLocation(text.contains("@") ? text : parts[0]);
    if (parts.length == 1) return;
    for (String option : parts[1].split("&", -1)) {
      String[] pair = option.split("=", 2);
      if (pair.length < 2 || pair[1].isEmpty() || !NAMES.contains(pair[0])) {
        throw new ConfigurationException(
            "An option of %s is not NAME=VALUE with one of the names %s"
                .formatted(location, String.join(", ", NAMES)));
      }
      if (valuesByName.put(pair[0], pair[1]) != null) throw createError(pair[0], "it is repeated");
    }
    if (findFinalCheckpoint().isPresent() && !followsCommits())
      throw createError("final-checkpoint", "it needs the option follow");
  }

  /** Returns the options that {@link RecordDecoding} saves, in a fixed order. */
  public String describeSavedOptions() {
    return Stream.of("format", "key-format", "message-index", "key-message-index")
        .flatMap(name -> findOption(name, text -> name + "=" + text).stream())
        .collect(Collectors.joining("&"));
  }

  public boolean followsCommits() {
    return valuesByName.containsKey("follow");
  }

  /** Returns the options of the commits topic that the option {@code follow} selects. */
  public InputOptions createCommitOptions(String formatName) {
    String prefix = findOption("follow", text -> text).orElseThrow();
    if (!location.name().startsWith(prefix + "."))
      throw createError("follow", "expected the PREFIX of a job's output topic PREFIX.STREAM");
    if (findOption("start", StartPosition::parsePosition).orElse(null)
        instanceof StartPosition.AtOffsets)
      throw createError("start", "with follow, expected earliest, latest or a time");
    String text = location.toString();
    return new InputOptions(
        "%s/%s.commits?format=%s&start=%s"
            .formatted(
                text.substring(0, text.lastIndexOf('/')),
                prefix,
                formatName,
                valuesByName.getOrDefault("start", "earliest")));
  }

  /** Returns the checkpoint with which the followed job is declared to have finished. */
  public Optional<Long> findFinalCheckpoint() {
    return findOption(
        "final-checkpoint",
        text -> {
          if (!text.matches("\\d{1,18}")) throw new IllegalArgumentException("expected a number");
          return Long.valueOf(text);
        });
  }

  public KafkaLocation getLocation() {
    return location;
  }

  /** {@code parser} throws {@link IllegalArgumentException} with what it expects. */
  <T> Optional<T> findOption(String name, Function<String, T> parser) {
    try {
      return Optional.ofNullable(valuesByName.get(name)).map(InputOptions::decodeValue).map(parser);
    } catch (IllegalArgumentException exception) {
      throw createError(name, String.valueOf(exception.getMessage()));
    }
  }

  public ConfigurationException createError(String name, String cause) {
    return new ConfigurationException(
        "Invalid option %s of %s: %s".formatted(name, location, cause));
  }

  public static String checkChoice(String text, List<String> choices) {
    if (!choices.contains(text)) {
      throw new IllegalArgumentException("expected " + String.join(" or ", choices));
    }
    return text;
  }

  public static URI parseRegistryUrl(String text) {
    try {
      if (text.matches("https?://[^@?#,]+")) return new URI(text).parseServerAuthority();
    } catch (URISyntaxException _) {
      // Its message quotes the text.
    }
    throw new IllegalArgumentException(
        "expected http[s]://HOST[:PORT][/PATH]; credentials belong in --kafka-config FILE");
  }

  static Set<SchemaId> parseSchemaIds(String text) {
    return parseNames(text).stream()
        .map(id -> parseSchemaId(id, "expected ID[,ID]"))
        .collect(Collectors.toSet());
  }

  static Set<String> parseNames(String text) {
    return Set.copyOf(Arrays.asList(text.split(",", -1)));
  }

  /** Returns the record's name by schema id. It is empty for an id that has none. */
  static Map<SchemaId, String> parseRecordNames(String text) {
    String expectation = "expected ID[:RECORD][,ID[:RECORD]], with one record for each id";
    return parsePairs(text, id -> parseSchemaId(id, expectation), expectation);
  }

  /** Returns the unit by the path of its field. */
  static Map<String, String> parseUnits(String text) {
    String expectation = "expected FIELD:UNIT[,FIELD:UNIT], with one unit for each field";
    Map<String, String> unitsByPath = parsePairs(text, FieldNames::normalizeName, expectation);
    if (unitsByPath.containsValue("")) throw new IllegalArgumentException(expectation);
    return unitsByPath;
  }

  private static <K> Map<K, String> parsePairs(
      String text, Function<String, K> keyParser, String expectation) {
    Map<K, String> valuesByKey = new LinkedHashMap<>();
    for (String entry : text.split(",", -1)) {
      String[] parts = entry.split(":", 2);
      String value = parts.length == 1 ? "" : parts[1];
      if (!valuesByKey.computeIfAbsent(keyParser.apply(parts[0]), _ -> value).equals(value))
        throw new IllegalArgumentException(expectation);
    }
    return valuesByKey;
  }

  private static SchemaId parseSchemaId(String text, String expectation) {
    try {
      return SchemaId.parseId(text);
    } catch (IllegalArgumentException _) {
      throw new IllegalArgumentException(expectation); // Its message quotes the text.
    }
  }

  static List<Integer> parseMessageIndexes(String text) {
    if (!text.matches("\\d{1,9}(\\.\\d{1,9}){0,99}"))
      throw new IllegalArgumentException("expected INDEX[.INDEX]");
    return Arrays.stream(text.split("\\.", -1)).map(Integer::valueOf).toList();
  }

  /** A plus sign stands for itself, as in the offset of a time. */
  public static String decodeValue(String text) {
    try {
      return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException _) {
      throw new IllegalArgumentException("expected two hexadecimal digits after %");
    }
  }
}
