package dev.weir.connectors.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import dev.weir.api.internal.AmbiguousRecordException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.Message;
import dev.weir.connectors.registry.SchemaId;
import dev.weir.connectors.registry.SchemaPendingException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** A view of the key, the value and the headers of a record, in the layout of a record batch. */
final class KafkaMessage<V> implements Message<V> {
  /** Decodes a key or a value. {@code schemaHeader} is the header with its schema id, if any. */
  @FunctionalInterface
  interface PartDecoder<T> {
    T decodePart(byte @Nullable [] schemaHeader, byte[] bytes, int offset, int length)
        throws InvalidRecordException;
  }

  private static final byte[] KEY_SCHEMA_HEADER = "__key_schema_id".getBytes(UTF_8);
  private static final byte[] VALUE_SCHEMA_HEADER = "__value_schema_id".getBytes(UTF_8);

  /** A length-prefixed part of the record, which is null if its length is negative. */
  private record Field(int index, int length) {
    int getEndIndex() {
      return index + Math.max(0, length);
    }
  }

  private static final class CopiedHeader implements Header {
    private final String name;
    private final byte @Nullable [] value;

    CopiedHeader(String name, byte @Nullable [] value) {
      this.name = name;
      this.value = value;
    }

    @Override
    public String getName() {
      return name;
    }

    @Override
    public byte @Nullable [] getValue() {
      return value;
    }
  }

  private final byte[] bytes;
  private final int endIndex;
  private final long timestamp;
  private final Field key;
  private final Field value;
  private final PartDecoder<V> valueDecoder;
  private final Function<InputFormat<?>, PartDecoder<?>> keyDecoders;

  /** The first failure that is no property of the record, and which the mapper may have caught. */
  private @Nullable Throwable engineFailure;

  KafkaMessage(
      byte[] bytes,
      int index,
      int length,
      long timestamp,
      PartDecoder<V> valueDecoder,
      Function<InputFormat<?>, PartDecoder<?>> keyDecoders)
      throws InvalidRecordException {
    this.bytes = bytes;
    this.timestamp = timestamp;
    this.valueDecoder = valueDecoder;
    this.keyDecoders = keyDecoders;
    endIndex = index + length;
    key = readField(index);
    value = readField(key.getEndIndex());
  }

  /** Restores the layout that the stock consumer has parsed. */
  static byte[] encodeMessage(ConsumerRecord<byte[], byte[]> record) {
    org.apache.kafka.common.header.Header[] headers = record.headers().toArray();
    List<byte @Nullable []> headerFields = new ArrayList<>();
    for (var header : headers) {
      headerFields.add(header.key().getBytes(UTF_8));
      headerFields.add(header.value());
    }
    ByteBuffer buffer =
        ByteBuffer.allocate(
            computeFieldBytes(record.key())
                + computeFieldBytes(record.value())
                + ByteUtils.sizeOfVarint(headers.length)
                + headerFields.stream().mapToInt(KafkaMessage::computeFieldBytes).sum());
    writeField(record.key(), buffer);
    writeField(record.value(), buffer);
    ByteUtils.writeVarint(headers.length, buffer);
    headerFields.forEach(field -> writeField(field, buffer));
    return buffer.array();
  }

  /** Returns the result of {@code mapper}, unless the engine has failed during its call. */
  <T> T applyMapper(Mapper<V, T> mapper) throws InvalidRecordException {
    T record;
    try {
      record = mapper.mapMessage(this);
    } catch (Throwable thrown) {
      checkEngineFailure();
      throw thrown;
    }
    checkEngineFailure();
    return record;
  }

  @Override
  public boolean hasValue() {
    return value.length() >= 0;
  }

  @Override
  public V getValue() throws InvalidRecordException {
    return decodeField("value", value, VALUE_SCHEMA_HEADER, valueDecoder);
  }

  @Override
  public byte @Nullable [] getKey() {
    return copyField(key);
  }

  @Override
  public long getTimestamp() throws InvalidRecordException {
    return timestamp >= 0 ? timestamp : Message.super.getTimestamp();
  }

