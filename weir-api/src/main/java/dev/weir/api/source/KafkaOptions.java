package dev.weir.api.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Instant;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A job's defaults for the options of a {@code kafka://} input. An option in the location replaces
 * its default, and another kind of location ignores them all. Immutable.
 */
public final class KafkaOptions {
  private final SortedMap<String, String> valuesByName = new TreeMap<>();

  /** Starts a new job after the records that exist when it is submitted. */
  public KafkaOptions withStartAtEnd() {
    return withOption("start", "latest");
  }

  /** Starts a new job at each partition's first record whose timestamp is not before a time. */
  public KafkaOptions withStartTime(Instant time) {
    return withOption("start", time.toString());
  }

  /** Starts a new job at these offsets, and each other partition at its first offset. */
  public KafkaOptions withStartOffsets(Map<Integer, Long> offsetsByPartition) {
    if (offsetsByPartition.isEmpty()) return withOption("start", "earliest");
    return withOption(
        "start",
        new TreeMap<>(offsetsByPartition)
            .entrySet().stream()
                .map(entry -> entry.getKey() + ":" + entry.getValue())
                .collect(Collectors.joining(",")));
  }

  /** Commits published offsets to a consumer group, for lag monitors. They are never read back. */
  public KafkaOptions withConsumerGroup(String groupId) {
    return withOption("group", groupId);
  }

  /** Sets the encoding of values, such as {@code json} or {@code confluent-avro}. */
  public KafkaOptions withFormat(String formatName) {
    return withOption("format", formatName);
  }

  /** Sets the encoding that {@link Message#decodeKey} reads, if it is not that of the values. */
  public KafkaOptions withKeyFormat(String formatName) {
    return withOption("key-format", formatName);
  }

  /**
   * Sets the type of {@code confluent-protobuf} values: {@code 1} is their schema's second message,
   * and {@code 1.0} the first message that is declared in that one. The default is {@code 0}.
   */
  public KafkaOptions withMessageIndex(String indexes) {
    return withOption("message-index", indexes);
  }

  /** Like {@link #withMessageIndex}, for keys. */
  public KafkaOptions withKeyMessageIndex(String indexes) {
    return withOption("key-message-index", indexes);
  }

  /**
   * Sets whether the {@code name} or the {@code fields} of a value with a schema id select its
   * record in {@link InputFormat#forSealedInterface(Class)}, if {@code schema-ids} does not. By
   * default the name does, and the job halts if the schema also has the fields of another record.
   */
  public KafkaOptions withRecordSelection(String rule) {
    return withOption("record-selection", rule);
  }

  /** Sets the URL of the Schema Registry, without credentials. */
  public KafkaOptions withSchemaRegistry(String url) {
    return withOption("registry", url);
  }

  /** Returns {@code location} with each of these options that it lacks. */
  public String applyToLocation(String location) {
    if (!location.startsWith("kafka://")) return location;
    StringBuilder result = new StringBuilder(location);
    valuesByName.forEach(
        (name, value) -> {
          if (location.contains("?" + name + "=") || location.contains("&" + name + "=")) return;
          result
              .append(result.indexOf("?") < 0 ? '?' : '&')
              .append(name)
              .append('=')
              .append(URLEncoder.encode(value, UTF_8).replace("+", "%20"));
        });
    return result.toString();
  }

  private KafkaOptions withOption(String name, String value) {
    KafkaOptions options = new KafkaOptions();
    options.valuesByName.putAll(valuesByName);
    options.valuesByName.put(name, value);
    return options;
  }
}
