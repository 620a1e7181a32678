package dev.weir.api.internal.table;

import dev.weir.api.TableChange;
import org.jspecify.annotations.Nullable;

/**
 * What a table's source task sends to the holders of its rows.
 *
 * <p>A partition's generation is the number of its completed rereads. A reread moves each row that
 * is still in the input to the next generation, and changes no row's value.
 *
 * <p>Invariant: a row whose generation is below that of its partition is deleted.
 *
 * @param row null unless {@code kind} is {@link Kind#ROW}
 * @param generation that of the partition
 */
public record TableUpdate<K, V>(Kind kind, K key, @Nullable V row, long generation) {
  public enum Kind {
    ROW,
    DELETION,
    REREAD_ROW,
    REREAD_DELETION
  }

  /** Follows the last update of a reread, which has raised its partition to {@code generation}. */
  public record RereadEnd(long generation) {}

  public static <K, V> TableUpdate<K, V> fromChange(TableChange<K, V> change, long generation) {
    Kind kind = change.row() == null ? Kind.DELETION : Kind.ROW;
    return new TableUpdate<>(kind, change.key(), change.row(), generation);
  }

  public static <K, V> TableUpdate<K, V> fromReread(TableChange<K, V> change, long generation) {
    Kind kind = change.row() == null ? Kind.REREAD_DELETION : Kind.REREAD_ROW;
    return new TableUpdate<>(kind, change.key(), null, generation);
  }

  boolean isReread() {
    return kind == Kind.REREAD_ROW || kind == Kind.REREAD_DELETION;
  }
}
