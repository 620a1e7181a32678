package dev.weir.connectors.text;

import static dev.weir.connectors.text.IntegerScanner.NO_MATCH;
import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import dev.weir.api.internal.EmptyRows;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.util.List;

/**
 * Decodes the records below one CSV header. An empty cell is an absent field. {@link CsvFile} calls
 * the steps of {@link #decodeRecord} separately, so that it parses each record once.
 */
final class CsvRecordDecoder<T> implements RecordDecoder<T> {
  private final InputFormat<T> format;
  private final char separator;
  private final int[] fieldIndexes;
  private final boolean hasUnknownColumn;
  private final CsvSplitter splitter;
  private final TextFields fields;

  CsvRecordDecoder(InputFormat<T> format, CsvHeader header) {
    this.format = format;
    separator = header.separator();
    fieldIndexes = header.fieldIndexes().stream().mapToInt(Integer::intValue).toArray();
    hasUnknownColumn = header.fieldIndexes().contains(-1);
    splitter = new CsvSplitter(separator);
    fields = new TextFields(format.getFieldNames());
  }

  @Override
  public T decodeRecord(byte[] bytes, int offset, int length) throws InvalidRecordException {
    return scanIntegers(bytes, offset, offset + length)
        ? decodeIntegers()
        : decodeCells(splitRecord(bytes, offset, length), bytes, offset, length);
  }

  /** The fast path (journal/text-decoding.md): every cell is an integer, with no spaces. */
  boolean scanIntegers(byte[] bytes, int start, int end) {
    int index = start;
    for (int column = 0; column < fieldIndexes.length; column++) {
      if (column > 0 && (index == end || bytes[index++] != separator)) return false;
      boolean isQuoted = index < end && bytes[index] == '"';
      if (isQuoted) index++;
      index = IntegerScanner.scanInteger(bytes, index, end, fields, fieldIndexes[column]);
      if (index == NO_MATCH) return false;
      if (isQuoted && (index == end || bytes[index++] != '"')) return false;
    }
    return index == end;
  }

  /** Decodes the record that {@link #scanIntegers} has just accepted. */
  T decodeIntegers() throws InvalidRecordException {
    if (hasUnknownColumn) fields.recordUnknownJsonField();
    return RecordDecoder.decodeFields(format, fields);
  }

  /** Decodes {@code cells}, which {@link #splitRecord} returned for the same bytes. */
  T decodeCells(List<String> cells, byte[] bytes, int offset, int length)
      throws InvalidRecordException {
    try {
      storeCells(cells, bytes, offset, length);
      return RecordDecoder.decodeFields(format, fields);
    } finally {
      fields.releaseTexts();
    }
  }

  private void storeCells(List<String> cells, byte[] bytes, int offset, int length)
      throws InvalidRecordException {
    if (cells.stream().allMatch(String::isEmpty)) {
      throw new InvalidRecordException(EmptyRows.INVALID_DETAIL);
    }
    if (cells.size() != fieldIndexes.length) {
      throw new InvalidRecordException(
          "the line has %d columns, but the header has %d"
              .formatted(cells.size(), fieldIndexes.length));
    }
    fields.clearFields();
    for (int column = 0; column < fieldIndexes.length; column++) {
      String cell = cells.get(column);
      if (fieldIndexes[column] < 0 && !cell.isBlank()) fields.recordUnknownJsonField();
      if (fieldIndexes[column] < 0 || cell.isEmpty()) continue;
      if (cell.indexOf(REPLACEMENT_CHARACTER) >= 0) RecordDecoder.checkUtf8(bytes, offset, length);
      fields.setText(
          fieldIndexes[column],
          cell.isBlank() ? TextFields.Kind.BLANK_CELL : TextFields.Kind.CELL,
          cell);
    }
  }

  List<String> splitRecord(byte[] bytes, int offset, int length) throws InvalidRecordException {
    String line = new String(bytes, offset, length, UTF_8);
    try {
      // With one column, a tab beside the value is also white space around it.
      boolean isPadded = separator == '\t' && fieldIndexes.length == 1 && !line.isBlank();
      return splitter.splitLine(isPadded ? line.strip() : line);
    } catch (CsvParseException _) {
      throw new InvalidRecordException(
          "malformed CSV in %s: a quoted cell must close just before a separator, and a record has at most 16384 cells"
              .formatted(TextFields.quoteText(line)));
    }
  }
}
