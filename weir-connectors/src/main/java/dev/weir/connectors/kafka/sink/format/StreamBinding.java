package dev.weir.connectors.kafka.sink.format;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.api.JobHaltedException;
import dev.weir.connectors.kafka.sink.client.NamedTopic;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What each checkpoint saves of a stream that has options, as JSON. It is a part of the manifest's
 * format.
 *
 * @param startOffsets see {@link NamedTopic}
 * @param schema null for JSON values
 */
public record StreamBinding(
    StreamOptions options, Map<Integer, Long> startOffsets, @Nullable RegisteredSchema schema) {
  public static final StreamBinding DEFAULT =
      new StreamBinding(StreamOptions.DEFAULT, Map.of(), null);

  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * The schema of the stream's values.
   *
   * @param columns the name, type and nullability of each column from which it was derived
   * @param fieldCodes see {@link dev.weir.connectors.registry.DerivedSchema}
   */
  public record RegisteredSchema(
      String registry, int id, List<String> columns, List<Integer> fieldCodes) {}

  /** An empty {@code text} is {@link #DEFAULT}. */
  public static StreamBinding parseBinding(String text) {
    try {
      return text.isEmpty() ? DEFAULT : JSON.readValue(text, StreamBinding.class);
    } catch (JsonProcessingException exception) {
      throw new JobHaltedException(
          "The checkpoint has options of an output stream that are not those of a Kafka output. Resume with the --output and the release that saved it. Cause: "
              + exception.getOriginalMessage());
    }
  }

  public String formatBinding() {
    return equals(DEFAULT) ? "" : JSON.valueToTree(this).toString();
  }

  public Optional<NamedTopic> findTopic() {
    return Optional.ofNullable(options.topic()).map(name -> new NamedTopic(name, startOffsets));
  }

  public RecordFormat createRecordFormat() {
    return schema == null
        ? new RecordFormat(options.keyFormat(), ValueFormat.JSON, 0, List.of())
        : new RecordFormat(
            options.keyFormat(), options.valueFormat(), schema.id(), schema.fieldCodes());
  }
}
