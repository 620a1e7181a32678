package dev.weir.runtime.checkpoint;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;

/** Converts between Java records and JSON objects that have exactly their components. */
public final class RecordJson {
  private static final ObjectMapper MAPPER = createMapperBuilder().build();

  private RecordJson() {}

  /**
   * A string may be the Base64 of a file, and the size of a whole document is limited elsewhere.
   */
  public static JsonMapper.Builder createMapperBuilder() {
    return JsonMapper.builder(
            JsonFactory.builder()
                .streamReadConstraints(
                    StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
                .build())
        .visibility(PropertyAccessor.GETTER, Visibility.NONE)
        .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
        .visibility(PropertyAccessor.FIELD, Visibility.ANY);
  }

  /** Returns {@code header}, a line feed and {@code json}. */
  public static byte[] prependHeader(String header, byte[] json) {
    byte[] headerBytes = (header + "\n").getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(headerBytes.length + json.length).put(headerBytes).put(json).array();
  }

  /** Returns the first line of {@code bytes}, or at most 80 bytes of it. */
  public static String readHeader(byte[] bytes) {
    return new String(bytes, 0, Math.min(bytes.length, 80), StandardCharsets.US_ASCII)
        .split("\n", 2)[0];
  }

  /** Builds and caches the serializer and the deserializer of {@code type}. */
  public static void loadCodec(Class<?> type) {
    var _ = MAPPER.readerFor(type);
    var _ = MAPPER.writerFor(type);
  }

  public static byte[] encodeRecord(Object record) {
    try {
      return MAPPER.writeValueAsBytes(record);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Decodes what follows {@code header} and its line feed. */
  public static <T> T decodeRecord(byte[] bytes, String header, Class<T> type) throws IOException {
    return MAPPER.readValue(bytes, header.length() + 1, bytes.length - header.length() - 1, type);
  }

  /**
   * Like {@link #decodeRecord(byte[], String, Class)}, after {@code editor} has changed the JSON.
   */
  static <T> T decodeRecord(byte[] bytes, String header, Class<T> type, Consumer<ObjectNode> editor)
      throws IOException {
    ObjectNode json = decodeRecord(bytes, header, ObjectNode.class);
    editor.accept(json);
    return MAPPER.treeToValue(json, type);
  }
}
