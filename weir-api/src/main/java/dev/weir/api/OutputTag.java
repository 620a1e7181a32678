package dev.weir.api;

/** Names an additional output of a function. Tags are compared by identity. */
@SuppressWarnings("UnusedTypeParameter") // T types the records at both ends of the output.
public final class OutputTag<T> {
  private final String name;

  public OutputTag(String name) {
    this.name = name;
  }

  @Override
  public String toString() {
    return name;
  }
}
