package dev.weir.api.internal.table;

import dev.weir.api.codec.BinaryOutput;

/** A change of a keyed table, which shares a shuffle with stream records and other tables. */
public record KeyedChange<K, V>(TableSchema<K, V> schema, TableUpdate<K, V> change) {
  void writeChange(BinaryOutput output) {
    schema.writeUpdate(change, output);
  }
}
