package dev.weir.runtime.task;

import dev.weir.api.sink.Column;
import dev.weir.state.KeyGroups;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the last row of each key, in the order of first appearance. Not thread-safe.
 *
 * <p>Invariant: {@link #deferredRows} are newer than all of {@link #rows}.
 */
final class UpsertTable<T> {
  private final List<Column<T>> keyColumns;
  private final ArrayList<T> rows = new ArrayList<>();
  private final List<T> deferredRows = new ArrayList<>();

  /**
   * Open addressing. A slot holds the key's hash in its high half and the row index plus one in its
   * low half.
   */
  private long[] slots = new long[8];

  UpsertTable(List<Column<T>> keyColumns) {
    this.keyColumns = keyColumns;
  }

  /** Returns the number of retained rows, with deferred ones that may replace others. */
  int getRowCount() {
    return rows.size() + deferredRows.size();
  }

  /** Adds a row without a lookup of its key. Only this method and {@link #mergeRows} may follow. */
  void deferRow(T row) {
    deferredRows.add(row);
  }

  /** Applies the deferred rows, and returns one row for each key. */
  List<T> mergeRows() {
    int maxRowCount = getRowCount();
    rows.ensureCapacity(maxRowCount);
    int slotCount = Integer.highestOneBit(maxRowCount + maxRowCount / 2 + 4) * 2;
    if (slotCount > slots.length) resizeSlots(slotCount);
    deferredRows.forEach(this::putRow);
    deferredRows.clear();
    return rows;
  }

  /** Adds or replaces a row, and returns whether its key is new. */
  boolean putRow(T row) {
    int hash = hashKey(row);
    int mask = slots.length - 1;
    int slot = hash & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      int rowIndex = (int) slots[slot] - 1;
      if ((int) (slots[slot] >>> 32) == hash && hasSameKey(rows.get(rowIndex), row)) {
        rows.set(rowIndex, row);
        return false;
      }
    }
    rows.add(row);
    slots[slot] = ((long) hash << 32) | rows.size();
    if (rows.size() > slots.length / 4 * 3) resizeSlots(slots.length * 4);
    return true;
  }

  private void resizeSlots(int slotCount) {
    long[] previousSlots = slots;
    slots = new long[slotCount];
    int mask = slots.length - 1;
    for (long entry : previousSlots) {
      if (entry == 0) continue;
      int slot = (int) (entry >>> 32) & mask;
      while (slots[slot] != 0) slot = (slot + 1) & mask;
      slots[slot] = entry;
    }
  }

  private int hashKey(T row) {
    long hash = 0;
    for (int index = 0; index < keyColumns.size(); index++) {
      Column<T> column = keyColumns.get(index);
      hash =
          KeyGroups.hashLongKey(
              hash
                  + (column instanceof Column.OfLong<T> longs
                      ? longs.getter().applyAsLong(row)
                      : getValue(column, row).hashCode()));
    }
    return (int) hash;
  }

  private boolean hasSameKey(T first, T second) {
    for (Column<T> column : keyColumns) {
      if (!getValue(column, first).equals(getValue(column, second))) return false;
    }
    return true;
  }

  /** Returns a boxed value. The two floating-point zeros are one key, as they are in SQL. */
  static <T> Object getValue(Column<T> column, T row) {
    return switch (column) {
      case Column.OfLong<T> longs -> longs.getter().applyAsLong(row);
      case Column.OfDouble<T> doubles -> doubles.getter().applyAsDouble(row) + 0.0;
      case Column.OfBoolean<T> booleans -> booleans.getter().test(row);
      case Column.OfString<T> strings -> strings.getter().apply(row);
    };
  }
}
