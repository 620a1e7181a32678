package dev.weir.connectors.postgres;

import dev.weir.api.JobHaltedException;
import dev.weir.api.codec.Utf8;

/** Describes a value that PostgreSQL would alter or refuse. */
final class UnstorableValues {
  private static final int MAX_QUOTED_CODE_POINTS = 200;

  private UnstorableValues() {}

  static JobHaltedException createCharacterHalt(String stream, String column, String text) {
    return createHalt(
        stream,
        column,
        text,
        "it has a NUL or an unpaired surrogate. Replace it in the job, for example with Utf8.escapeUnstorableCharacters");
  }

  /** {@code cause} is a clause that says why, followed by the corrective action. */
  static JobHaltedException createHalt(String stream, String column, Object value, String cause) {
    String text = value.toString();
    if (text.codePointCount(0, text.length()) > MAX_QUOTED_CODE_POINTS) {
      text = text.substring(0, text.offsetByCodePoints(0, MAX_QUOTED_CODE_POINTS)) + "...";
    }
    return new JobHaltedException(
        "PostgreSQL cannot store the value '%s' in the column %s of the stream %s: %s."
            .formatted(
                Utf8.escapeUnstorableCharacters(text).replaceAll("\\p{Cc}", "?"),
                column,
                stream,
                cause));
  }
}
