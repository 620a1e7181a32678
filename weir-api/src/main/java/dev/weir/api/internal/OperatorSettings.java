package dev.weir.api.internal;

import dev.weir.api.state.StateRegistry;

/** A {@link StateRegistry} that saves the settings of a built-in operator with its state. */
public interface OperatorSettings {
  void addSetting(String name, String value);

  /**
   * Declares a setting that gives the saved state its meaning, and that no schema has. A version
   * with another {@code value} is refused.
   */
  static void declareSetting(StateRegistry registry, String name, String value) {
    if (registry instanceof OperatorSettings settings) settings.addSetting(name, value);
  }
}
