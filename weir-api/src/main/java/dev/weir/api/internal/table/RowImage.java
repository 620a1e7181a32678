package dev.weir.api.internal.table;

import dev.weir.api.TableChange;

/**
 * The row that a database has inserted or deleted, and its transaction's id, or an empty text.
 *
 * <p>With a deferrable key, a transaction may insert a key's new row before it deletes the old one.
 * A topic then ends with the delete, and only the images show that the key still has a row.
 */
public record RowImage<V>(V row, String transaction) {
  /** Returns a change that equals {@code change}, and has this image. */
  public <K> TableChange<K, V> attachTo(TableChange<K, V> change) {
    return new ChangeWithImage<>(change, this);
  }

  static final class ChangeWithImage<K, V> extends TableChange<K, V> {
    final RowImage<V> image;

    ChangeWithImage(TableChange<K, V> change, RowImage<V> image) {
      super(change);
      this.image = image;
    }
  }
}
