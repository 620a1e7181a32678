package dev.weir.cli.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.internal.DescribingCodec;
import dev.weir.api.internal.FixedLayout;
import dev.weir.api.state.ListState;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.read.StateJson;
import dev.weir.runtime.restore.StateCodecs;
import dev.weir.runtime.worker.ImportManifests;
import dev.weir.state.StateEntry;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Converts between one function's entries and the JSON objects of an export.
 *
 * <p>Invariant: a key or value is written as JSON only if that JSON gives the same value again.
 * Otherwise it is written as {@code NAME_base64}, with a {@code NAME_text} that is never read.
 */
final class EntryJson {
  private final JobShape.OperatorShape shape;
  private final @Nullable Codec<?> keyCodec;
  private final Map<String, StateCodecs> codecsByState;

  /**
   * {@code function} is null if the job's code no longer has it. A later function of that name may
   * have other types, so only those of its codecs are used that can read {@code shape}.
   */
  EntryJson(@Nullable KeyedNode<?, ?, ?> function, JobShape.OperatorShape shape) {
    this.shape = shape;
    Codec<?> declared =
        function == null ? null : shape.adaptKeyCodec(function).partitioning().keyCodec();
    keyCodec = declared != null && declared.canReadKeySchema(shape.keySchema()) ? declared : null;
    codecsByState = function == null ? Map.of() : ImportManifests.listCodecs(function, shape);
  }

  /** Writes nothing for an entry of a reference table or of a dropped state. */
  void writeEntry(StateEntry entry, JsonGenerator json) throws IOException {
    String stateName = entry.stateName();
    if (stateName != null && findState(stateName) == null) return;
    StateCodecs codecs = stateName == null ? null : codecsByState.get(stateName);
    Long time = entry.time();
    json.writeStartObject();
    if (stateName != null) json.writeStringField("state", stateName);
    writeField("key", entry.key(), keyCodec, json);
    if (time != null) json.writeNumberField(stateName == null ? "timer" : "time", time);
    writeField("map_key", entry.mapKey(), codecs == null ? null : codecs.mapKeyCodec(), json);
    writeField("value", entry.value(), codecs == null ? null : codecs.valueCodec(), json);
    json.writeEndObject();
    json.writeRaw('\n');
  }

  private JobShape.@Nullable StateShape findState(String name) {
    JobShape.StateShape state = shape.states().get(name);
    return state != null && ImportManifests.isOwnState(name, state) ? state : null;
  }

  private static <T> void writeField(
      String name, byte @Nullable [] bytes, @Nullable Codec<T> codec, JsonGenerator json)
      throws IOException {
    if (bytes == null) return;
    String text = null;
    if (codec != null) {
      T value = codec.readValue(new ByteArrayInput(bytes));
      try {
        Object content =
            codec instanceof DescribingCodec<T> describing
                ? describing.describeValue(value)
                : value;
        text = new String(StateJson.formatValue(content), UTF_8);
        if (findValueClass(codec) != null
            && Arrays.equals(parseValue(text, codec), encodeValue(value, codec))) {
          json.writeFieldName(name);
          json.writeRawValue(text);
          return;
        }
      } catch (IOException | RuntimeException _) {
        // The value has no JSON form, as a map with record keys.
      }
    }
    json.writeBinaryField(name + "_base64", bytes);
    if (text != null) json.writeStringField(name + "_text", text);
  }

  /** Throws {@link IllegalArgumentException} or {@link IOException} for an invalid line. */
  StateEntry parseEntry(String line) throws IOException {
    Map<String, String> fields = splitFields(line);
    Long timer = takeField(fields, "timer", Long.class);
    byte[] key = takeBytes(fields, "key", keyCodec);
    StateEntry entry =
        timer == null ? takeStateEntry(fields, key) : new StateEntry(null, key, timer, null, null);
    if (fields.isEmpty()) return entry;
    throw new IllegalArgumentException("the row has the unexpected fields " + fields.keySet());
  }

