package dev.weir.connectors.kafka.source;

/** Decides whether a reader may pass offsets that compaction has removed. Thread-safe. */
@FunctionalInterface
interface GapPolicy {
  /** The policy of a stream, whose replay must return the same records. */
  GapPolicy NO_GAPS = _ -> false;

  /** Returns whether a gap of {@code partition} that was fetched by now may be passed. */
  boolean allowsGap(int partition);
}