  /** The prefix of a small schema id is valid UTF-8, but is no part of the key. */
  @Override
  public String getKeyText() throws InvalidRecordException {
    if (SchemaId.findPrefixNumber(bytes, key.index(), key.length()) == 0
        && findHeader(KEY_SCHEMA_HEADER) == null) return Message.super.getKeyText();
    throw new InvalidRecordException(
        RecordDecoding.describeUnexpectedPrefix(
            "the record key is not text, so it needs the option key-format",
            bytes,
            key.index(),
            key.length()));
  }

  @Override
  @SuppressWarnings("unchecked") // The decoder was created for keyFormat.
  public <K> K decodeKey(InputFormat<K> keyFormat) throws InvalidRecordException {
    PartDecoder<?> decoder;
    try {
      decoder = keyDecoders.apply(keyFormat);
    } catch (RuntimeException | Error failure) {
      recordEngineFailure(failure);
      throw failure;
    }
    return (K) decodeField("key", key, KEY_SCHEMA_HEADER, decoder);
  }

  @Override
  public List<Header> getHeaders() throws InvalidRecordException {
    long headerCount = Varints.readInt(bytes, value.getEndIndex());
    List<Header> headers = new ArrayList<>();
    int index = Varints.getNextIndex(headerCount);
    while (headers.size() < Varints.getValue(headerCount)) {
      Field name = readField(index);
      Field content = readField(name.getEndIndex());
      headers.add(
          new CopiedHeader(
              new String(bytes, name.index(), Math.max(0, name.length()), UTF_8),
              copyField(content)));
      index = content.getEndIndex();
    }
    return headers;
  }

  /** Returns the value of the last header with {@code expectedName}, or null. */
  private byte @Nullable [] findHeader(byte[] expectedName) throws InvalidRecordException {
    long headerCount = Varints.readInt(bytes, value.getEndIndex());
    int index = Varints.getNextIndex(headerCount);
    byte[] found = null;
    for (int count = 0; count < Varints.getValue(headerCount); count++) {
      Field name = readField(index);
      Field content = readField(name.getEndIndex());
      if (Arrays.equals(
          bytes, name.index(), name.getEndIndex(), expectedName, 0, expectedName.length))
        found = copyField(content);
      index = content.getEndIndex();
    }
    return found;
  }

  private <T> T decodeField(
      String name, Field field, byte[] schemaHeaderName, PartDecoder<T> decoder)
      throws InvalidRecordException {
    if (field.length() < 0) throw new InvalidRecordException("the record " + name + " is null");
    try {
      return decoder.decodePart(findHeader(schemaHeaderName), bytes, field.index(), field.length());
    } catch (SchemaPendingException
        | AmbiguousRecordException
        | ConfigurationException
        | JobHaltedException
        | VirtualMachineError failure) {
      recordEngineFailure(failure);
      throw failure;
    }
  }

  private void recordEngineFailure(Throwable failure) {
    if (engineFailure == null) engineFailure = failure;
  }

  private void checkEngineFailure() {
    if (engineFailure instanceof RuntimeException exception) throw exception;
    if (engineFailure instanceof Error error) throw error;
  }

  private Field readField(int index) throws InvalidRecordException {
    long length = Varints.readInt(bytes, index);
    Field field = new Field(Varints.getNextIndex(length), Varints.getValue(length));
    if ((long) field.index() + Math.max(0, field.length()) > endIndex)
      throw new InvalidRecordException("a header exceeds the length of its record");
    return field;
  }

  private byte @Nullable [] copyField(Field field) {
    return field.length() < 0
        ? null
        : Arrays.copyOfRange(bytes, field.index(), field.getEndIndex());
  }

  private static int computeFieldBytes(byte @Nullable [] field) {
    return field == null ? 1 : ByteUtils.sizeOfVarint(field.length) + field.length;
  }

  private static void writeField(byte @Nullable [] field, ByteBuffer buffer) {
    ByteUtils.writeVarint(field == null ? -1 : field.length, buffer);
    if (field != null) buffer.put(field);
  }
}
