package dev.weir.connectors.kafka.sink.format;

import dev.weir.api.ConfigurationException;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.kafka.sink.client.NamedTopic;
import dev.weir.connectors.kafka.sink.client.OutputTopics;
import dev.weir.connectors.kafka.sink.format.StreamOptions.Partitioner;
import dev.weir.connectors.kafka.source.InputOptions;
import java.net.URI;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * A parsed {@code kafka://HOST:PORT/PREFIX?[STREAM.]NAME=VALUE&...}. No message quotes an invalid
 * value, which may hold a secret by mistake.
 */
public final class OutputOptions {
  private static final String REGISTRY = "registry";

  /** Without a stream, these apply to all streams. */
  private static final List<String> SHARED_NAMES = List.of("partitioner", "key-format", "format");

  private static final List<String> STREAM_NAMES = List.of("topic", "record-name", "subject");

  private final KafkaLocation location;
  private final Map<String, String> valuesByName = new HashMap<>();
  private final Set<String> streamNames = new TreeSet<>();

  /** Parses {@code text}, or throws {@link ConfigurationException}. */
  public OutputOptions(String text) {
    String[] parts = text.split("\\?", 2);
    location = KafkaLocation.parseLocation(text.contains("@") ? text : parts[0]);
    if (parts.length == 1) return;
    for (String option : parts[1].split("&", -1)) addOption(option.split("=", 2));
    var _ = findRegistry();
    var _ = getStreamOptions("");
    Set<String> topics = new HashSet<>();
    for (String stream : streamNames) {
      String topic = getStreamOptions(stream).topic();
      if (topic != null && !topics.add(topic))
        throw createError(stream + ".topic", "another stream has that topic");
    }
  }

  private void addOption(String[] pair) {
    int dotIndex = pair[0].lastIndexOf('.');
    String name = pair[0].substring(dotIndex + 1);
    boolean isKnown =
        SHARED_NAMES.contains(name)
            || (dotIndex < 0 ? name.equals(REGISTRY) : STREAM_NAMES.contains(name));
    if (pair.length < 2 || pair[1].isEmpty() || dotIndex == 0 || !isKnown) {
      throw new ConfigurationException(
          "An option of %s is not NAME=VALUE with one of the names registry, [STREAM.]%s, STREAM.%s"
              .formatted(
                  location,
                  String.join(", [STREAM.]", SHARED_NAMES),
                  String.join(", STREAM.", STREAM_NAMES)));
    }
    if (valuesByName.put(pair[0], pair[1]) != null) throw createError(pair[0], "it is repeated");
    if (dotIndex > 0) streamNames.add(pair[0].substring(0, dotIndex));
  }

  public KafkaLocation getLocation() {
    return location;
  }

  public Optional<URI> findRegistry() {
    return findOption(REGISTRY, InputOptions::parseRegistryUrl);
  }

  /** Throws {@link ConfigurationException} if an option names a stream that the sink lacks. */
  public void checkStreamNames(List<String> knownNames) {
    for (String stream : streamNames) {
      if (!knownNames.contains(stream)) {
        throw new ConfigurationException(
            "%s has options for the stream %s, but its streams are %s"
                .formatted(location, stream, knownNames));
      }
    }
  }

  /** A named topic gets Kafka's partitioner by default, with which its earlier keys were placed. */
  public StreamOptions getStreamOptions(String stream) {
    Optional<String> topic = findOption(stream + ".topic", this::checkTopic);
    ValueFormat format = findChoice(stream, "format", ValueFormat.class).orElse(ValueFormat.JSON);
    if (format != ValueFormat.JSON && findRegistry().isEmpty())
      throw createError(
          REGISTRY,
          "it is missing, and the format " + StreamOptions.formatChoice(format) + " needs it");
    Function<String, String> checkHasSchema =
        text -> {
          if (format != ValueFormat.JSON) return text;
          throw new IllegalArgumentException("expected no such option for the format json");
        };
    return new StreamOptions(
        topic.orElse(null),
        findChoice(stream, "partitioner", Partitioner.class)
            .orElse(topic.isPresent() ? Partitioner.MURMUR2 : Partitioner.WEIR),
        findChoice(stream, "key-format", KeyFormat.class).orElse(KeyFormat.TEXT),
        format,
        findOption(stream + ".record-name", checkHasSchema).orElse(null),
        findOption(stream + ".subject", checkHasSchema).orElse(null));
  }

  /** Returns the topics by stream, without their start offsets. */
  public Map<String, NamedTopic> listNamedTopics() {
    Map<String, NamedTopic> topics = new HashMap<>();
    for (String stream : streamNames) {
      String topic = getStreamOptions(stream).topic();
      if (topic != null) topics.put(stream, new NamedTopic(topic, Map.of()));
    }
    return topics;
  }

  /** Refuses a named topic that the job also reads or writes through {@code flag}. */
  public void checkOtherLocation(String flag, String text) {
    String servers = location.toString().substring(0, location.toString().lastIndexOf('/') + 1);
    if (!text.startsWith(servers)) return;
    List<String> parts = List.of(text.substring(servers.length()).split("[?&]", -1));
    for (String stream : streamNames) {
      String topic = getStreamOptions(stream).topic();
      if (topic == null) continue;
      boolean isRead = !flag.startsWith("output") && parts.getFirst().equals(topic);
      if (isRead || parts.stream().anyMatch(part -> part.endsWith(".topic=" + topic)))
        throw createError(
            stream + ".topic", "the job also uses the topic %s in --%s".formatted(topic, flag));
    }
  }

  private String checkTopic(String name) {
    if (name.startsWith(location.name() + ".")) {
      throw new IllegalArgumentException(
          "expected a name that does not start with %s., which is reserved for the default topics"
              .formatted(location.name()));
    }
    return OutputTopics.checkTopicName(name);
  }

  private <E extends Enum<E>> Optional<E> findChoice(String stream, String name, Class<E> type) {
    E[] choices = type.getEnumConstants();
    List<String> texts = Arrays.stream(choices).map(StreamOptions::formatChoice).toList();
    Function<String, E> parser =
        text -> choices[texts.indexOf(InputOptions.checkChoice(text, texts))];
    return findOption(stream + "." + name, parser).or(() -> findOption(name, parser));
  }

  private <T> Optional<T> findOption(String name, Function<String, T> parser) {
    try {
      return Optional.ofNullable(valuesByName.get(name)).map(InputOptions::decodeValue).map(parser);
    } catch (IllegalArgumentException exception) {
      throw createError(name, String.valueOf(exception.getMessage()));
    }
  }

  private ConfigurationException createError(String name, String cause) {
    return new ConfigurationException(
        "Invalid option %s of %s: %s".formatted(name, location, cause));
  }
}
