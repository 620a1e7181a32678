package dev.weir.connectors.file;

import dev.weir.api.JobHaltedException;
import dev.weir.api.source.PartitionPosition;

/**
 * The {@link PartitionPosition#details} of one input file.
 *
 * @param fileName the path relative to the input directory, with {@code /} between names
 * @param bytePosition where the next unread line starts, in the decompressed text
 * @param headerPosition where the recurring CSV header that applies there starts, 0 if there is
 *     none, or {@link #UNKNOWN_HEADER}
 */
record FilePosition(
    String fileName, FileFingerprint fingerprint, long bytePosition, long headerPosition) {
  /** Version 1 took each line for a record with the first header's columns. */
  static final long UNKNOWN_HEADER = -1;

  private static final String FORMAT_TAG = "file/3";
  private static final int FIELD_COUNT = 9;

  static FilePosition parseDetails(PartitionPosition position) {
    String details = position.details();
    if (details.startsWith("file/1 ")) {
      details = "file/2 " + UNKNOWN_HEADER + details.substring(details.indexOf(' '));
    }
    if (details.startsWith("file/2 ")) {
      details =
          FORMAT_TAG
              + " "
              + FileFingerprint.Attributes.UNKNOWN_INODE
              + details.substring(details.indexOf(' '));
    }
    String[] fields = details.split(" ", FIELD_COUNT);
    if (fields.length != FIELD_COUNT || !fields[0].equals(FORMAT_TAG)) {
      throw new JobHaltedException(
          "The saved position of partition %d does not have the format %s, so the job's state belongs to another kind of input or another release. Resume with the original --input."
              .formatted(position.partition(), FORMAT_TAG));
    }
    FileFingerprint.Attributes attributes =
        new FileFingerprint.Attributes(
            Long.parseLong(fields[4]),
            Long.parseLong(fields[5]),
            Long.parseLong(fields[6]),
            Long.parseLong(fields[1]));
    return new FilePosition(
        fields[8],
        new FileFingerprint(attributes, Long.parseLong(fields[7])),
        Long.parseLong(fields[3]),
        Long.parseLong(fields[2]));
  }

  /** The file name is last, because it may contain spaces. */
  String formatDetails() {
    FileFingerprint.Attributes attributes = fingerprint.attributes();
    return String.join(
        " ",
        FORMAT_TAG,
        Long.toString(attributes.inode()),
        Long.toString(headerPosition),
        Long.toString(bytePosition),
        Long.toString(attributes.size()),
        Long.toString(attributes.modificationNanos()),
        Long.toString(attributes.changeNanos()),
        Long.toString(fingerprint.checksum()),
        fileName);
  }
}
