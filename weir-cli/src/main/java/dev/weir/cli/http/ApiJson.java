package dev.weir.cli.http;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.runtime.checkpoint.RecordJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/**
 * The JSON form of the API and of {@code --json}: snake-case names, lower-case enumerations, and
 * {@code leader} for {@code isLeader}.
 */
public final class ApiJson {
  private static final ObjectMapper MAPPER =
      RecordJson.createMapperBuilder()
          .propertyNamingStrategy(new FieldNames())
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .build();

  private static final ObjectMapper RESPONSE_MAPPER = createResponseMapper();

  private ApiJson() {}

  private static ObjectMapper createResponseMapper() {
    ObjectMapper mapper = MAPPER.copy();
    for (Class<?> type : List.of(List.class, Map.class))
      mapper.configOverride(type).setSetterInfo(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY));
    return mapper;
  }

  public static String formatJson(Object value) {
    try {
      return MAPPER.writeValueAsString(value);
    } catch (JsonProcessingException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static ObjectNode convertToTree(Record value) {
    return MAPPER.valueToTree(value);
  }

  /** Parses a request or a file. An unknown field is an error. */
  public static <T> T parseStrictly(byte[] json, Class<T> type) throws IOException {
    T value = MAPPER.readValue(json, type);
    if (value == null) throw new JsonParseException("expected a JSON object, found null");
    return value;
  }

  /**
   * Parses a response. Unknown fields are ignored, so that a newer server may add some, and a list
   * or map that an older server lacks is empty.
   */
  static <T> T parseResponse(byte[] json, Class<T> type) {
    try {
      return RESPONSE_MAPPER
          .readerFor(type)
          .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .readValue(json);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static final class FieldNames extends PropertyNamingStrategies.SnakeCaseStrategy {
    private static final long serialVersionUID = 1;

    @Override
    public String translate(String name) {
      return super.translate(name).replaceFirst("^is_", "");
    }
  }
}
