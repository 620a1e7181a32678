package dev.weir.api.internal;

import java.util.regex.Pattern;

/** Finds a password in a PostgreSQL location, also in the syntax of another client. */
public final class PostgresPasswords {
  private static final Pattern PASSWORD =
      Pattern.compile("(?is)postgresql://[^/@]*(:|%3A).*@.*|.*(password|pwd)(=|%3D).*");

  private PostgresPasswords() {}

  public static boolean containsPassword(String location) {
    return PASSWORD.matcher(location).matches();
  }
}
