package dev.weir.api;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One record of a table's source. It sets the row of {@code key}, or deletes it if null. */
public record TableChange<K, V>(K key, @Nullable V row) {
  public TableChange {
    Objects.requireNonNull(key, "The key of a table change is null");
  }

  public static <K, V> TableChange<K, V> createDeletion(K key) {
    return new TableChange<>(key, null);
  }
}
