package dev.weir.api.source;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The format of {@link InputFormat#mapMessages}. A connector that has keys or headers calls {@code
 * mapper} itself. For any other, a message has only a value.
 */
public record MessageFormat<V, T>(InputFormat<V> valueFormat, Message.Mapper<V, T> mapper)
    implements InputFormat<T> {
  @Override
  public <R> InputFormat<R> mapMessages(Message.Mapper<T, R> nextMapper) {
    return new MessageFormat<V, R>(
        valueFormat, message -> nextMapper.mapMessage(new MappedMessage<>(message, mapper)));
  }

  @Override
  public InputFormat<T> withProtobufSchema(ProtobufSchema schema) {
    return new MessageFormat<>(valueFormat.withProtobufSchema(schema), mapper);
  }

  @Override
  public Optional<ProtobufSchema> getProtobufSchema() {
    return valueFormat.getProtobufSchema();
  }

  @Override
  public Map<String, InputFormat<T>> getPermittedFormats() {
    Map<String, InputFormat<T>> formats = new TreeMap<>();
    valueFormat
        .getPermittedFormats()
        .forEach((name, permitted) -> formats.put(name, permitted.mapMessages(mapper)));
    return formats;
  }

  @Override
  public List<String> getFieldNames() {
    return valueFormat.getFieldNames();
  }

  @Override
  public T decodeFields(FieldValues fields) throws InvalidRecordException {
    return mapper.mapMessage(new ValueMessage<>(valueFormat.decodeFields(fields)));
  }

  @Override
  public Optional<String> getBinaryFormatName() {
    return valueFormat.getBinaryFormatName();
  }

  @Override
  public T decodeBinary(byte[] bytes, int offset, int length) throws InvalidRecordException {
    return mapper.mapMessage(new ValueMessage<>(valueFormat.decodeBinary(bytes, offset, length)));
  }

  private record ValueMessage<V>(V value) implements Message<V> {
    @Override
    public boolean hasValue() {
      return true;
    }

    @Override
    public V getValue() {
      return value;
    }

    @Override
    public byte @Nullable [] getKey() {
      return null;
    }

    @Override
    public <K> K decodeKey(InputFormat<K> keyFormat) throws InvalidRecordException {
      throw new InvalidRecordException("the record key is null");
    }

    @Override
    public List<Header> getHeaders() {
      return List.of();
    }
  }

  /** A message whose value is the result of an earlier mapper. */
  private record MappedMessage<V, T>(Message<V> message, Message.Mapper<V, T> mapper)
      implements Message<T> {
    @Override
    public boolean hasValue() {
      return message.hasValue();
    }

    @Override
    public T getValue() throws InvalidRecordException {
      return mapper.mapMessage(message);
    }

    @Override
    public byte @Nullable [] getKey() {
      return message.getKey();
    }

    @Override
    public String getKeyText() throws InvalidRecordException {
      return message.getKeyText();
    }

    @Override
    public <K> K decodeKey(InputFormat<K> keyFormat) throws InvalidRecordException {
      return message.decodeKey(keyFormat);
    }

    @Override
    public List<Header> getHeaders() throws InvalidRecordException {
      return message.getHeaders();
    }

    @Override
    public long getTimestamp() throws InvalidRecordException {
      return message.getTimestamp();
    }
  }
}
