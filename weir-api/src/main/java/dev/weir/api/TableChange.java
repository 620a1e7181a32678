package dev.weir.api;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One record of a table's source. It sets or deletes the row of a key. */
public class TableChange<K, V> {
  private final K key;
  private final @Nullable V row;

  /** Creates a change that sets the row of {@code key}. {@code row} must not be null. */
  public TableChange(K key, V row) {
    this.key = checkKey(key);
    this.row =
        Objects.requireNonNull(
            row,
            "The row of a table change is null, because a mapper or format returned null. To delete a row, call TableChange.createDeletion");
  }

  /** For a format of the engine that adds what it knows about {@code change}. */
  protected TableChange(TableChange<K, V> change) {
    key = change.key;
    row = change.row;
  }

  private TableChange(K key) {
    this.key = checkKey(key);
    row = null;
  }

  public static <K, V> TableChange<K, V> createDeletion(K key) {
    return new TableChange<>(key);
  }

  private static <K> K checkKey(K key) {
    return Objects.requireNonNull(key, "The key of a table change is null");
  }

  public final K key() {
    return key;
  }

  /** Returns the new row, or null for a deletion. */
  public final @Nullable V row() {
    return row;
  }

  @Override
  public final boolean equals(@Nullable Object other) {
    return other instanceof TableChange<?, ?> change
        && key.equals(change.key)
        && Objects.equals(row, change.row);
  }

  @Override
  public final int hashCode() {
    return Objects.hash(key, row);
  }

  @Override
  public String toString() {
    return "TableChange[key=" + key + ", row=" + row + "]";
  }
}
