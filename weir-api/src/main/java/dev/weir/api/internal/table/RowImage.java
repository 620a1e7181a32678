package dev.weir.api.internal.table;

import dev.weir.api.TableChange;
import org.jspecify.annotations.Nullable;

/**
 * What a database has logged about a change.
 *
 * <p>With a deferrable key, a transaction may insert a key's new row before it deletes the old one.
 * A topic then ends with the delete, and only the images show that the key still has a row.
 *
 * @param row the inserted or deleted row; null for another change, or if it is unknown
 * @param transaction the id of the change's transaction, or an empty text
 * @param logPosition ascends with the changes of one key, or is {@link #NO_POSITION}
 * @param isKeyUpdate whether the change is the insert of a row whose key was updated
 */
public record RowImage<V>(
    @Nullable V row, String transaction, long logPosition, boolean isKeyUpdate) {
  public static final long NO_POSITION = -1;

  public RowImage(V row, String transaction) {
    this(row, transaction, NO_POSITION);
  }

  public RowImage(@Nullable V row, String transaction, long logPosition) {
    this(row, transaction, logPosition, false);
  }

  public RowImage<V> markKeyUpdate() {
    return new RowImage<>(row, transaction, logPosition, true);
  }

  /** Returns a change that equals {@code change}, and has this image. */
  public <K> TableChange<K, V> attachTo(TableChange<K, V> change) {
    return new ChangeWithImage<>(change, this, TableUpdate.NO_GAP);
  }

  /**
   * Returns {@code record}, with the offset of the last gap before it if it is a change with an
   * image. That gap may have held the delete of its key's earlier row.
   */
  @SuppressWarnings("unchecked") // The copy has the class of record.
  public static <T> T markGap(T record, long gapOffset) {
    return record instanceof ChangeWithImage<?, ?> change ? (T) change.withGap(gapOffset) : record;
  }

  static final class ChangeWithImage<K, V> extends TableChange<K, V> {
    final RowImage<V> image;
    final long gapOffset;

    ChangeWithImage(TableChange<K, V> change, RowImage<V> image, long gapOffset) {
      super(change);
      this.image = image;
      this.gapOffset = gapOffset;
    }

    ChangeWithImage<K, V> withGap(long newGapOffset) {
      return new ChangeWithImage<>(this, image, newGapOffset);
    }
  }
}
