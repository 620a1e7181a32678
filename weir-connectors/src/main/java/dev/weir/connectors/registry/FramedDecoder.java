package dev.weir.connectors.registry;

import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.avro.AvroRecordDecoder;
import dev.weir.connectors.text.RecordDecoder;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.avro.Schema;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a key or value whose {@link SchemaId} is in a header, or else in its prefix. It throws
 * {@link dev.weir.api.internal.AmbiguousRecordException} unless the options tell the data's type.
 * Use one instance for each reader.
 */
public final class FramedDecoder<T> {
  /** The indexes of a schema's first message, which a count of 0 abbreviates. */
  public static final List<Integer> FIRST_MESSAGE_INDEXES = List.of(0);

  /** Exceeds the depth to which Protobuf declarations can nest. */
  private static final int MAX_MESSAGE_INDEX_COUNT = 100;

  private interface DecoderFactory<T> {
    RecordDecoder<T> createDecoder(SchemaId schemaId) throws InvalidRecordException;
  }

  private final DecoderFactory<T> factory;
  private final Set<SchemaId> invalidIds;

  /** Null unless the data is Protobuf. */
  private final @Nullable List<Integer> expectedIndexes;

  private final Map<SchemaId, RecordDecoder<T>> decodersById = new HashMap<>();

  private FramedDecoder(
      DecoderFactory<T> factory, TypeOptions options, @Nullable List<Integer> expectedIndexes) {
    this.factory = factory;
    this.expectedIndexes = expectedIndexes;
    invalidIds = options.invalidIds();
  }

  /**
   * For JSON and Protobuf, which need no schema, and whose type only a listed id tells.
   *
   * @param expectedIndexes the path to a Protobuf message's declaration in its schema, or null
   */
  public static <T> FramedDecoder<T> forListedIds(
      InputFormat<T> format,
      Function<InputFormat<T>, RecordDecoder<T>> decoderFactory,
      TypeOptions options,
      @Nullable List<Integer> expectedIndexes) {
    return new FramedDecoder<>(
        schemaId -> {
          String recordName = options.recordNamesById().get(schemaId);
          if (recordName == null) throw options.createUnlistedIdException(schemaId);
          return decoderFactory.apply(options.selectFormat(format, schemaId, recordName));
        },
        options,
        expectedIndexes);
  }

  /** The result throws {@link SchemaPendingException} until {@code registry} has the schemas. */
  public static <T> FramedDecoder<T> forAvro(
      InputFormat<T> format, SchemaRegistry registry, TypeOptions options) {
    AvroFormatSelector<T> selector = new AvroFormatSelector<>(format, registry, options);
    return new FramedDecoder<>(
        schemaId -> {
          Schema schema = registry.getAvroSchema(schemaId);
          return new AvroRecordDecoder<>(
              schema, branch -> selector.selectFormat(schemaId, schema, branch));
        },
        options,
        null);
  }

  /** {@code header} is the value of the record's schema id header, or null if it has none. */
  public T decodeRecord(byte @Nullable [] header, byte[] bytes, int offset, int length)
      throws InvalidRecordException {
    ByteBuffer frame =
        header == null ? ByteBuffer.wrap(bytes, offset, length) : ByteBuffer.wrap(header);
    RecordDecoder<T> decoder = getDecoder(SchemaId.readId(frame, header != null));
    if (expectedIndexes != null) checkMessageIndexes(frame, expectedIndexes);
    return header == null
        ? decoder.decodeRecord(bytes, frame.position(), frame.remaining())
        : decoder.decodeRecord(bytes, offset, length);
  }

  private RecordDecoder<T> getDecoder(SchemaId schemaId) throws InvalidRecordException {
    RecordDecoder<T> decoder = decodersById.get(schemaId);
    if (decoder != null) return decoder;
    if (invalidIds.contains(schemaId))
      throw new InvalidRecordException(
          "schema id %s is one of invalid-schema-ids".formatted(schemaId));
    decoder = factory.createDecoder(schemaId);
    decodersById.put(schemaId, decoder);
    return decoder;
  }

  /** Reads a count and that many indexes, which are all zigzag varints. */
  private static void checkMessageIndexes(ByteBuffer buffer, List<Integer> expectedIndexes)
      throws InvalidRecordException {
    int count = readMessageIndex(buffer);
    if (count > MAX_MESSAGE_INDEX_COUNT) throw createMalformedIndexesException();
    List<Integer> indexes = count == 0 ? FIRST_MESSAGE_INDEXES : new ArrayList<>(count);
    while (indexes.size() < count) indexes.add(readMessageIndex(buffer));
    if (indexes.equals(expectedIndexes)) return;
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
