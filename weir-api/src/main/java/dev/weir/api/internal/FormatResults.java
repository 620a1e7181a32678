package dev.weir.api.internal;

import dev.weir.api.TableChange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;

/** Checks the results of a job's input formats and mappers. */
public final class FormatResults {
  private FormatResults() {}

  /** Returns {@code record}, or throws if it is null, which would end a file. */
  public static <T> T checkRecord(T record) {
    return Objects.requireNonNull(record, "A format or its mapper returned null");
  }

  /**
   * Returns a mapper's {@code result}, or throws if it is the deletion of a table's row and {@code
   * hasNullValue}: the message has a value, for which the mapper's format has returned null.
   */
  public static <T> T checkDeletion(T result, boolean hasNullValue) {
    if (hasNullValue && result instanceof TableChange<?, ?> change && change.row() == null) {
      throw new IllegalStateException(
          "A table's row format returned null. Throw InvalidRecordException for an invalid row, or return TableChange.createDeletion from a mapper of the decoded value to delete the row");
    }
    return result;
  }

  /**
   * Returns {@code exception}, wrapped if it is checked. A format in another JVM language may throw
   * one, and its {@link IOException} must not count as an outage of the input.
   */
  public static RuntimeException wrapCheckedException(Exception exception) {
    return switch (exception) {
      case RuntimeException unchecked -> unchecked;
      case IOException cause -> new UncheckedIOException(cause);
      default -> new IllegalStateException(exception);
    };
  }
}
