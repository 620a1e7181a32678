package dev.weir.api.internal.change;

import dev.weir.api.JobHaltedException;
import dev.weir.api.TableChange;
import dev.weir.api.internal.FieldNames;
import dev.weir.api.internal.table.RowImage;
import dev.weir.api.internal.table.TableFormats;
import dev.weir.api.internal.table.ZeroKeyDeletion;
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
  /**
   * One change, with the key columns of its two images for a message that has no key.
   *
   * @param mayLackKey whether it is a delete whose {@code before} has values, but a zero as its key
   */
  record Event<V>(
      @Nullable V row,
      @Nullable FieldValues before,
      @Nullable FieldValues after,
      @Nullable RowImage<V> image,
      boolean mayLackKey) {}

  private static final List<String> EVENT_FIELDS =
      List.of("op", "before", "after", "payload", "source");
  private static final List<String> SOURCE_FIELDS = List.of("txId", "lsn");
  private static final String OLD_KEY_HEADER = "__debezium.oldkey";
  private static final int TRANSACTION = 0;
  private static final int LOG_POSITION = 1;
  private static final int OPERATION = 0;
  private static final int BEFORE = 1;
  private static final int AFTER = 2;
  private static final int PAYLOAD = 3;
  private static final int SOURCE = 4;

  private final InputFormat<K> keyFormat;
  private final InputFormat<K> messageKeyFormat;
  private final @Nullable K zeroKey;

  private DebeziumMapper(InputFormat<K> keyFormat) {
    this.keyFormat = keyFormat;
    messageKeyFormat = new MessageKeyFormat<>(keyFormat);
    zeroKey = ZeroValues.decodeKey(keyFormat);
  }

  public static <K, V> InputFormat<TableChange<K, V>> createFormat(
      InputFormat<K> keyFormat, InputFormat<V> rowFormat) {
    return new EventFormat<>(listImageNames(keyFormat, rowFormat), rowFormat)
        .mapMessages(new DebeziumMapper<>(keyFormat));
  }

  /**
   * Returns the key's columns, and then those such as {@code _id} that would pass for one of them.
   */
  private static List<String> listImageNames(InputFormat<?> keyFormat, InputFormat<?> rowFormat) {
    List<String> keyNames = keyFormat.getFieldNames();
    List<String> rowNames = rowFormat.getFieldNames();
    FieldNames exactNames = new FieldNames(keyNames.stream().filter(rowNames::contains).toList());
    return Stream.concat(
            keyNames.stream(),
            rowNames.stream().filter(name -> exactNames.findIndex(name) != FieldNames.UNKNOWN))
        .distinct()
        .toList();
  }

  @Override
  public TableChange<K, V> mapMessage(Message<Optional<Event<V>>> message)
      throws InvalidRecordException {
    Event<V> event = message.hasValue() ? message.getValue().orElse(null) : null;
    boolean hasKey = message.getKey() != null;
    if (event == null) {
      if (!hasKey) throw new InvalidRecordException(TableFormats.EMPTY_TOMBSTONE);
      return TableChange.createDeletion(message.decodeKey(messageKeyFormat));
    }
    K key = hasKey ? message.decodeKey(messageKeyFormat) : readImageKey(event);
    if (event.mayLackKey() && key.equals(zeroKey)) return new ZeroKeyDeletion<>(key);
    TableChange<K, V> change = ChangeCodecs.createChange(key, event.row());
    RowImage<V> image = event.image();
    if (image == null) return change;
    boolean isKeyUpdate =
        event.row() != null
            && image.row() != null
            && message.getHeaders().stream()
                .anyMatch(header -> header.getName().equals(OLD_KEY_HEADER));
    return (isKeyUpdate ? image.markKeyUpdate() : image).attachTo(change);
  }

  private K readImageKey(Event<V> event) throws InvalidRecordException {
    K key = readKey(event.row() == null ? event.before() : event.after());
    if (event.before() != null && !key.equals(readKey(event.before())))
      throw new InvalidRecordException(
          "before and after have different keys; expected the table's primary key, whose change is a delete and a create");
    return key;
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
      String operation = fields.getString(OPERATION);
      V row = readRow(operation, fields);
      V imageRow = operation.equals("c") ? row : operation.equals("d") ? findOldRow(fields) : null;
      FieldValues before = findKeyColumns(fields, BEFORE);
      return Optional.of(
          new Event<>(
              row,
              before,
              findKeyColumns(fields, AFTER),
              readImage(fields, imageRow),
              row == null
                  && before != null
                  && !ZeroValues.hasOtherValue(before, 0)
                  && ZeroValues.hasOtherColumn(fields, BEFORE)));
    }

    /** Returns null unless {@code before} is a valid row. Its columns may be fillers. */
    private @Nullable V findOldRow(FieldValues fields) {
      List<String> names = rowFormat.getFieldNames();
      try {
        if (!fields.isPresent(BEFORE) || fields.isNull(BEFORE)) return null;
        return rowFormat.decodeFields(new AvailableValues(fields.getRecord(BEFORE, names), names));
      } catch (InvalidRecordException | RuntimeException _) {
        return null; // The row's constructor may refuse a part of a row too.
      }
    }

    private @Nullable RowImage<V> readImage(FieldValues fields, @Nullable V row) {
      FieldValues source = findSource(fields);
      long logPosition = Math.max(RowImage.NO_POSITION, readNumber(source, LOG_POSITION));
      if (row == null && logPosition == RowImage.NO_POSITION) return null;
      long transaction = readNumber(source, TRANSACTION);
      return new RowImage<>(row, transaction < 0 ? "" : Long.toString(transaction), logPosition);
    }

    private static @Nullable FieldValues findSource(FieldValues fields) {
      try {
        return fields.isPresent(SOURCE) && !fields.isNull(SOURCE)
            ? fields.getRecord(SOURCE, SOURCE_FIELDS)
            : null;
      } catch (InvalidRecordException _) {
        return null;
      }
    }

    /** Returns -1 unless the field is a number, as both are for PostgreSQL. */
    private static long readNumber(@Nullable FieldValues source, int index) {
      try {
        return source != null && source.isPresent(index) && !source.isNull(index)
            ? source.getLong(index)
            : -1;
      } catch (InvalidRecordException _) {
        return -1;
      }
    }

    private @Nullable FieldValues findKeyColumns(FieldValues fields, int index)
        throws InvalidRecordException {
      return fields.isPresent(index) && !fields.isNull(index)
          ? fields.getRecord(index, keyNames)
          : null;
    }

    private @Nullable V readRow(String operation, FieldValues fields)
        throws InvalidRecordException {
      return switch (operation) {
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
      if (!fields.hasUnknownJsonField() && fields.listUnknownFields().isEmpty()) return key;
      throw new InvalidRecordException(
          "the record key has more columns than %s; expected the table's whole primary key"
              .formatted(keyNames));
    }
  }
}
