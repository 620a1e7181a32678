package dev.weir.api;

import dev.weir.api.internal.table.ChangeSourceFunction;
import dev.weir.api.source.InvalidRecord;

/** The changes of a source. */
public final class SourceChangeStream<K, V> extends ChangeStream<K, V> {
  private final SourceStream<?> updates;

  SourceChangeStream(String name, SourceStream<?> updates, Class<K> keyType, Class<V> rowType) {
    super(
        name + "-keys",
        ChangeSourceFunction.addFunction(
            name + "-keys", updates, createCodecs(name, keyType, rowType)),
        keyType,
        rowType);
    this.updates = updates;
  }

  /**
   * Returns the records that could not be decoded. If this stream has no consumer, such a record
   * halts the job. Otherwise its key keeps the earlier row.
   */
  public DataStream<InvalidRecord> getInvalidRecords() {
    return updates.getInvalidRecords();
  }
}
