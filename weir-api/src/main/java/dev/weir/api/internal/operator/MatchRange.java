package dev.weir.api.internal.operator;

/**
 * How long after a left record, inclusive, its right matches are.
 *
 * @param description is saved with the state, so that an upgrade that changes it is refused
 * @param isBounded false to keep all records and treat none as late
 */
public record MatchRange(
    String description, long lowerMillis, long upperMillis, boolean isBounded) {
  public static final MatchRange UNBOUNDED = new MatchRange("unbounded", 0, 0, false);

  public static MatchRange forInterval(long lowerMillis, long upperMillis) {
    return new MatchRange(
        "lower=" + lowerMillis + "ms|upper=" + upperMillis + "ms", lowerMillis, upperMillis, true);
  }

  /** Returns the range for records whose time is the last one of their window. */
  public static MatchRange forWindow(long sizeMillis) {
    return new MatchRange("size=" + sizeMillis + "ms", 0, 0, true);
  }
}
