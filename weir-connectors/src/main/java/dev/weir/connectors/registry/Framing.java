package dev.weir.connectors.registry;

import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.avro.AvroRecordDecoder;
import dev.weir.connectors.text.RecordDecoder;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** Decoders of data that follows the registry's prefix: a zero byte and a 32-bit schema id. */
public final class Framing {
  private static final int PREFIX_BYTES = 1 + Integer.BYTES;

  private Framing() {}

  /** Returns the schema id of the prefix, or 0 if the data has no prefix. */
  public static int findSchemaId(byte[] bytes, int offset, int length) {
    if (length < PREFIX_BYTES || bytes[offset] != 0) return 0;
    return Math.max(0, ByteBuffer.wrap(bytes).getInt(offset + 1));
  }

  /** JSON names its fields, so the schema is not needed. */
  public static <T> RecordDecoder<T> createJsonDecoder(RecordDecoder<T> decoder) {
    return (bytes, offset, length) -> {
      readSchemaId(bytes, offset, length);
      return decoder.decodeRecord(bytes, offset + PREFIX_BYTES, length - PREFIX_BYTES);
    };
  }

  /** Protobuf numbers its fields, so neither the schema nor the message indexes are needed. */
  public static <T> RecordDecoder<T> createProtobufDecoder(RecordDecoder<T> decoder) {
    return (bytes, offset, length) -> {
      readSchemaId(bytes, offset, length);
      int endIndex = offset + length;
      int messageIndex = skipMessageIndexes(bytes, offset + PREFIX_BYTES, endIndex);
      return decoder.decodeRecord(bytes, messageIndex, endIndex - messageIndex);
    };
  }

  /** The result throws {@link SchemaPendingException} until {@code registry} has the schema. */
  public static <T> RecordDecoder<T> createAvroDecoder(
      InputFormat<T> format, SchemaRegistry registry) {
    Map<Integer, RecordDecoder<T>> decodersBySchemaId = new HashMap<>();
    return (bytes, offset, length) -> {
      int schemaId = readSchemaId(bytes, offset, length);
      RecordDecoder<T> decoder = decodersBySchemaId.get(schemaId);
      if (decoder == null) {
        decoder = new AvroRecordDecoder<>(format, registry.getAvroSchema(schemaId));
        decodersBySchemaId.put(schemaId, decoder);
      }
      return decoder.decodeRecord(bytes, offset + PREFIX_BYTES, length - PREFIX_BYTES);
    };
  }

  private static int readSchemaId(byte[] bytes, int offset, int length)
      throws InvalidRecordException {
    int schemaId = findSchemaId(bytes, offset, length);
    if (schemaId > 0) return schemaId;
    throw new InvalidRecordException(
        "the data lacks the Schema Registry prefix, which is a zero byte and a positive schema id");
  }

  /** Returns the index after a count and that many indexes, which are all zigzag varints. */
  private static int skipMessageIndexes(byte[] bytes, int index, int endIndex)
      throws InvalidRecordException {
    if (index < endIndex && bytes[index] == 0) return index + 1; // The schema's first message.
    ByteBuffer buffer = ByteBuffer.wrap(bytes, index, endIndex - index);
    for (int count = readMessageIndex(buffer); count > 0; count--) readMessageIndex(buffer);
    return buffer.position();
  }

  private static int readMessageIndex(ByteBuffer buffer) throws InvalidRecordException {
    try {
      int value = ByteUtils.readVarint(buffer);
      if (value >= 0) return value;
    } catch (BufferUnderflowException | IllegalArgumentException _) {
      // The varint is incomplete or too long.
    }
    throw new InvalidRecordException(
        "the message indexes after the Schema Registry prefix are malformed");
  }
}
