package dev.weir.connectors.kafka.sink.format;

import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * What a stream's consumers depend on, so none of it changes once the stream has rows.
 *
 * @param topic null for {@code PREFIX.<stream>}
 * @param recordName the full name of the Avro record or Protobuf message; null for the stream's
 *     name
 * @param subject null for {@code TOPIC-value}
 */
public record StreamOptions(
    @Nullable String topic,
    Partitioner partitioner,
    KeyFormat keyFormat,
    ValueFormat valueFormat,
    @Nullable String recordName,
    @Nullable String subject) {
  public static final StreamOptions DEFAULT =
      new StreamOptions(null, Partitioner.WEIR, KeyFormat.TEXT, ValueFormat.JSON, null, null);

  /** The names are stored. */
  public enum Partitioner {
    /** The hash of the engine's shuffle, with which a task writes to few partitions. */
    WEIR,

    /** The choice of the stock Java producer. */
    MURMUR2
  }

  /** Returns empty if the engine chooses the partitions. */
  public <T> Optional<ToIntFunction<T>> createPartitioner(
      OutputSchema<T> stream, int partitionCount) {
    if (partitioner == Partitioner.WEIR || stream.keyColumns().isEmpty()) return Optional.empty();
    Column<T> column = stream.keyColumns().getFirst();
    return Optional.of(row -> computePartition(keyFormat.encodeKey(column, row), partitionCount));
  }

  /** Returns the choice of {@link Partitioner#MURMUR2}. */
  public static int computePartition(byte[] key, int partitionCount) {
    return Utils.toPositive(Utils.murmur2(key)) % partitionCount;
  }

  /** Returns the values by option name, as a location spells them. */
  public Map<String, String> describeOptions() {
    Map<String, String> values = new LinkedHashMap<>();
    values.put("topic", Objects.requireNonNullElse(topic, "(default)"));
    values.put("partitioner", formatChoice(partitioner));
    values.put("key-format", formatChoice(keyFormat));
    values.put("format", formatChoice(valueFormat));
    values.put("record-name", Objects.requireNonNullElse(recordName, "(default)"));
    values.put("subject", Objects.requireNonNullElse(subject, "(default)"));
    return values;
  }

  static String formatChoice(Enum<?> choice) {
    return choice.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
