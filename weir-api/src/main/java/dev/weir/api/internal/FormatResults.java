package dev.weir.api.internal;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;

/** Checks the results of a job's input formats and mappers. */
public final class FormatResults {
  private FormatResults() {}

  /** Returns {@code record}, or throws if it is null, which would end a file or delete a row. */
  public static <T> T checkRecord(T record) {
    return Objects.requireNonNull(record, "A format or its mapper returned null");
  }

  /**
   * Returns {@code exception}, which must be no {@link Error}, wrapped if it is checked. A format
   * in another JVM language may throw one, and its {@link IOException} must not count as an outage
   * of the input.
   */
  public static RuntimeException wrapCheckedException(Throwable exception) {
    return switch (exception) {
      case RuntimeException unchecked -> unchecked;
      case IOException cause -> new UncheckedIOException(cause);
      default -> new IllegalStateException(exception);
    };
  }
}
