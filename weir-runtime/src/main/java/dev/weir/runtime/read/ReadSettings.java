package dev.weir.runtime.read;

/**
 * How a worker serves reads.
 *
 * @param url where clients reach it, or empty if they cannot
 * @param maxRate the reads per second, over all jobs, above which it refuses them
 */
public record ReadSettings(String url, int maxRate) {
  /** At this rate, reads take about a third of a core; see journal/state-reads.md. */
  public static final int DEFAULT_RATE_PER_CORE = 4000;

  public static final ReadSettings NONE = new ReadSettings("", DEFAULT_RATE_PER_CORE);
}
