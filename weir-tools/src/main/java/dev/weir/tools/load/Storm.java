package dev.weir.tools.load;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Durations;
import java.time.Duration;

/**
 * A backfill that doubles the load of the rounds {@code [firstRound, firstRound + roundCount)}.
 * Each returning meter appends all its readings of the {@code span} before round 0 at once, in
 * order. No meter returns twice.
 */
public record Storm(long firstRound, long roundCount, Duration span) {
  public static final Storm NONE = new Storm(0, 0, Duration.ofDays(3));

  public Storm {
    long readingCount = span.toMillis() / Schedule.READING_MILLIS;
    if (firstRound < 0 || roundCount < 0 || readingCount < Math.max(1, roundCount)) {
      throw new ConfigurationException(
          "Expected --storm-round=%d >= 0, --storm-rounds=%d >= 0, and at least 15s of --storm-span=%s for each of those rounds"
              .formatted(firstRound, roundCount, Durations.formatDuration(span)));
    }
  }

  /** Returns the number of earlier readings that {@code meter} uploads in {@code round}. */
  long countReadings(Fleet fleet, int meter, long round) {
    if (round < firstRound || round - firstRound >= roundCount) return 0;
    long readingCount = span.toMillis() / Schedule.READING_MILLIS;
    long returnRound = Math.floorMod(fleet.computeHash(Fleet.Choice.STORM, meter), readingCount);
    return returnRound == round - firstRound ? readingCount : 0;
  }
}
