package dev.weir.connectors.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.ConfigurationException;
import dev.weir.api.internal.ParameterLimit;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Decodes a whole CSV file that is a job parameter. */
public final class CsvTable {
  /** A spreadsheet saves an empty row as separators alone. */
  private static final Pattern EMPTY_ROW = Pattern.compile("[,;|\"\\h]*+");

  private CsvTable() {}

  /** Returns all rows, or throws {@link ConfigurationException} for the first invalid one. */
  public static <T> List<T> parseRows(String fileName, byte[] content, InputFormat<T> format) {
    ByteSource source =
        (position, target, offset, length) -> {
          int count = (int) Math.min(length, content.length - position);
          System.arraycopy(content, (int) position, target, offset, count);
          return count;
        };
    try {
      TextFile<T> file =
          CsvFile.openFile(fileName, source, format, /* rejectsAppendedHeaders= */ true);
      LineReader lines = new LineReader(source, file.getDataPosition());
      List<T> rows = new ArrayList<>();
      long fieldCount = Math.max(2, format.getFieldNames().size()); // A row is an object too.
      while (true) {
        try {
          T row = file.readRecord(lines);
          if (row == null) return rows;
          rows.add(row);
          ParameterLimit.TABLE_FIELDS.checkSize(fileName, rows.size() * fieldCount);
        } catch (InvalidRecordException exception) {
          if (!lines.isLineOversized() && EMPTY_ROW.matcher(lines.getLineText()).matches())
            continue;
          long lineNumber =
              new String(content, 0, (int) lines.getLinePosition(), UTF_8).lines().count() + 1;
          throw new ConfigurationException(
              "%s, line %d: %s".formatted(fileName, lineNumber, exception.getMessage()), exception);
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
