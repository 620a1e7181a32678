package dev.weir.runtime.backup;

import java.time.Duration;

/** Gives each copied table one moment in every week at which a backup reads it again. */
final class RereadSchedule {
  static final long PERIOD_MILLIS = Duration.ofDays(7).toMillis();

  private RereadSchedule() {}

  /** Returns whether that moment is after {@code previousMillis}, and not after {@code millis}. */
  static boolean isDue(String tableId, long previousMillis, long millis) {
    long phaseMillis = Math.floorMod(tableId.hashCode(), PERIOD_MILLIS);
    return Math.floorDiv(millis - phaseMillis, PERIOD_MILLIS)
        > Math.floorDiv(previousMillis - phaseMillis, PERIOD_MILLIS);
  }
}
