package dev.weir.runtime.coordinator.attempt;

import dev.weir.api.sink.ClockAdvance;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.Erasure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The clock advances and erasures of consecutive checkpoints that share one commit record. Of the
 * advances at one offset of a partition, only the last matters.
 */
final class CommitEvents {
  /** Half of Kafka's default {@code max.message.bytes}. The rest is for the offsets. */
  private static final int MAX_BYTES = 512 << 10;

  /** The JSON of an advance or erasure, without its texts. */
  private static final int OVERHEAD_BYTES = 64;

  private static final int MAX_BYTES_PER_CHARACTER = 6;

  /** Keys are comparable, so that colliding hashes cost no linear search. */
  private final Map<String, ClockAdvance> advancesByPosition = new LinkedHashMap<>();

  private final List<Erasure> erasures = new ArrayList<>();
  private long byteCount;

  boolean hasRoomFor(CommitRecord next) {
    return countNewBytes(next) <= Math.max(0, MAX_BYTES - byteCount);
  }

  void addEvents(CommitRecord next) {
    byteCount += countNewBytes(next);
    next.advances().forEach(advance -> advancesByPosition.put(formatPosition(advance), advance));
    erasures.addAll(next.erasures());
  }

  private long countNewBytes(CommitRecord next) {
    long newBytes = 0;
    for (ClockAdvance advance : next.advances()) {
      if (!advancesByPosition.containsKey(formatPosition(advance)))
        newBytes += OVERHEAD_BYTES + advance.partition().length();
    }
    for (Erasure erasure : next.erasures()) {
      long characterCount = (long) erasure.function().length() + erasure.key().length();
      newBytes += OVERHEAD_BYTES + MAX_BYTES_PER_CHARACTER * characterCount;
    }
    return newBytes;
  }

  private static String formatPosition(ClockAdvance advance) {
    return advance.partition() + "@" + advance.offset();
  }

  /** Returns {@code last} with all events. */
  CommitRecord applyTo(CommitRecord last) {
    return last.withEvents(List.copyOf(advancesByPosition.values()), List.copyOf(erasures));
  }
}
