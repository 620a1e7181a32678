package dev.weir.connectors.text;

/**
 * Finds the end of one CSV record, which is its first line end outside quotes. It sees each byte
 * once and keeps none, so the record may have any length.
 *
 * <p>It gives up at the first cell too many. Each line that leaves a quote open also ends a cell of
 * an earlier scan, so a file's bytes are scanned at most once for each column.
 */
final class CsvQuoteScanner {
  private enum State {
    CELL_START,
    UNQUOTED,
    QUOTED,
    /** After a quote that closes the cell, unless another one follows. */
    AFTER_QUOTE,
    /** After a closed cell and a space. */
    CLOSED,
    MALFORMED
  }

  private static final int ANY_CELL_COUNT = Integer.MAX_VALUE;

  private final char separator;
  private final int expectedCellCount;
  private long remainingBytes = Long.MAX_VALUE;
  private State state = State.CELL_START;
  private long cellCount = 1;
  private boolean hasLineBreak;
  private long byteCount;
  private long lastLineOffset;

  /** The cells of the first and of the current line, if quotes are taken as text. */
  private long firstLineCellCount;

  private long lineCellCount = 1;

  /** How many bytes of a byte order mark started the record, or -1 after any other byte. */
  private int markLength;

  CsvQuoteScanner(char separator, int expectedCellCount) {
    this.separator = separator;
    this.expectedCellCount = expectedCellCount;
  }

  /** Returns a scanner that accepts any cell count, but gives up at the size limit of a record. */
  static CsvQuoteScanner createHeaderScanner(char separator) {
    CsvQuoteScanner scanner = new CsvQuoteScanner(separator, ANY_CELL_COUNT);
    scanner.remainingBytes = RecordDecoder.MAX_RECORD_BYTES;
    return scanner;
  }

  /** Continues the scan. Returns the index of the record's terminator, or {@code end}. */
  int findRecordEnd(byte[] bytes, int start, int end) {
    for (int index = start; index < end; index++, byteCount++) {
      int value = bytes[index] & 0xff;
      if (markLength >= 0 && skipByteOrderMark(value)) continue;
      if (value == '\n' || value == '\r') {
        if (state != State.QUOTED) return index;
        if (!hasLineBreak) firstLineCellCount = lineCellCount;
        hasLineBreak = true;
        lineCellCount = 1;
        lastLineOffset = byteCount + 1;
      }
      if (value == separator) lineCellCount++;
      state = --remainingBytes < 0 ? State.MALFORMED : findNextState(value);
    }
    return end;
  }

  boolean hasLineBreak() {
    return hasLineBreak;
  }

  /** Returns the length of the scanned text. */
  long getByteCount() {
    return byteCount;
  }

  /** Returns where the last line starts in the scanned text. */
  long getLastLineOffset() {
    return lastLineOffset;
  }

  /** Counts the separators outside quoted cells, and all of those after a misplaced quote. */
  boolean hasExtraCell() {
    return cellCount > expectedCellCount;
  }

  /** Counts all separators of the first line. */
  boolean hasExtraCellInFirstLine() {
    return (hasLineBreak ? firstLineCellCount : lineCellCount) > expectedCellCount;
  }

  /** Returns whether all quoted cells closed, and the cell count is the expected one. */
  boolean isWellFormed() {
    return state != State.QUOTED
        && state != State.MALFORMED
        && (cellCount == expectedCellCount || expectedCellCount == ANY_CELL_COUNT);
  }

  /**
   * Returns whether the first and the last line would be whole records in a file without quoting.
   */
  boolean isReadableWithoutQuoting() {
    return firstLineCellCount == expectedCellCount && lineCellCount == expectedCellCount;
  }

  private boolean skipByteOrderMark(int value) {
    boolean isMarkByte = markLength < 3 && value == "\u00ef\u00bb\u00bf".charAt(markLength);
    if (!isMarkByte && markLength % 3 != 0) state = State.UNQUOTED;
    markLength = isMarkByte ? markLength + 1 : -1;
    return isMarkByte;
  }

  private State findNextState(int value) {
    if (value == separator && state != State.QUOTED) {
      return ++cellCount > expectedCellCount || state == State.MALFORMED
          ? State.MALFORMED
          : State.CELL_START;
    }
    boolean isQuote = value == '"';
    boolean isSpace = value <= ' ';
    return switch (state) {
      case CELL_START -> isQuote ? State.QUOTED : isSpace ? State.CELL_START : State.UNQUOTED;
      case QUOTED -> isQuote ? State.AFTER_QUOTE : State.QUOTED;
      case AFTER_QUOTE -> isQuote ? State.QUOTED : isSpace ? State.CLOSED : State.MALFORMED;
      case CLOSED -> isSpace ? State.CLOSED : State.MALFORMED;
      case UNQUOTED, MALFORMED -> state;
    };
  }
}
