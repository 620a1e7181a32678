package dev.weir.api;

import dev.weir.api.sink.Sink;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.Source;
import java.util.List;

/**
 * Creates sources and sinks for one kind of location. A jar lists its factories in {@code
 * META-INF/services/dev.weir.api.ConnectorFactory}. A factory reads its own flags from {@code
 * arguments} and opens no connection.
 */
public interface ConnectorFactory {
  /**
   * Returns the URI scheme of the locations, such as {@code kafka}; a plain path has {@code file}.
   */
  String getScheme();

  default <T> Source<T> createSource(
      String location, InputFormat<T> format, JobArguments arguments) {
    throw new ConfigurationException("A %s location cannot be an input".formatted(getScheme()));
  }

  /**
   * Creates the source of a table. It starts at the input's beginning, and may omit a record that a
   * later one with the same key replaces. The table is complete when each partition has reported
   * {@link dev.weir.api.source.ReadStatus#CAUGHT_UP} or {@code FINISHED}.
   */
  default <T> Source<T> createTableSource(
      String location, InputFormat<T> format, JobArguments arguments) {
    return createSource(location, format, arguments);
  }

  /**
   * Describes the options of an input's {@code location} that affect results. The text is saved
   * with the job, and changes only through a savepoint.
   */
  default String describeSavedOptions(String location) {
    return "";
  }

  default Sink createSink(String location, JobArguments arguments) {
    throw new ConfigurationException("A %s location cannot be an output".formatted(getScheme()));
  }

  /**
   * Decodes all rows of a CSV file, or throws {@link ConfigurationException} that names {@code
   * fileName}, the line and the cause. Only the factory of the scheme {@code file} implements it.
   */
  default <T> List<T> parseTable(String fileName, byte[] content, InputFormat<T> format) {
    throw new ConfigurationException("A %s location cannot be a table".formatted(getScheme()));
  }
}
