package dev.weir.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All keys of a leading part of a {@link HashRange}, in hash order.
 *
 * @param remainder the rest of the range, or null if there is none
 */
public record KeyPage(List<Key> keys, @Nullable HashRange remainder) {
  /** An encoded key. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Key(long hash, byte[] bytes) {}
}
