package dev.weir.tools.io;

import com.google.protobuf.CodedInputStream;
import dev.weir.api.ConfigurationException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The encoding of a topic's values. */
public enum ValueFormat {
  PROTOBUF,
  JSON,
  CONFLUENT_PROTOBUF,
  CONFLUENT_JSON;

  private static final Pattern FORMAT_OPTION = Pattern.compile("^kafka://.*[?&]format=([^&]*)");

  /** A zero byte and a schema id. */
  private static final int PREFIX_BYTES = 5;

  /** The byte 1 and a schema's GUID. */
  private static final int GUID_BYTES = 17;

  /** Returns the format in the option {@code format} of {@code location}, or else the flag's. */
  public static ValueFormat selectFormat(String location, String flagValue) {
    if (location.matches(
        "kafka://.*[?&]((message-index|invalid-schema-ids)=|schema-ids=[^&]*(:|%3[Aa])).*"))
      throw new ConfigurationException(
          "The verifier cannot read an input with the option message-index or invalid-schema-ids, or with a record's name in schema-ids");
    Matcher option = FORMAT_OPTION.matcher(location);
    String name = option.find() ? option.group(1) : flagValue;
    return switch (name) {
      case "protobuf" -> PROTOBUF;
      case "json" -> JSON;
      case "confluent-protobuf" -> CONFLUENT_PROTOBUF;
      case "confluent-json" -> CONFLUENT_JSON;
      default ->
          throw new ConfigurationException(
              "Invalid --input-format=%s: expected protobuf or json or confluent-protobuf or confluent-json"
                  .formatted(name));
    };
  }

  Reading decodeValue(ReadingDecoder decoder, byte @Nullable [] value) {
    if (value == null) return Reading.MALFORMED;
    return switch (this) {
      case PROTOBUF -> decoder.decodeProtobuf(value);
      case JSON -> decoder.decodeJson(value);
      case CONFLUENT_PROTOBUF ->
          PROTOBUF.decodeValue(decoder, removeMessageIndexes(removePrefix(value)));
      case CONFLUENT_JSON -> JSON.decodeValue(decoder, removePrefix(value));
    };
  }

  /** {@code schemaHeader} is the value of the header {@code __value_schema_id}, if there is one. */
  Reading decodeValue(
      ReadingDecoder decoder, byte @Nullable [] value, byte @Nullable [] schemaHeader) {
    if (schemaHeader == null) return decodeValue(decoder, value);
    return switch (this) {
      case PROTOBUF, JSON -> decodeValue(decoder, value);
      case CONFLUENT_PROTOBUF ->
          PROTOBUF.decodeValue(
              decoder, removeMessageIndexes(removeHeaderId(schemaHeader)) == null ? null : value);
      case CONFLUENT_JSON ->
          JSON.decodeValue(decoder, removeHeaderId(schemaHeader) == null ? null : value);
    };
  }

  private static byte @Nullable [] removePrefix(byte[] value) {
    return value.length < PREFIX_BYTES || value[0] != 0 || ByteBuffer.wrap(value).getInt(1) <= 0
        ? null
        : Arrays.copyOfRange(value, PREFIX_BYTES, value.length);
  }

  private static byte @Nullable [] removeHeaderId(byte[] header) {
    return header.length >= GUID_BYTES && header[0] == 1
        ? Arrays.copyOfRange(header, GUID_BYTES, header.length)
        : removePrefix(header);
  }

  private static byte @Nullable [] removeMessageIndexes(byte @Nullable [] value) {
    if (value == null) return null;
    try {
      CodedInputStream input = CodedInputStream.newInstance(value);
      int count = input.readSInt32();
      boolean isFirstMessage = count == 0 || (count == 1 && input.readSInt32() == 0);
      return isFirstMessage
          ? Arrays.copyOfRange(value, input.getTotalBytesRead(), value.length)
          : null;
    } catch (IOException _) {
      return null;
    }
  }
}
