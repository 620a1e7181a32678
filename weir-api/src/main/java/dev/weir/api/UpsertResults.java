package dev.weir.api;

import dev.weir.api.sink.RowFormat;

/**
 * The current rows, of type {@code R}, of groups of records of type {@code T}. Each checkpoint
 * writes the rows of the keys that have changed, and a job that starts with state in a new output
 * writes all rows that have not expired. {@code weir state erase} is refused for them.
 */
public final class UpsertResults<T, R> {
  private final DataStream<R> rows;
  private final LateRecords<T> lateRecords;

  UpsertResults(DataStream<R> rows, LateRecords<T> lateRecords) {
    this.rows = rows;
    this.lateRecords = lateRecords;
  }

  /** Returns the records of expired keys; see {@link KeyedStream#groupUntil}. */
  public DataStream<T> getLateRecords() {
    return lateRecords.stream();
  }

  /** Declares that late records are dropped. */
  public UpsertResults<T, R> discardLateRecords() {
    lateRecords.discardRecords();
    return this;
  }

  /** Writes the rows. The {@code keyColumns} must hold the group's key, or the job halts. */
  public void writeUpserts(String name, RowFormat<R> format, String... keyColumns) {
    rows.writeUpserts(name, format, keyColumns);
  }

  /** Writes the rows in the format of {@link RowFormat#forRecord}. */
  public void writeUpserts(String name, Class<R> rowType, String... keyColumns) {
    rows.writeUpserts(name, rowType, keyColumns);
  }

  /** Writes the rows by any {@code keyColumns}, at the cost of a shuffle by them. */
  public void writeUpsertsByDerivedKey(String name, RowFormat<R> format, String... keyColumns) {
    rows.writeUpsertsByDerivedKey(name, format, keyColumns);
  }
}
