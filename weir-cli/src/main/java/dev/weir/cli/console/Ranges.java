package dev.weir.cli.console;

import dev.weir.api.ConfigurationException;

/** Checks the values of integer flags. */
public final class Ranges {
  private Ranges() {}

  public static int checkRange(String flag, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new ConfigurationException(
          "%s=%d is not between %d and %d".formatted(flag, value, minimum, maximum));
    }
    return value;
  }

  public static int checkPort(String flag, int port) {
    return checkRange(flag, port, 0, 65_535);
  }

  public static int checkCoreCount(String flag, int coreCount) {
    return checkRange(flag, coreCount, 1, 4096);
  }
}
