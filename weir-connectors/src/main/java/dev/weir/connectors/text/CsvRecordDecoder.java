package dev.weir.connectors.text;

import static dev.weir.connectors.text.IntegerScanner.NO_MATCH;
import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;

/** Decodes the lines below one CSV header. An empty cell is an absent field. */
final class CsvRecordDecoder<T> implements RecordDecoder<T> {
  private static final char REPLACEMENT_CHARACTER = '\ufffd';

  private final InputFormat<T> format;
  private final char separator;
  private final int[] fieldIndexes;
  private final CsvSplitter splitter;
  private final TextFields fields;

  CsvRecordDecoder(InputFormat<T> format, CsvHeader header) {
    this.format = format;
    separator = header.separator();
    fieldIndexes = header.fieldIndexes().stream().mapToInt(Integer::intValue).toArray();
    splitter = new CsvSplitter(separator);
    fields = new TextFields(format.getFieldNames());
  }

  @Override
  public T decodeRecord(byte[] bytes, int offset, int length) throws InvalidRecordException {
    if (!scanIntegers(bytes, offset, offset + length)) parseCells(bytes, offset, length);
    return format.decodeFields(fields);
  }

  @Override
  public boolean isBlankByte(byte value) {
    return value != separator && RecordDecoder.super.isBlankByte(value);
  }

  /** The fast path (journal/text-decoding.md): every cell is an integer, with no spaces. */
  private boolean scanIntegers(byte[] bytes, int start, int end) {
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

  private void parseCells(byte[] bytes, int offset, int length) throws InvalidRecordException {
    List<String> cells = splitLine(new String(bytes, offset, length, UTF_8));
    if (cells.stream().allMatch(String::isBlank)) {
      throw new InvalidRecordException("every cell is empty");
    }
    if (cells.size() != fieldIndexes.length) {
      throw new InvalidRecordException(
          "the line has %d columns, but the header has %d"
              .formatted(cells.size(), fieldIndexes.length));
    }
    fields.clearFields();
    for (int column = 0; column < fieldIndexes.length; column++) {
      String cell = cells.get(column);
      if (fieldIndexes[column] < 0 || cell.isBlank()) continue;
      if (cell.indexOf(REPLACEMENT_CHARACTER) >= 0) checkUtf8(bytes, offset, length);
      fields.setText(fieldIndexes[column], TextFields.Kind.CELL, cell);
    }
  }

  private List<String> splitLine(String line) throws InvalidRecordException {
    try {
      return splitter.splitLine(line);
    } catch (CsvParseException _) {
      throw new InvalidRecordException(
          "malformed CSV in %s: a quoted cell must close on its line, just before a separator, and a line has at most 16384 cells"
              .formatted(TextFields.quoteText(line)));
    }
  }

  private static void checkUtf8(byte[] bytes, int offset, int length)
      throws InvalidRecordException {
    try {
      UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, offset, length));
    } catch (CharacterCodingException _) {
      throw new InvalidRecordException("the line is not valid UTF-8; save the file as UTF-8");
    }
  }
}
