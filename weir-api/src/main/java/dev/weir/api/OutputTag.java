package dev.weir.api;

import org.jspecify.annotations.Nullable;

/** Names an additional output of a function. Tags with equal names denote the same output. */
@SuppressWarnings("UnusedTypeParameter") // T types the records at both ends of the output.
public final class OutputTag<T> {
  /** Interned, because each emitted record compares tags. */
  private final String name;

  public OutputTag(String name) {
    this.name = name.intern();
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean equals(@Nullable Object other) {
    return other instanceof OutputTag<?> tag && tag.name == name;
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }

  @Override
  public String toString() {
    return name;
  }
}
