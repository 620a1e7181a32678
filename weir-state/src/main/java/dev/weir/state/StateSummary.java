package dev.weir.state;

/**
 * One state within one task's snapshot.
 *
 * @param byteCount its share of the stored bytes; the shares add up to about {@link
 *     StateHandle#stateByteCount}
 * @param entryCount its current values, map entries or timers
 * @param objectCount the objects that hold it; value and map states share theirs
 */
public record StateSummary(String name, long byteCount, long entryCount, long objectCount) {
  /** The name under which timers are listed. */
  public static final String TIMERS_NAME = "(timers)";
}
