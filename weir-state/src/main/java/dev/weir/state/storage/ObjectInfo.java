package dev.weir.state.storage;

/**
 * A stored object.
 *
 * @param modifiedMillis the time of its last write on the store's clock, or {@link #UNKNOWN_TIME}
 */
public record ObjectInfo(String name, long byteCount, long modifiedMillis) {
  /** Is later than any other time, so that the object counts as modified. */
  public static final long UNKNOWN_TIME = Long.MAX_VALUE;

  public ObjectInfo(String name, long byteCount) {
    this(name, byteCount, UNKNOWN_TIME);
  }

  public ObjectInfo withName(String newName) {
    return new ObjectInfo(newName, byteCount, modifiedMillis);
  }
}
