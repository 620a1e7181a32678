package dev.weir.connectors.text;

import static dev.weir.connectors.text.RecordDecoder.MAX_RECORD_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits bytes into lines, in a buffer of bounded size. Both CR and LF end a line, so CRLF yields
 * an additional empty line; no text format has empty records.
 */
public final class LineReader {
  private static final int MIN_READ_BYTES = 8 << 10;
  private static final int MAX_READ_BYTES = 128 << 10;

  private final ByteSource source;

  /** A sequential source is read in small steps, because its unread bytes must be kept. */
  private final int maxReadBytes;

  private byte[] buffer = new byte[0];

  /** Grows when a buffer is released, so that the next one does not repeat the small reads. */
  private int minBufferBytes = MIN_READ_BYTES;

  /** The position in the source of {@code buffer[0]}. */
  private long bufferPosition;

  private int bufferLimit;
  private int nextIndex;
  private long linePosition;
  private long lineLength;

  public LineReader(ByteSource source, long startPosition) {
    this.source = source;
    maxReadBytes = source.isSequential() ? MIN_READ_BYTES : MAX_READ_BYTES;
    bufferPosition = startPosition;
  }

  /** Advances to the next line, or returns false at the end of the source. */
  boolean readLine() throws IOException {
    return readLine(null);
  }

  /**
   * Reads the current line again, and extends it over the line breaks within its quoted cells if
   * {@code scanner} accepts the result.
   */
  void joinQuotedLines(CsvQuoteScanner scanner) throws IOException {
    seekTo(linePosition);
    readLine(scanner);
    if (scanner.hasLineBreak() && !scanner.isWellFormed()) {
      seekTo(linePosition);
      readLine();
    }
  }

  /**
   * Returns the line from {@code startPosition} to {@code endPosition}, or as much of its end as a
   * record may have. The current line, which must be a single one, stays.
   */
  String peekLineEnd(long startPosition, long endPosition) throws IOException {
    long currentPosition = linePosition;
    seekTo(Math.max(startPosition, endPosition - MAX_RECORD_BYTES));
    readLine();
    String text = getLineText();
    seekTo(currentPosition);
    readLine();
    return text;
  }

  /** Makes the next line start at {@code position}. */
  public void seekTo(long position) {
    if (position < bufferPosition || position > bufferPosition + bufferLimit) {
      bufferPosition = position;
      bufferLimit = 0;
    }
    nextIndex = (int) (position - bufferPosition);
  }

  /** Returns the position in the source of the current line. */
  public long getLinePosition() {
    return linePosition;
  }

  /** Returns the position in the source after the current line and its terminator. */
  public long getNextPosition() {
    return bufferPosition + nextIndex;
  }

  /** Returns the size of the buffer, less what {@link #releaseBuffer} may keep. */
  public int countReleasableBytes() {
    return Math.max(0, buffer.length - getMaxKeptBytes());
  }

  /** Discards the current line and the bytes that were read ahead. The next position stays. */
  public void releaseBuffer() {
    minBufferBytes = Math.clamp(buffer.length, minBufferBytes, maxReadBytes);
    int unreadLength = bufferLimit - nextIndex;
    int keptLength = unreadLength <= getMaxKeptBytes() ? unreadLength : 0;
    buffer = Arrays.copyOfRange(buffer, nextIndex, nextIndex + keptLength);
    bufferPosition += nextIndex;
    bufferLimit = keptLength;
    nextIndex = 0;
  }

  /** Returns whether the current line exceeds the record limit. Its bytes are then unavailable. */
  boolean isLineOversized() {
    return lineLength > MAX_RECORD_BYTES;
  }

  byte[] getBuffer() {
    return buffer;
  }

  int getLineOffset() {
    return (int) (linePosition - bufferPosition);
  }

  long getLineLength() {
    return lineLength;
  }

  String getLineText() {
    return new String(buffer, getLineOffset(), (int) lineLength, UTF_8);
  }

  private int getMaxKeptBytes() {
    return source.isSequential() ? maxReadBytes : 0;
  }

  private boolean readLine(@Nullable CsvQuoteScanner scanner) throws IOException {
    linePosition = getNextPosition();
    int endIndex = nextIndex;
    while (true) {
      endIndex =
          scanner == null
              ? findLineEnd(endIndex)
              : scanner.findRecordEnd(buffer, endIndex, bufferLimit);
      if (endIndex < bufferLimit) break;
      endIndex = fillBuffer();
      if (endIndex == bufferLimit) break;
    }
    lineLength = bufferPosition + endIndex - linePosition;
    nextIndex = Math.min(endIndex + 1, bufferLimit);
    return getNextPosition() > linePosition;
  }

  /** Keeps the incomplete line unless it is oversized. Returns the index of the first new byte. */
  private int fillBuffer() throws IOException {
    long readPosition = bufferPosition + bufferLimit;
    long partialLength = readPosition - linePosition;
    int keptLength = partialLength > MAX_RECORD_BYTES ? 0 : (int) partialLength;
    byte[] previous = buffer;
    if (keptLength == buffer.length || buffer.length < maxReadBytes) {
      int doubledLength = Math.max(2 * buffer.length, minBufferBytes);
      int maxLength = keptLength < maxReadBytes ? maxReadBytes : MAX_RECORD_BYTES + 1;
      buffer = new byte[Math.min(doubledLength, maxLength)];
    }
    System.arraycopy(previous, bufferLimit - keptLength, buffer, 0, keptLength);
    bufferPosition = readPosition - keptLength;
    bufferLimit = keptLength;
    int readLength = Math.min(buffer.length - keptLength, maxReadBytes);
    bufferLimit += source.readBytes(readPosition, buffer, keptLength, readLength);
    return keptLength;
  }

  /** Returns the index of the next CR or LF, or {@code bufferLimit}. */
  private int findLineEnd(int startIndex) {
    int index = startIndex;
    for (; index <= bufferLimit - Long.BYTES; index += Long.BYTES) {
      long word = Words.readWord(buffer, index);
      long matches = Words.markByte(word, '\n') | Words.markByte(word, '\r');
      if (matches != 0) return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
    }
    while (index < bufferLimit && buffer[index] != '\n' && buffer[index] != '\r') index++;
    return index;
  }
}
