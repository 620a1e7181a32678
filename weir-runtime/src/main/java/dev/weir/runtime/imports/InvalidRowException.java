package dev.weir.runtime.imports;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import java.io.IOException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A row that an import cannot decode, or that the job refuses. */
public final class InvalidRowException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** {@code source} is this process's source of the row's input. */
  InvalidRowException(
      @Nullable Source<?> source,
      PartitionPosition start,
      String partitionDescription,
      long offset,
      String detail,
      @Nullable Throwable cause) {
    super(
        "%s, %s: %s. Nothing was imported."
            .formatted(partitionDescription, locateRow(source, start, offset), detail),
        cause);
  }

  /** Only an {@link IllegalArgumentException} is a message for the operator. */
  static String describeFailure(RuntimeException failure) {
    return failure instanceof IllegalArgumentException && failure.getMessage() != null
        ? failure.getMessage()
        : failure.toString();
  }

  private static String locateRow(
      @Nullable Source<?> source, PartitionPosition start, long offset) {
    try {
      OptionalLong line =
          source == null ? OptionalLong.empty() : source.findLineNumber(start, offset);
      if (line.isPresent()) return "line " + line.getAsLong();
    } catch (IOException | JobHaltedException | ConfigurationException _) {
      // The file belongs to another shard, or has changed.
    }
    return "record " + (offset + 1);
  }
}
