package dev.weir.connectors.kafka.source;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;

/**
 * When the records of one partition appeared that lie beyond its last stable offset, and therefore
 * wait for an open transaction. Thread-safe.
 */
final class UnstableRecords {
  private static final int MAX_RANGE_COUNT = 256;
  private static final long RESOLUTION_MILLIS = 100;

  /** The records from the previous range up to {@code endOffset}. */
  private record Range(long endOffset, long observedMillis) {}

  private final Deque<Range> ranges = new ArrayDeque<>();

  /** Takes the offsets of a fetch result. A negative {@code lastStableOffset} is unknown. */
  synchronized void recordFetch(long lastStableOffset, long highWatermark, long nowMillis) {
    if (lastStableOffset < 0) return;
    if (highWatermark <= lastStableOffset) {
      ranges.clear();
      return;
    }
    while (!ranges.isEmpty() && ranges.getFirst().endOffset() <= lastStableOffset)
      ranges.removeFirst();
    Range last = ranges.peekLast();
    if (last != null && last.endOffset() >= highWatermark) return;
    boolean extendsLast =
        last != null
            && (ranges.size() == MAX_RANGE_COUNT
                || nowMillis - last.observedMillis() < RESOLUTION_MILLIS);
    ranges.add(
        new Range(highWatermark, extendsLast ? ranges.removeLast().observedMillis() : nowMillis));
  }

  /** Returns when the first such record was observed, or nothing if there is none. */
  synchronized OptionalLong findOldestMillis() {
    return ranges.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(ranges.getFirst().observedMillis());
  }
}
