package dev.weir.connectors.text;

import static dev.weir.connectors.text.RecordDecoder.MAX_RECORD_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;

/**
 * Splits bytes into lines, in a buffer of bounded size. Both CR and LF end a line, so CRLF yields
 * an additional empty line; no text format has empty records.
 */
public final class LineReader {
  /** Bytes of a known size, with random access. */
  @FunctionalInterface
  public interface ByteSource {
    /** Copies exactly {@code length} bytes, starting at {@code position}, to {@code target}. */
    void readBytes(long position, byte[] target, int offset, int length) throws IOException;
  }

  private static final int INITIAL_BUFFER_BYTES = 128 << 10;

  private final ByteSource source;
  private final long size;
  private byte[] buffer;

  /** The position in the source of {@code buffer[0]}. */
  private long bufferPosition;

  private int bufferLimit;
  private int nextIndex;
  private long linePosition;
  private long lineLength;

  public LineReader(ByteSource source, long size, long startPosition) {
    this.source = source;
    this.size = size;
    buffer = new byte[Math.clamp(size - startPosition, 1, INITIAL_BUFFER_BYTES)];
    bufferPosition = startPosition;
  }

  /** Advances to the next line, or returns false at the end of the source. */
  public boolean readLine() throws IOException {
    if (isAtEnd()) return false;
    linePosition = getNextPosition();
    int endIndex = findLineEnd(nextIndex);
    while (endIndex == bufferLimit && bufferPosition + bufferLimit < size) {
      endIndex = findLineEnd(fillBuffer());
    }
    lineLength = bufferPosition + endIndex - linePosition;
    nextIndex = Math.min(endIndex + 1, bufferLimit);
    return true;
  }

  public boolean isAtEnd() {
    return getNextPosition() == size;
  }

  /** Returns the position in the source of the current line. */
  public long getLinePosition() {
    return linePosition;
  }

  /** Returns the position in the source after the current line and its terminator. */
  public long getNextPosition() {
    return bufferPosition + nextIndex;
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

  /** Keeps the incomplete line unless it is oversized. Returns the index of the first new byte. */
  private int fillBuffer() throws IOException {
    long readPosition = bufferPosition + bufferLimit;
    long partialLength = readPosition - linePosition;
    int keptLength = partialLength > MAX_RECORD_BYTES ? 0 : (int) partialLength;
    if (keptLength == buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.min(2 * buffer.length, MAX_RECORD_BYTES + 1));
    }
    System.arraycopy(buffer, bufferLimit - keptLength, buffer, 0, keptLength);
    int readLength = (int) Math.min(buffer.length - keptLength, size - readPosition);
    source.readBytes(readPosition, buffer, keptLength, readLength);
    bufferPosition = readPosition - keptLength;
    bufferLimit = keptLength + readLength;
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
