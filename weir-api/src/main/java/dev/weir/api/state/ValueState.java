package dev.weir.api.state;

import org.jspecify.annotations.Nullable;

/**
 * One value for each key. A value is decoded at each read, so a change counts only after {@link
 * #setValue}.
 */
public interface ValueState<V> {
  @Nullable V getValue();

  default V getValueOrDefault(V defaultValue) {
    V value = getValue();
    return value == null ? defaultValue : value;
  }

  void setValue(V value);

  void clearValue();

  /**
   * Returns the value's bytes, to change some fields in place without decoding and encoding the
   * others. The value counts as changed. Returns null if the key has no value.
   */
  default @Nullable EncodedValue editInPlace() {
    return null;
  }
}
