package dev.weir.api.internal.table;

import dev.weir.api.ConfigurationException;
import dev.weir.api.TableChange;
import dev.weir.api.source.FieldValues;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.util.List;
import java.util.stream.Stream;

/** Decodes the changes of a table whose key is a {@code Long} or a {@code String}. */
public final class TableFormats {
  private TableFormats() {}

  /** Returns a format for messages that have the key as text, and tombstones for deletions. */
  public static <K, V> InputFormat<TableChange<K, V>> createMessageFormat(
      Class<K> keyType, InputFormat<V> rowFormat) {
    checkKeyType(keyType);
    return rowFormat.mapMessages(
        message -> {
          String text = message.getKeyText();
          K key = keyType.cast(keyType == Long.class ? parseLongKey(text) : text);
          return new TableChange<>(key, message.hasValue() ? message.getValue() : null);
        });
  }

  /** Returns a format for records that have the key in the field {@code keyField}. */
  public static <K, V> InputFormat<TableChange<K, V>> createFieldFormat(
      String keyField, Class<K> keyType, InputFormat<V> rowFormat) {
    checkKeyType(keyType);
    List<String> names =
        Stream.concat(rowFormat.getFieldNames().stream(), Stream.of(keyField)).distinct().toList();
    return new FieldFormat<>(names, names.indexOf(keyField), keyType, rowFormat);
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
      Object value = keyType == Long.class ? fields.getLong(keyIndex) : fields.getString(keyIndex);
      K key = keyType.cast(value);
      try {
        return new TableChange<>(key, rowFormat.decodeFields(fields));
      } catch (InvalidRecordException exception) {
        if (fields.hasUnknownJsonField()) throw exception;
        for (int index = 0; index < names.size(); index++) {
          if (index != keyIndex && fields.isPresent(index) && !fields.isNull(index))
            throw exception;
        }
        return TableChange.createDeletion(key);
      }
    }
  }
}
