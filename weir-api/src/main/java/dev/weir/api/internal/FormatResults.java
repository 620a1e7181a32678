package dev.weir.api.internal;

import java.util.Objects;

/** Checks the results of a job's input formats and mappers. */
public final class FormatResults {
  private FormatResults() {}

  /** Returns {@code record}, or throws if it is null, which would end a file or delete a row. */
  public static <T> T checkRecord(T record) {
    return Objects.requireNonNull(record, "A format or its mapper returned null");
  }
}
