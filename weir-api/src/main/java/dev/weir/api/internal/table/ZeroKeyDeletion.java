package dev.weir.api.internal.table;

import dev.weir.api.TableChange;

/** A deletion whose key may be a filler for one that the database has not logged. */
public final class ZeroKeyDeletion<K, V> extends TableChange<K, V> {
  public ZeroKeyDeletion(K key) {
    super(TableChange.createDeletion(key));
  }
}
