package dev.weir.state.storage;

import java.io.IOException;

/** An object in the snapshot store has a wrong checksum, length or format version. */
public final class CorruptObjectException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptObjectException(String name, String cause) {
    super("The object %s in the snapshot store is damaged: %s".formatted(name, cause));
  }
}
