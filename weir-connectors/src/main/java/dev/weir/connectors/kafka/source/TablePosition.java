package dev.weir.connectors.kafka.source;

import dev.weir.api.JobHaltedException;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.RereadHistory;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The read position of one partition of a table.
 *
 * @param firstGapOffset no missing offset below it can have hidden a change; {@link #NO_GAP} if
 *     that holds for all offsets before the position
 * @param lastGapOffset no such gap starts after it; {@link #NO_GAP} likewise
 * @param isFirstLoad whether no stream has read the partition's rows yet
 * @param logPosition an encoded {@link KafkaPosition}, which is never finished
 */
record TablePosition(
    RereadHistory history,
    long firstGapOffset,
    long lastGapOffset,
    boolean isFirstLoad,
    PartitionPosition logPosition) {
  static final long NO_GAP = -1;

  /** The format and its version. */
  private static final String FORMAT_TAG = "kafkatable3";

  private static final Pattern DETAILS =
      Pattern.compile(
          "(?s)%s \\[([\\d,]*)] (-?\\d+) (-?\\d+) (-?\\d+) (true|false) (.*)"
              .formatted(FORMAT_TAG));

  /** Version 2 has the number of rereads and whether a gap is unverified; version 1, two times. */
  private static final Pattern EARLIER_DETAILS =
      Pattern.compile("(?s)(?:kafkatable2 (\\d{1,9}) (true|false)|kafkatable1 \\d+ \\d+) (.*)");

  static TablePosition createStart(PartitionPosition logPosition, boolean isFirstLoad) {
    return new TablePosition(RereadHistory.EMPTY, NO_GAP, NO_GAP, isFirstLoad, logPosition);
  }

  static TablePosition decodePosition(PartitionPosition position) {
    Matcher fields = DETAILS.matcher(position.details());
    if (!fields.matches()) return decodeEarlierPosition(position);
    List<Long> startOffsets =
        fields.group(1).isEmpty()
            ? List.of()
            : Arrays.stream(fields.group(1).split(",")).map(Long::valueOf).toList();
    return new TablePosition(
        new RereadHistory(startOffsets, Long.parseLong(fields.group(2))),
        Long.parseLong(fields.group(3)),
        Long.parseLong(fields.group(4)),
        Boolean.parseBoolean(fields.group(5)),
        new PartitionPosition(position.partition(), position.offset(), false, fields.group(6)));
  }

  private static TablePosition decodeEarlierPosition(PartitionPosition position) {
    Matcher fields = EARLIER_DETAILS.matcher(position.details());
    if (!fields.matches()) {
      throw new JobHaltedException(
          ("The saved position of partition=%d is not that of a Kafka table of format %s; resume the"
                  + " job with its original location and version of Weir")
              .formatted(position.partition(), FORMAT_TAG));
    }
    int rereadCount = fields.group(1) == null ? 0 : Integer.parseInt(fields.group(1));
    boolean hasGap = Boolean.parseBoolean(fields.group(2));
    return new TablePosition(
        new RereadHistory(Collections.nCopies(rereadCount, 0L), NO_GAP),
        hasGap ? 0 : NO_GAP,
        hasGap ? position.offset() - 1 : NO_GAP,
        /* isFirstLoad= */ false,
        new PartitionPosition(position.partition(), position.offset(), false, fields.group(3)));
  }

  PartitionPosition encodePosition(boolean isFinished) {
    return new PartitionPosition(
        logPosition.partition(),
        logPosition.offset(),
        isFinished,
        String.join(
            " ",
            FORMAT_TAG,
            history.startOffsets().stream()
                .map(String::valueOf)
                .collect(Collectors.joining(",", "[", "]")),
            Long.toString(history.lastGapOffset()),
            Long.toString(firstGapOffset),
            Long.toString(lastGapOffset),
            Boolean.toString(isFirstLoad),
            logPosition.details()));
  }
}
