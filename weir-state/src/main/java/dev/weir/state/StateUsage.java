package dev.weir.state;

/** What the stores of one worker use of its memory for rows and of its disk cache. */
public record StateUsage(
    long memoryBytes, long memoryLimitBytes, long diskCacheBytes, long diskCacheLimitBytes) {
  public static final StateUsage NONE = new StateUsage(0, 0, 0, 0);
}
