package dev.weir.connectors.file;

import dev.weir.api.ConfigurationException;
import dev.weir.api.ConnectorFactory;
import dev.weir.api.JobArguments;
import dev.weir.api.internal.ParameterLimit;
import dev.weir.api.sink.Sink;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.Source;
import dev.weir.connectors.text.CsvTable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Creates the file source and the directory sink from a plain path. */
public final class FileConnectorFactory implements ConnectorFactory {
  private static final String URI_PREFIX = "file://";
  private static final int MAX_TABLE_BYTES = 16 << 20;

  @Override
  public String getScheme() {
    return "file";
  }

  @Override
  public <T> Source<T> createSource(
      String location, InputFormat<T> format, JobArguments arguments) {
    // Files are always bounded, so the flag is a setting: adding it at a restart changes nothing.
    if (!arguments.findSetting("bounded").orElse("true").equals("true")) {
      throw new ConfigurationException("File input is always bounded; --bounded must be true");
    }
    // It changes no row before a halt, so it is a setting too, which a halted job may change.
    boolean rejectsAppendedHeaders =
        arguments.getSetting("on-appended-header", "halt", FileConnectorFactory::parseIsRejected);
    return new FileSource<>(resolveLocation(location, arguments), format, rejectsAppendedHeaders);
  }

  private static boolean parseIsRejected(String action) {
    return switch (action) {
      case "halt" -> false;
      case "reject" -> true;
      default -> throw new IllegalArgumentException("expected halt or reject");
    };
  }

  @Override
  public Sink createSink(String location, JobArguments arguments) {
    return new DirectorySink(resolveLocation(location, arguments));
  }

  @Override
  public <T> List<T> parseTable(String fileName, byte[] content, InputFormat<T> format) {
    boolean isCompressed = fileName.toLowerCase(Locale.ROOT).endsWith(".gz");
    return CsvTable.parseRows(
        fileName, isCompressed ? decompressTable(fileName, content) : content, format);
  }

  private static byte[] decompressTable(String fileName, byte[] content) {
    try (InputStream text =
        GzipCompressorInputStream.builder()
            .setByteArray(content)
            .setDecompressConcatenated(true)
            .get()) {
      byte[] bytes =
          text.readNBytes(
              (int) Math.min(MAX_TABLE_BYTES, ParameterLimit.FILE_BYTES.getLimit()) + 1);
      ParameterLimit.FILE_BYTES.checkSize(fileName + ", decompressed", bytes.length);
      if (bytes.length <= MAX_TABLE_BYTES) return bytes;
      throw new ConfigurationException(
          fileName + ": the decompressed file exceeds the limit of 16 MiB");
    } catch (IOException exception) {
      throw new ConfigurationException(
          fileName + ": the file is not a complete gzip file: " + exception.getMessage(),
          exception);
    }
  }

  private static Path resolveLocation(String location, JobArguments arguments) {
    return resolvePath(
        location.startsWith(URI_PREFIX) ? location.substring(URI_PREFIX.length()) : location,
        arguments);
  }

  static Path resolvePath(String path, JobArguments arguments) {
    if (path.isEmpty()) throw new ConfigurationException("An input or output path is empty");
    return arguments.resolvePath(path);
  }
}
