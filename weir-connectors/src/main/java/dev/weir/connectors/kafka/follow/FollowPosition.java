package dev.weir.connectors.kafka.follow;

import dev.weir.api.JobHaltedException;
import dev.weir.api.source.PartitionPosition;

/**
 * One partition's position in the rows, and that of the first commit record whose watermark it has
 * not applied. Its details are three lines: {@code follow1 COMMIT_OFFSET}, and those of both.
 */
record FollowPosition(PartitionPosition rows, PartitionPosition commits) {
  private static final String FORMAT_TAG = "follow1 ";

  static FollowPosition decodePosition(PartitionPosition position) {
    String[] lines = position.details().split("\n", 3);
    if (lines.length < 3 || !lines[0].matches(FORMAT_TAG + "\\d{1,18}")) {
      throw new JobHaltedException(
          "The saved position of partition=%d was taken without the option follow; resume the job with its original --input"
              .formatted(position.partition()));
    }
    return new FollowPosition(
        replaceDetails(position, lines[2]),
        new PartitionPosition(
            0, Long.parseLong(lines[0].substring(FORMAT_TAG.length())), false, lines[1]));
  }

  PartitionPosition encodePosition() {
    return replaceDetails(
        rows, String.join("\n", FORMAT_TAG + commits.offset(), commits.details(), rows.details()));
  }

  private static PartitionPosition replaceDetails(PartitionPosition position, String details) {
    return new PartitionPosition(
        position.partition(),
        position.offset(),
        position.isFinished(),
        details,
        position.startOffset());
  }
}
