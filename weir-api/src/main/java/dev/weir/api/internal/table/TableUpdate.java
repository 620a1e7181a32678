package dev.weir.api.internal.table;

import dev.weir.api.TableChange;
import dev.weir.api.source.RereadHistory;
import org.jspecify.annotations.Nullable;

/**
 * What a table's source task sends to the holders of its rows.
 *
 * <p>A partition's generation is the number of its completed rereads. A reread moves each row that
 * is still in the input to the next generation, and changes no row's value.
 *
 * <p>Invariant: a row whose generation is below that of its partition is read only through {@link
 * StoredRow#applyRereads}.
 *
 * @param row null unless {@code kind} is {@link Kind#ROW}
 * @param generation that of the partition
 * @param gapOffset for an invalid record or one with an image, see {@link
 *     dev.weir.api.source.RecordConsumer#acceptInvalidRereadRecord}; otherwise {@link #NO_GAP}
 * @param image null unless the format reads a database's log
 */
public record TableUpdate<K, V>(
    Kind kind,
    K key,
    @Nullable V row,
    long generation,
    long gapOffset,
    @Nullable RowImage<V> image) {
  static final long NO_GAP = -1;

  public TableUpdate(Kind kind, K key, @Nullable V row, long generation, long gapOffset) {
    this(kind, key, row, generation, gapOffset, null);
  }

  public enum Kind {
    ROW,
    DELETION,
    /** See {@link ZeroKeyDeletion}. */
    ZERO_KEY_DELETION,
    REREAD_ROW,
    REREAD_DELETION,
    REREAD_INVALID,
    /** Like {@link #REREAD_INVALID}, before any stream has read the partition's rows. */
    FIRST_LOAD_INVALID
  }

  /** Follows the last update of a reread, which is the last one in {@code history}. */
  public record RereadEnd(RereadHistory history) {}

  public static <K, V> TableUpdate<K, V> fromChange(TableChange<K, V> change, long generation) {
    Kind kind = change.row() == null ? Kind.DELETION : Kind.ROW;
    if (change instanceof ZeroKeyDeletion) kind = Kind.ZERO_KEY_DELETION;
    return change instanceof RowImage.ChangeWithImage<K, V> known
        ? new TableUpdate<>(
            kind, change.key(), change.row(), generation, known.gapOffset, known.image)
        : new TableUpdate<>(kind, change.key(), change.row(), generation, NO_GAP);
  }

  public static <K, V> TableUpdate<K, V> fromReread(TableChange<K, V> change, long generation) {
    Kind kind = change.row() == null ? Kind.REREAD_DELETION : Kind.REREAD_ROW;
    return new TableUpdate<>(kind, change.key(), null, generation, NO_GAP);
  }

  public static <K, V> TableUpdate<K, V> fromInvalidReread(
      TableChange<K, V> change, long generation, long gapOffset, boolean isFirstLoad) {
    Kind kind = isFirstLoad ? Kind.FIRST_LOAD_INVALID : Kind.REREAD_INVALID;
    return new TableUpdate<>(kind, change.key(), null, generation, gapOffset);
  }

  boolean isReread() {
    return kind != Kind.ROW && kind != Kind.DELETION && kind != Kind.ZERO_KEY_DELETION;
  }
}
