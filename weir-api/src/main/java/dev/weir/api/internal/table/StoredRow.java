package dev.weir.api.internal.table;

import dev.weir.api.source.RereadHistory;
import org.jspecify.annotations.Nullable;

/**
 * A key's last change, with the partition that it came from. A deletion is stored too, because a
 * row of another partition may be read after it although it was written before.
 *
 * @param generation see {@link TableUpdate}
 * @param offset that of the change, or 0 if an earlier version has stored it
 * @param unknownCause null unless the key's row is unknown, in which case {@code row} is null
 */
public record StoredRow<V>(
    int partition,
    long generation,
    long offset,
    @Nullable V row,
    @Nullable UnknownCause unknownCause,
    RowOrigin origin) {

  StoredRow(
      int partition,
      long generation,
      long offset,
      @Nullable V row,
      @Nullable UnknownCause unknownCause) {
    this(partition, generation, offset, row, unknownCause, RowOrigin.UNKNOWN);
  }

  StoredRow<V> withGeneration(long newGeneration) {
    return new StoredRow<>(partition, newGeneration, offset, row, unknownCause, origin);
  }

  /**
   * Returns this row after the rereads of {@code history}. The first one that lacked it proves a
   * deletion only if retention had not removed its record.
   */
  public StoredRow<V> applyRereads(RereadHistory history) {
    if (row == null || generation >= history.countRereads()) return this;
    boolean isExpired = offset < history.startOffsets().get((int) generation);
    if (isExpired && offset > history.lastGapOffset()) return this;
    return new StoredRow<>(
        partition, generation, offset, null, isExpired ? UnknownCause.EXPIRED : null);
  }
}
