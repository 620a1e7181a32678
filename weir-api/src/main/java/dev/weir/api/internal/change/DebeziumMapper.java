package dev.weir.api.internal.change;

import dev.weir.api.JobHaltedException;
import dev.weir.api.TableChange;
import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.Message;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes the messages of {@link dev.weir.api.DebeziumFormats}. */
public final class DebeziumMapper<K, V>
    implements Message.Mapper<Optional<DebeziumMapper.Event<V>>, TableChange<K, V>> {
  /** One change, with the key columns of its two images for a message that has no key. */
  record Event<V>(@Nullable V row, @Nullable FieldValues before, @Nullable FieldValues after) {}

  private static final List<String> EVENT_FIELDS = List.of("op", "before", "after", "payload");
  private static final int OPERATION = 0;
  private static final int BEFORE = 1;
  private static final int AFTER = 2;
  private static final int PAYLOAD = 3;

  private final InputFormat<K> keyFormat;
  private final InputFormat<K> messageKeyFormat;

  private DebeziumMapper(InputFormat<K> keyFormat) {
    this.keyFormat = keyFormat;
    messageKeyFormat = new MessageKeyFormat<>(keyFormat);
  }

  public static <K, V> InputFormat<TableChange<K, V>> createFormat(
      InputFormat<K> keyFormat, InputFormat<V> rowFormat) {
    return new EventFormat<>(keyFormat.getFieldNames(), rowFormat)
        .mapMessages(new DebeziumMapper<>(keyFormat));
  }

  @Override
  public TableChange<K, V> mapMessage(Message<Optional<Event<V>>> message)
      throws InvalidRecordException {
    Event<V> event = message.hasValue() ? message.getValue().orElse(null) : null;
    V row = event == null ? null : event.row();
    if (event == null || message.getKey() != null)
      return ChangeCodecs.createChange(message.decodeKey(messageKeyFormat), row);
    K key = readKey(row == null ? event.before() : event.after());
    if (event.before() != null && !key.equals(readKey(event.before())))
      throw new InvalidRecordException(
          "before and after have different keys; expected the table's primary key, whose change is a delete and a create");
    return ChangeCodecs.createChange(key, row);
  }

  private K readKey(@Nullable FieldValues image) throws InvalidRecordException {
    if (image == null) throw new InvalidRecordException("the record key and before are null");
    return keyFormat.decodeFields(image);
  }

  /** The result is empty for an envelope with a null payload, which is a tombstone. */
  private record EventFormat<V>(List<String> keyNames, InputFormat<V> rowFormat)
      implements InputFormat<Optional<Event<V>>> {
    @Override
    public List<String> getFieldNames() {
      return EVENT_FIELDS;
    }

    @Override
    public Optional<Event<V>> decodeFields(FieldValues message) throws InvalidRecordException {
      boolean hasEnvelope = !message.isPresent(OPERATION) && message.isPresent(PAYLOAD);
      if (hasEnvelope && message.isNull(PAYLOAD)) return Optional.empty();
      FieldValues fields = hasEnvelope ? message.getRecord(PAYLOAD, EVENT_FIELDS) : message;
      return Optional.of(
          new Event<>(
              readRow(fields), findKeyColumns(fields, BEFORE), findKeyColumns(fields, AFTER)));
    }

    private @Nullable FieldValues findKeyColumns(FieldValues fields, int index)
        throws InvalidRecordException {
      return fields.isPresent(index) && !fields.isNull(index)
          ? fields.getRecord(index, keyNames)
          : null;
    }

    private @Nullable V readRow(FieldValues fields) throws InvalidRecordException {
      return switch (fields.getString(OPERATION)) {
        case "r", "c", "u" ->
            rowFormat.decodeFields(
                new AvailableValues(
                    fields.getRecord(AFTER, rowFormat.getFieldNames()), rowFormat.getFieldNames()));
        case "d" -> null;
        case "t" ->
            throw new JobHaltedException(
                "The input of the rows %s has a Debezium truncate event, which names no keys and has no order among the other partitions' changes. Take a new snapshot into an empty topic, and start a new job on it."
                    .formatted(rowFormat.getTypeNames()));
        default -> throw new InvalidRecordException("op is none of r, c, u and d");
      };
    }
  }

  /** A key with a further column is invalid, because its rows would replace each other. */
  private record MessageKeyFormat<K>(InputFormat<K> keyFormat, List<String> names)
      implements InputFormat<K> {
    MessageKeyFormat(InputFormat<K> keyFormat) {
      this(
          keyFormat,
          Stream.concat(keyFormat.getFieldNames().stream(), Stream.of("payload"))
              .distinct()
              .toList());
    }

    @Override
    public List<String> getFieldNames() {
      return names;
    }

    @Override
    public K decodeFields(FieldValues message) throws InvalidRecordException {
      List<String> keyNames = keyFormat.getFieldNames();
      boolean hasEnvelope = names.size() > keyNames.size() && message.isPresent(keyNames.size());
      FieldValues fields = hasEnvelope ? message.getRecord(keyNames.size(), keyNames) : message;
      K key = keyFormat.decodeFields(fields);
      if (!fields.hasUnknownJsonField()) return key;
      throw new InvalidRecordException(
          "the record key has more columns than %s; expected the table's whole primary key"
              .formatted(keyNames));
    }
  }
}
