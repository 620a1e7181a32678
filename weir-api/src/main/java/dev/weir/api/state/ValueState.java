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
}
