package dev.weir.client.internal;

import java.util.regex.Pattern;

/** Classifies the hosts that flags and variables name. */
public final class Hosts {
  private static final Pattern LOOPBACK_PATTERN =
      Pattern.compile("(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?");

  private Hosts() {}

  /** Tests {@code HOST[:PORT]}. No name is resolved, so all machines get the same result. */
  public static boolean isLoopback(String address) {
    return LOOPBACK_PATTERN.matcher(address).matches();
  }
}
