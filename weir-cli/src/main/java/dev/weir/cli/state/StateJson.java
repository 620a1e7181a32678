package dev.weir.cli.state;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.weir.runtime.checkpoint.RecordJson;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Shows a job's own types as JSON, by their fields, so that they need no printing code. */
final class StateJson {
  private static final ObjectMapper MAPPER =
      RecordJson.createMapperBuilder()
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .addModule(
              new SimpleModule()
                  .addDeserializer(LocalDate.class, new TextDeserializer<>(LocalDate::parse))
                  .addDeserializer(Instant.class, new TextDeserializer<>(Instant::parse))
                  .addSerializer(TemporalAccessor.class, ToStringSerializer.instance)
                  .addSerializer(TemporalAmount.class, ToStringSerializer.instance))
          .build();

  static {
    MAPPER.getSerializerProvider().setNullKeySerializer(new NullKeySerializer());
  }

  private static final class TextDeserializer<T> extends JsonDeserializer<T> {
    private final Function<String, T> textParser;

    TextDeserializer(Function<String, T> textParser) {
      this.textParser = textParser;
    }

    @Override
    public T deserialize(JsonParser parser, DeserializationContext context) throws IOException {
      return textParser.apply(parser.getText());
    }
  }

  private static final class NullKeySerializer extends JsonSerializer<Object> {
    @Override
    public void serialize(Object key, JsonGenerator generator, SerializerProvider provider)
        throws IOException {
      generator.writeFieldName("null");
    }
  }

  private StateJson() {}

  static byte[] formatValue(@Nullable Object value) throws IOException {
    return MAPPER.writeValueAsBytes(value);
  }

  /** Returns a generator that separates no top-level values. */
  static JsonGenerator createGenerator(OutputStream output) throws IOException {
    return MAPPER.createGenerator(output).setRootValueSeparator(null);
  }

  static JsonParser createParser(String json) throws IOException {
    return MAPPER.createParser(json);
  }

  static <T> @Nullable T readValue(JsonParser parser, Class<T> type) throws IOException {
    return MAPPER.readValue(parser, type);
  }

  static JsonNode convertValue(Object value) {
    return MAPPER.valueToTree(value);
  }

  static <T> T parseValue(String json, Class<T> type) throws IOException {
    try {
      return MAPPER.readValue(json, type);
    } catch (JsonProcessingException exception) {
      throw new IOException("expected a JSON value of the type " + type.getSimpleName(), exception);
    }
  }
}
