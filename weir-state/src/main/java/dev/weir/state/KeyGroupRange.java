package dev.weir.state;

/** The key groups from {@code start}, inclusive, to {@code end}, exclusive. */
public record KeyGroupRange(int start, int end) {
  public boolean containsGroup(int keyGroup) {
    return start <= keyGroup && keyGroup < end;
  }

  public boolean overlapsRange(KeyGroupRange other) {
    return start < other.end && other.start < end;
  }
}
