package dev.weir.state.storage;

import java.io.IOException;

/** An object in the snapshot store has a wrong checksum, length or format version. */
public final class CorruptObjectException extends IOException {
  private static final long serialVersionUID = 1;

  private final String name;

  public CorruptObjectException(String name, String cause) {
    super("The object %s in the snapshot store is damaged: %s".formatted(name, cause));
    this.name = name;
  }

  /** Returns the name of the object or table, as its reader has given it. */
  public String getName() {
    return name;
  }
}
