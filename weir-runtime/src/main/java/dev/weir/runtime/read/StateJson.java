package dev.weir.runtime.read;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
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
public final class StateJson {
  private static final ObjectMapper MAPPER = createMapper();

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

  /** Returns a mapper with its own cache of classes. */
  public static ObjectMapper createMapper() {
    ObjectMapper mapper =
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
    mapper.getSerializerProvider().setNullKeySerializer(new NullKeySerializer());
    return mapper;
  }

  /** Returns a mapper that names fields in snake case, like the columns of output streams. */
  static ObjectMapper createAnswerMapper() {
    return createMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
  }

  public static byte[] formatValue(@Nullable Object value) throws IOException {
    return MAPPER.writeValueAsBytes(value);
  }

  /** Returns a generator that separates no top-level values. */
  public static JsonGenerator createGenerator(OutputStream output) throws IOException {
    return MAPPER.createGenerator(output).setRootValueSeparator(null);
  }

  public static JsonParser createParser(String json) throws IOException {
    return MAPPER.createParser(json);
  }

  public static <T> @Nullable T readValue(JsonParser parser, Class<T> type) throws IOException {
    return MAPPER.readValue(parser, type);
  }

  public static JsonNode convertValue(Object value) {
    return MAPPER.valueToTree(value);
  }
}
