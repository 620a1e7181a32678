package dev.weir.state.storage;

import java.io.IOException;

/**
 * The store reports no such object. Stores give false reports during faults, so this never means
 * "empty".
 */
public final class ObjectNotFoundException extends IOException {
  private static final long serialVersionUID = 1;

  private final String name;

  public ObjectNotFoundException(String name) {
    super("The snapshot store has no object " + name);
    this.name = name;
  }

  /** Returns the name of the object, as the store has given it. */
  public String getName() {
    return name;
  }
}
