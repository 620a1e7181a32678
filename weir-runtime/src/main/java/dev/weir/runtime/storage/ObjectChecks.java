package dev.weir.runtime.storage;

import dev.weir.state.storage.CorruptObjectException;

/** The rules for names and ranges that all stores share, so that a name valid in one is in all. */
final class ObjectChecks {
  private ObjectChecks() {}

  /** A valid name cannot leave the store's root or name a temporary file. */
  static boolean isValidName(String name) {
    for (String segment : name.split("/", -1)) {
      if (segment.isEmpty() || segment.startsWith(".")) {
        return false;
      }
    }
    return name.chars().noneMatch(Character::isISOControl);
  }

  static String checkName(String name) {
    if (!isValidName(name)) {
      throw new IllegalArgumentException(
          "The object name '%s' has an empty segment, a leading dot or a control character"
              .formatted(name));
    }
    return name;
  }

  /** A prefix is empty, or a name followed by '/'. */
  static String checkPrefix(String prefix) {
    if (!prefix.isEmpty()
        && !(prefix.endsWith("/") && isValidName(prefix.substring(0, prefix.length() - 1)))) {
      throw new IllegalArgumentException("The prefix '" + prefix + "' is not a name and a '/'");
    }
    return prefix;
  }

  static CorruptObjectException createShortObjectException(String name, long offset, int length) {
    return new CorruptObjectException(
        name, "it ends before the range offset=%d length=%d".formatted(offset, length));
  }
}
