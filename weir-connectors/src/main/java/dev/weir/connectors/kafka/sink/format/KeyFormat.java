package dev.weir.connectors.kafka.sink.format;

import dev.weir.api.codec.Utf8;
import dev.weir.api.sink.Column;
import java.nio.ByteBuffer;

/** The bytes of a record's key. The names are stored. */
public enum KeyFormat {
  /** As Kafka's {@code StringSerializer} writes the value's text. */
  TEXT,

  /** As Kafka's {@code LongSerializer} writes the value, which must be an integer. */
  LONG;

  public <T> byte[] encodeKey(Column<T> column, T row) {
    if (this == LONG) {
      long key = ((Column.OfLong<T>) column).getter().applyAsLong(row);
      return ByteBuffer.allocate(Long.BYTES).putLong(key).array();
    }
    return Utf8.encodeString(
        switch (column) {
          case Column.OfLong<T> longs -> Long.toString(longs.getter().applyAsLong(row));
          case Column.OfString<T> strings -> strings.getter().apply(row);
          case Column.OfDouble<T> doubles -> Double.toString(doubles.getter().applyAsDouble(row));
          case Column.OfBoolean<T> booleans -> Boolean.toString(booleans.getter().test(row));
        });
  }
}
