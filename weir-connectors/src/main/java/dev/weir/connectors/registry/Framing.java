package dev.weir.connectors.registry;

import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.avro.AvroRecordDecoder;
import dev.weir.connectors.avro.AvroSelection;
import dev.weir.connectors.text.RecordDecoder;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.avro.Schema;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** Decoders of data that follows the registry's prefix: a zero byte and a 32-bit schema id. */
public final class Framing {
  /** The indexes of a schema's first message, which a count of 0 abbreviates. */
  public static final List<Integer> FIRST_MESSAGE_INDEXES = List.of(0);

  private static final int PREFIX_BYTES = 1 + Integer.BYTES;

  /** Exceeds the depth to which Protobuf declarations can nest. */
  private static final int MAX_MESSAGE_INDEX_COUNT = 100;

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

  /**
   * Protobuf numbers its fields, so the schema is not needed, and a message of any type would be
   * decoded. The result therefore accepts only {@code expectedIndexes}, which are the path to the
   * message's declaration in its schema.
   */
  public static <T> RecordDecoder<T> createProtobufDecoder(
      RecordDecoder<T> decoder, List<Integer> expectedIndexes) {
    boolean expectsFirstMessage = expectedIndexes.equals(FIRST_MESSAGE_INDEXES);
    return (bytes, offset, length) -> {
      readSchemaId(bytes, offset, length);
      int endIndex = offset + length;
      int index = offset + PREFIX_BYTES;
      int messageIndex =
          expectsFirstMessage && index < endIndex && bytes[index] == 0
              ? index + 1
              : checkMessageIndexes(
                  ByteBuffer.wrap(bytes, index, endIndex - index), expectedIndexes);
      return decoder.decodeRecord(bytes, messageIndex, endIndex - messageIndex);
    };
  }

  /** Returns {@code decoder}, for which data with one of {@code invalidIds} is invalid. */
  public static <T> RecordDecoder<T> rejectSchemaIds(
      RecordDecoder<T> decoder, Set<Integer> invalidIds) {
    if (invalidIds.isEmpty()) return decoder;
    return (bytes, offset, length) -> {
      int schemaId = readSchemaId(bytes, offset, length);
      if (!invalidIds.contains(schemaId)) return decoder.decodeRecord(bytes, offset, length);
      throw new InvalidRecordException(
          "schema id %d is one of invalid-schema-ids".formatted(schemaId));
    };
  }

  /**
   * Returns a decoder that selects the job's record by the schema id, since Protobuf and JSON data
   * do not name it. It throws {@link UnknownSchemaException} unless the options tell the record.
   *
   * @param recordNamesById the value of the option {@code optionName}; a name may be empty
   */
  public static <T> RecordDecoder<T> requireSchemaIds(
      InputFormat<T> format,
      Function<InputFormat<T>, RecordDecoder<T>> decoderFactory,
      Map<Integer, String> recordNamesById,
      String optionName,
      AvroSelection selection) {
    Map<String, InputFormat<T>> permittedFormats = format.getPermittedFormats();
    Map<String, RecordDecoder<T>> decodersByName = new HashMap<>();
    permittedFormats.forEach(
        (name, permitted) -> decodersByName.put(name, decoderFactory.apply(permitted)));
    if (permittedFormats.isEmpty() || selection.rule() == AvroSelection.Rule.FIELDS)
      decodersByName.put("", decoderFactory.apply(format));
    int[] sortedIds =
        recordNamesById.keySet().stream().mapToInt(Integer::intValue).sorted().toArray();
    List<String> recordNames = List.copyOf(new TreeMap<>(recordNamesById).values());
    return (bytes, offset, length) -> {
      int schemaId = readSchemaId(bytes, offset, length);
      int idIndex = Arrays.binarySearch(sortedIds, schemaId);
      if (idIndex < 0) throw new UnknownSchemaException(schemaId, optionName);
      RecordDecoder<T> decoder = decodersByName.get(recordNames.get(idIndex));
      if (decoder == null) {
        throw UnknownSchemaException.createForUnknownRecord(
            schemaId,
            schemaId,
            recordNames.get(idIndex),
            permittedFormats.keySet(),
            optionName,
            selection.optionName());
      }
      return decoder.decodeRecord(bytes, offset, length);
    };
  }

  /**
   * The result throws {@link SchemaPendingException} until {@code registry} has the schema, and
   * decodes only data that passes an {@link AvroTypeCheck}.
   */
  public static <T> RecordDecoder<T> createAvroDecoder(
      InputFormat<T> format,
      SchemaRegistry registry,
      Map<Integer, String> recordNamesById,
      Set<Integer> invalidIds,
      String optionName,
      AvroSelection selection) {
    AvroTypeCheck check =
        new AvroTypeCheck(
            registry, format.getTypeNames(), recordNamesById.keySet(), invalidIds, optionName);
    AvroFormatSelector<T> selector =
        new AvroFormatSelector<>(format, check, recordNamesById, selection);
    Map<Integer, RecordDecoder<T>> decodersBySchemaId = new HashMap<>();
    return (bytes, offset, length) -> {
      int schemaId = readSchemaId(bytes, offset, length);
      RecordDecoder<T> decoder = decodersBySchemaId.get(schemaId);
      if (decoder == null) {
        Schema schema = registry.getAvroSchema(schemaId);
        decoder =
            new AvroRecordDecoder<>(
                branch -> selector.selectFormat(schemaId, schema, branch), schema, selection);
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

  /** Returns the position after a count and that many indexes, which are all zigzag varints. */
  private static int checkMessageIndexes(ByteBuffer buffer, List<Integer> expectedIndexes)
      throws InvalidRecordException {
    int count = readMessageIndex(buffer);
    if (count > MAX_MESSAGE_INDEX_COUNT) throw createMalformedIndexesException();
    List<Integer> indexes = count == 0 ? FIRST_MESSAGE_INDEXES : new ArrayList<>(count);
    while (indexes.size() < count) indexes.add(readMessageIndex(buffer));
    if (indexes.equals(expectedIndexes)) return buffer.position();
    throw new InvalidRecordException(
        ("the message has another type: its indexes are %s, expected %s, which the option"
                + " message-index or key-message-index sets")
            .formatted(indexes, expectedIndexes));
  }

  private static int readMessageIndex(ByteBuffer buffer) throws InvalidRecordException {
    try {
      int value = ByteUtils.readVarint(buffer);
      if (value >= 0) return value;
    } catch (BufferUnderflowException | IllegalArgumentException _) {
      // The varint is incomplete or too long.
    }
    throw createMalformedIndexesException();
  }

  private static InvalidRecordException createMalformedIndexesException() {
    return new InvalidRecordException(
        "the message indexes after the Schema Registry prefix are malformed");
  }
}
