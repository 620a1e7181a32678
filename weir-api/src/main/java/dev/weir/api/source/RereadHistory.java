package dev.weir.api.source;

import java.util.List;
import java.util.stream.Stream;

/**
 * The completed rereads of one partition of a table; see {@link Source#getRereadHistory}.
 *
 * @param startOffsets for each reread, the offset from which it proves that a missing row was
 *     deleted. Retention has removed the records below it
 * @param lastGapOffset the start of the last gap before the latest reread, or -1
 */
public record RereadHistory(List<Long> startOffsets, long lastGapOffset) {
  public static final RereadHistory EMPTY = new RereadHistory(List.of(), -1);

  public RereadHistory {
    startOffsets = List.copyOf(startOffsets);
  }

  /** Returns the partition's generation. */
  public int countRereads() {
    return startOffsets.size();
  }

  public RereadHistory addReread(long startOffset, long gapOffset) {
    return new RereadHistory(
        Stream.concat(startOffsets.stream(), Stream.of(startOffset)).toList(), gapOffset);
  }
}
