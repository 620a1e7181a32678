package dev.weir.connectors.kafka.source;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reports an outage while a reader has an idle partition and cannot confirm the topic's leaders. A
 * reader that is cut off together with a deposed leader sees no other sign of that. Thread-safe.
 */
final class LeaderConfirmation {
  /** Exceeds the time in which Kafka, by default, removes a failed follower from the quorum. */
  static final long OUTAGE_DELAY_MILLIS = 15_000;

  /** Exceeds the interval of the look-ups, which end when no partition is idle. */
  static final long EXPIRY_MILLIS = 15_000;

  private @Nullable String cause;
  private long startMillis;
  private long lastMillis;

  /** Records a look-up that was made while a partition was idle. */
  synchronized void recordLookup(TopicMetadata metadata, long nowMillis) {
    if (cause == null || nowMillis - lastMillis >= EXPIRY_MILLIS) startMillis = nowMillis;
    cause = metadata.unconfirmedCause();
    lastMillis = nowMillis;
  }

  /** Returns the time since the first unconfirmed look-up of an outage, or 0 without one. */
  synchronized long computeOutageMillis(long nowMillis) {
    return findOutage(nowMillis).isPresent() ? nowMillis - startMillis : 0;
  }

  synchronized Optional<String> findOutage(long nowMillis) {
    return lastMillis - startMillis >= OUTAGE_DELAY_MILLIS && nowMillis - lastMillis < EXPIRY_MILLIS
        ? Optional.ofNullable(cause)
        : Optional.empty();
  }
}
