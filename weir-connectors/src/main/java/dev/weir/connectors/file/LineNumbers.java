package dev.weir.connectors.file;

import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.text.ByteSource;
import dev.weir.connectors.text.LineReader;
import dev.weir.connectors.text.TextFile;
import java.io.IOException;

/** Finds a record's line by reading its file again, so that a usual read counts no lines. */
final class LineNumbers {
  private static final int BUFFER_BYTES = 64 << 10;

  private LineNumbers() {}

  /** Returns the one-based number of the line in which the record at {@code offset} starts. */
  static long findLineNumber(InputFile file, InputFormat<?> format, long offset)
      throws IOException {
    ByteSource bytes = file.openBytes();
    try {
      TextFile<?> text = file.openText(bytes, format);
      LineReader lines = new LineReader(bytes, text.getDataPosition());
      for (long index = 0; index <= offset; index++) {
        try {
          var _ = text.readRecord(lines);
        } catch (InvalidRecordException _) {
          // An invalid record has an offset too.
        }
      }
      return countLineBreaks(bytes, lines.getLinePosition()) + 1;
    } finally {
      bytes.releaseResources();
    }
  }

  /** CR, LF and CRLF are one line break each. */
  private static long countLineBreaks(ByteSource bytes, long endPosition) throws IOException {
    byte[] buffer = new byte[BUFFER_BYTES];
    long breakCount = 0;
    byte previous = 0;
    for (long position = 0; position < endPosition; position += BUFFER_BYTES) {
      int length =
          bytes.readBytes(
              position, buffer, 0, (int) Math.min(BUFFER_BYTES, endPosition - position));
      for (int index = 0; index < length; index++) {
        if (buffer[index] == '\r' || (buffer[index] == '\n' && previous != '\r')) breakCount++;
        previous = buffer[index];
      }
    }
    return breakCount;
  }
}
