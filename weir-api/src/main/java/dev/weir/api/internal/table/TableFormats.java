package dev.weir.api.internal.table;

import static dev.weir.api.internal.FormatResults.checkRecord;

import dev.weir.api.ConfigurationException;
import dev.weir.api.TableChange;
import dev.weir.api.internal.FieldNames;
import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.Message;
import dev.weir.api.source.MessageFormat;
import java.util.List;
import java.util.stream.Stream;

/** Decodes the changes of a table whose key is a {@code Long} or a {@code String}. */
public final class TableFormats {
  /** The detail of an invalid record that changes no row, and that a table therefore skips. */
  public static final String EMPTY_TOMBSTONE = "the record is a tombstone without a key";

  private TableFormats() {}

  /** Returns a format for messages that have the key as text, and tombstones for deletions. */
  public static <K, V> InputFormat<TableChange<K, V>> createMessageFormat(
      Class<K> keyType, InputFormat<V> rowFormat) {
    checkKeyType(keyType);
    return rowFormat.mapMessages(new ChangeMapper<>(keyType, /* isKeyText= */ true));
  }

  /**
   * Returns {@code format} for messages whose keys have the format {@code keyFormatName}. A job's
   * own format stays as it is, because it decides how to read a key.
   *
   * @throws IllegalArgumentException if that format cannot hold the key
   */
  @SuppressWarnings("unchecked") // The new mapper has the types of the old one.
  public static <T> InputFormat<T> applyKeyFormat(InputFormat<T> format, String keyFormatName) {
    if (!(format instanceof MessageFormat<?, T> messages
        && messages.mapper() instanceof ChangeMapper<?, ?> mapper)) return format;
    // A JSON integer is its own text.
    if (keyFormatName.equals("json") && mapper.keyType() == Long.class) return format;
    if (!keyFormatName.equals("confluent-avro")) {
      throw new IllegalArgumentException(
          "expected confluent-avro, or no such option for keys that are text; for another key, pass an InputFormat of TableChange to createTableSource");
    }
    return (InputFormat<T>)
        messages.valueFormat().mapMessages(new ChangeMapper<>(mapper.keyType(), false));
  }

  /** Returns a format for records that have the key in the field {@code keyField}. */
  public static <K, V> InputFormat<TableChange<K, V>> createFieldFormat(
      String keyField, Class<K> keyType, InputFormat<V> rowFormat) {
    checkKeyType(keyType);
    List<String> rowNames = rowFormat.getFieldNames();
    int keyIndex = new FieldNames(rowNames).findIndex(keyField);
    if (keyIndex != FieldNames.UNKNOWN)
      return new FieldFormat<>(rowNames, keyIndex, keyType, rowFormat);
    List<String> names = Stream.concat(rowNames.stream(), Stream.of(keyField)).toList();
    return new FieldFormat<>(names, rowNames.size(), keyType, rowFormat);
  }

  /** Returns a format that reads a key from the field {@code keyField}. */
  public static <K> InputFormat<K> createKeyFormat(String keyField, Class<K> keyType) {
    checkKeyType(keyType);
    return new KeyFormat<>(keyField, keyType);
  }

  private static void checkKeyType(Class<?> keyType) {
    if (keyType != Long.class && keyType != String.class) {
      throw new ConfigurationException(
          "Invalid keyType=%s: expected Long.class or String.class. For another key, pass an InputFormat of TableChange to createTableSource."
              .formatted(keyType.getName()));
    }
  }

  /** Compaction treats two spellings of one number as two keys, so only one is accepted. */
  private static Long parseLongKey(String text) throws InvalidRecordException {
    try {
      Long key = Long.valueOf(text);
      if (key.toString().equals(text)) return key;
    } catch (NumberFormatException _) {
      // The message below covers it.
    }
    throw new InvalidRecordException(
        "the record key is not a decimal integer as text, without a plus sign or leading zeros");
  }

  private static <K> K readKey(FieldValues fields, int index, Class<K> keyType)
      throws InvalidRecordException {
    Object value = keyType == Long.class ? fields.getLong(index) : fields.getString(index);
    return keyType.cast(value);
  }

  private record ChangeMapper<K, V>(Class<K> keyType, boolean isKeyText)
      implements Message.Mapper<V, TableChange<K, V>> {
    @Override
    public TableChange<K, V> mapMessage(Message<V> message) throws InvalidRecordException {
      K key =
          isKeyText
              ? parseKey(message.getKeyText())
              : message.decodeKey(new KeyFormat<>("key", keyType));
      return message.hasValue()
          ? new TableChange<>(key, checkRecord(message.getValue()))
          : TableChange.createDeletion(key);
    }

    private K parseKey(String text) throws InvalidRecordException {
      return keyType.cast(keyType == Long.class ? parseLongKey(text) : text);
    }
  }

  /** An Avro key that is no record fills a format of one field. */
  private record KeyFormat<K>(String fieldName, Class<K> keyType) implements InputFormat<K> {
    @Override
    public List<String> getFieldNames() {
      return List.of(fieldName);
    }

    @Override
    public K decodeFields(FieldValues fields) throws InvalidRecordException {
      return readKey(fields, 0, keyType);
    }
  }

  private record FieldFormat<K, V>(
      List<String> names, int keyIndex, Class<K> keyType, InputFormat<V> rowFormat)
      implements InputFormat<TableChange<K, V>> {
    @Override
    public List<String> getFieldNames() {
      return names;
    }

    /** A record that has only a key, and is no valid row, is a deletion. */
    @Override
    public TableChange<K, V> decodeFields(FieldValues fields) throws InvalidRecordException {
      K key = readKey(fields, keyIndex, keyType);
      try {
        return new TableChange<>(key, checkRecord(rowFormat.decodeFields(fields)));
      } catch (InvalidRecordException exception) {
        if (fields.hasUnknownJsonField()) throw exception;
        for (int index = 0; index < names.size(); index++) {
          if (index != keyIndex && fields.isPresent(index)) throw exception;
        }
        return TableChange.createDeletion(key);
      }
    }
  }
}
