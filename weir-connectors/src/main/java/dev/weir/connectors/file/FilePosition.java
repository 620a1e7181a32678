package dev.weir.connectors.file;

import dev.weir.api.JobHaltedException;
import dev.weir.api.source.PartitionPosition;

/**
 * The {@link PartitionPosition#details} of one input file.
 *
 * @param bytePosition where the next unread line starts
 */
record FilePosition(String fileName, FileFingerprint fingerprint, long bytePosition) {
  private static final String FORMAT_TAG = "file/1";
  private static final int FIELD_COUNT = 7;

  static FilePosition parseDetails(PartitionPosition position) {
    String[] fields = position.details().split(" ", FIELD_COUNT);
    if (fields.length != FIELD_COUNT || !fields[0].equals(FORMAT_TAG)) {
      throw new JobHaltedException(
          "The saved position of partition %d does not have the format %s, so the job's state belongs to another kind of input or another release. Resume with the original --input."
              .formatted(position.partition(), FORMAT_TAG));
    }
    FileFingerprint.Attributes attributes =
        new FileFingerprint.Attributes(
            Long.parseLong(fields[2]), Long.parseLong(fields[3]), Long.parseLong(fields[4]));
    return new FilePosition(
        fields[6],
        new FileFingerprint(attributes, Long.parseLong(fields[5])),
        Long.parseLong(fields[1]));
  }

  /** The file name is last, because it may contain spaces. */
  String formatDetails() {
    FileFingerprint.Attributes attributes = fingerprint.attributes();
    return String.join(
        " ",
        FORMAT_TAG,
        Long.toString(bytePosition),
        Long.toString(attributes.size()),
        Long.toString(attributes.modificationNanos()),
        Long.toString(attributes.changeNanos()),
        Long.toString(fingerprint.checksum()),
        fileName);
  }
}
