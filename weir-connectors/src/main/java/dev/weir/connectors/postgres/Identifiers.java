package dev.weir.connectors.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.ConfigurationException;

/** Turns names into SQL identifiers. No name reaches a statement in any other way. */
final class Identifiers {
  /** The server silently truncates a longer identifier, which could merge two names. */
  private static final int MAX_IDENTIFIER_BYTES = 63;

  private Identifiers() {}

  static void checkIdentifier(String name) {
    if (name.isEmpty()
        || name.chars().anyMatch(Character::isISOControl)
        || name.getBytes(UTF_8).length > MAX_IDENTIFIER_BYTES) {
      throw new ConfigurationException(
          "'%s' cannot be a PostgreSQL name: expected 1 to %d bytes with no control character"
              .formatted(name.replaceAll("\\p{Cntrl}", "?"), MAX_IDENTIFIER_BYTES));
    }
  }

  static String quoteName(String name) {
    checkIdentifier(name);
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  static String quoteTable(String schema, String table) {
    return quoteName(schema) + "." + quoteName(table);
  }
}