  private StateEntry takeStateEntry(Map<String, String> fields, byte[] key) throws IOException {
    String name = takeField(fields, "state", String.class);
    JobShape.StateShape state = name == null ? null : findState(name);
    StateCodecs codecs = name == null ? null : codecsByState.get(name);
    if (state == null || codecs == null)
      throw new IllegalArgumentException("the function declares no state " + name);
    Long time = state.isTimeMap() ? takeField(fields, "time", Long.class) : null;
    if (state.isTimeMap() && time == null) throw new IllegalArgumentException("time is absent");
    byte[] mapKey =
        codecs.mapKeyCodec() == null ? null : takeBytes(fields, "map_key", codecs.mapKeyCodec());
    return new StateEntry(name, key, time, mapKey, takeBytes(fields, "value", codecs.valueCodec()));
  }

  /** Returns each field's text, so that one parser reads it here and in {@link #writeField}. */
  private static Map<String, String> splitFields(String line) throws IOException {
    Map<String, String> fields = new HashMap<>();
    try (JsonParser parser = StateJson.createParser(line)) {
      if (parser.nextToken() != JsonToken.START_OBJECT)
        throw new IllegalArgumentException("the row is no JSON object");
      for (String name; (name = parser.nextFieldName()) != null; ) {
        parser.nextToken();
        int start = (int) parser.currentTokenLocation().getCharOffset();
        parser.skipChildren().finishToken();
        String value = line.substring(start, (int) parser.currentLocation().getCharOffset());
        if (fields.put(name, value) != null)
          throw new IllegalArgumentException(name + " is repeated");
      }
      if (parser.nextToken() != null)
        throw new IllegalArgumentException("the line continues after its row");
    }
    return fields;
  }

  private static <T> @Nullable T takeField(Map<String, String> fields, String name, Class<T> type)
      throws IOException {
    String value = fields.remove(name);
    if (value == null) return null;
    try (JsonParser parser = StateJson.createParser(value)) {
      return StateJson.readValue(parser, type);
    }
  }

  private static byte[] takeBytes(Map<String, String> fields, String name, @Nullable Codec<?> codec)
      throws IOException {
    byte[] bytes = takeField(fields, name + "_base64", byte[].class);
    if (bytes != null) {
      fields.remove(name + "_text");
      if (codec != null) checkEncoding(name, bytes, codec);
      return bytes;
    }
    String value = fields.remove(name);
    if (value == null || codec == null) throw new IllegalArgumentException(name + " is absent");
    return parseValue(value, codec);
  }

  private static void checkEncoding(String name, byte[] bytes, Codec<?> codec) {
    ByteArrayInput input = new ByteArrayInput(bytes);
    String message = name + "_base64 is not one value of the codec " + codec.getSchema();
    try {
      var _ = codec.readValue(input);
    } catch (RuntimeException failure) {
      throw new IllegalArgumentException(message, failure);
    }
    if (input.getPosition() != bytes.length) throw new IllegalArgumentException(message);
  }

  @SuppressWarnings("unchecked") // The class is that of the codec.
  private static <T> byte[] parseValue(String text, Codec<T> codec) throws IOException {
    try (JsonParser parser = StateJson.createParser(text)) {
      Class<?> type = findValueClass(codec);
      if (type == null)
        throw new IllegalArgumentException(
            "the codec %s reads only Base64".formatted(codec.getSchema()));
      Object value = StateJson.readValue(parser, type);
      if (value == null) throw new IllegalArgumentException("a key or value is null");
      return encodeValue((T) value, codec);
    }
  }

  private static @Nullable Class<?> findValueClass(Codec<?> codec) {
    if (codec instanceof FixedLayout.DerivedType<?> derived) return derived.getValueClass();
    if (codec.equals(Codecs.LONG) || codec.getSchema().equals(ListState.INDEX_SCHEMA))
      return Long.class;
    if (codec.equals(Codecs.STRING)) return String.class;
    return codec.equals(Codecs.BYTES) ? byte[].class : null;
  }

  private static <T> byte[] encodeValue(T value, Codec<T> codec) {
    ByteArrayOutput output = new ByteArrayOutput(64);
    codec.writeValue(value, output);
    return output.toByteArray();
  }
}
