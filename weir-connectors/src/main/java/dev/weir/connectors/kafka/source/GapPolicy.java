package dev.weir.connectors.kafka.source;

/** Decides whether a reader may pass offsets that compaction has removed. Thread-safe. */
@FunctionalInterface
interface GapPolicy {
  /** The policy of a stream, whose replay must return the same records. */
  GapPolicy NO_GAPS = (_, _) -> false;

  /** Is asked before a reader passes a gap that starts at {@code offset}, and only for a gap. */
  boolean allowsGap(int partition, long offset);
}
