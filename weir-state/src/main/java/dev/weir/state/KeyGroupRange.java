package dev.weir.state;

/** The key groups from {@code start}, inclusive, to {@code end}, exclusive. */
public record KeyGroupRange(int start, int end) {
  public boolean containsGroup(int keyGroup) {
    return start <= keyGroup && keyGroup < end;
  }

  public boolean overlapsRange(KeyGroupRange other) {
    return start < other.end && other.start < end;
  }

  /** Returns the groups of both ranges, which must overlap. */
  public KeyGroupRange intersectRange(KeyGroupRange other) {
    return new KeyGroupRange(Math.max(start, other.start), Math.min(end, other.end));
  }

  public int getGroupCount() {
    return end - start;
  }
}
