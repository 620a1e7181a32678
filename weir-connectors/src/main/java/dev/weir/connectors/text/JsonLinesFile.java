package dev.weir.connectors.text;

import static dev.weir.api.internal.FormatResults.checkRecord;

import dev.weir.api.ConfigurationException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A file with one JSON object on each line. */
final class JsonLinesFile<T> extends TextFile<T> {
  private record Layout<T>(InputFormat<T> format, long dataPosition) implements CompactLayout<T> {
    @Override
    public TextFile<T> restoreText() {
      return new JsonLinesFile<>(format, dataPosition);
    }
  }

  private final InputFormat<T> format;
  private final JsonRecordDecoder<T> decoder;

  JsonLinesFile(InputFormat<T> format, long dataPosition) {
    super(dataPosition);
    this.format = format;
    decoder = new JsonRecordDecoder<>(format);
  }

  /** Refuses an array or an indented document, some of whose lines could pass for records. */
  static void checkFirstLine(String fileName, LineReader lines) {
    if (!lines.isLineOversized() && JsonRecordDecoder.isObject(lines.getLineText())) return;
    throw new ConfigurationException(
        fileName
            + ": the first line is not one whole JSON object of at most 1 MiB. Write one object on"
            + " each line, as jq -c '.[]' does for an array; if the file has that form, rename it"
            + " to .jsonl");
  }

  @Override
  public CompactLayout<T> compactLayout() {
    return new Layout<>(format, getDataPosition());
  }

  @Override
  public @Nullable T readRecord(LineReader lines) throws IOException, InvalidRecordException {
    if (!skipBlankLines(lines, NO_SEPARATOR)) return null;
    return checkRecord(
        decoder.decodeRecord(lines.getBuffer(), lines.getLineOffset(), checkLineLength(lines)));
  }
}
