package dev.weir.tools.io;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** Lists and reads text files. */
final class LineFiles {
  private static final String BYTE_ORDER_MARK = "\uFEFF";
  static final int MAX_RECORD_BYTES = 1 << 20;

  /** Replaces bytes that are not UTF-8. No valid text has this unpaired surrogate. */
  private static final char MALFORMED_MARK = '\uDFFF';

  private LineFiles() {}

  /** Returns a decoder whose result {@link #hasMalformedBytes} can check. */
  private static CharsetDecoder createDecoder() {
    return StandardCharsets.UTF_8
        .newDecoder()
        .onMalformedInput(CodingErrorAction.REPLACE)
        .replaceWith(String.valueOf(MALFORMED_MARK));
  }

  static boolean hasMalformedBytes(String text) {
    return text.indexOf(MALFORMED_MARK) >= 0
        && text.codePoints().anyMatch(code -> code == MALFORMED_MARK);
  }

  /**
   * Returns the entries of {@code directory} in name order, except those named {@code .*} or {@code
   * _*}.
   */
  static List<Path> listEntries(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) return List.of();
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .filter(path -> !path.getFileName().toString().matches("[._].*"))
          .sorted()
          .toList();
    }
  }

  /** Passes each line that is not blank to {@code action}. */
  static void scanLines(Path file, Consumer<String> action) throws IOException {
    try (BufferedReader reader = openReader(file)) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        if (!isBlank(line)) action.accept(line);
      }
    }
  }

  /** Opens a UTF-8 file after its byte order mark, and decompresses one named {@code *.gz}. */
  static BufferedReader openReader(Path file) throws IOException {
    boolean isCompressed =
        file.toString().toLowerCase(Locale.ROOT).endsWith(".gz") && Files.size(file) > 0;
    InputStream bytes = Files.newInputStream(file);
    try {
      BufferedReader reader =
          new BufferedReader(
              new InputStreamReader(
                  isCompressed ? new GZIPInputStream(bytes, 1 << 16) : bytes, createDecoder()));
      reader.mark(1);
      if (reader.read() != BYTE_ORDER_MARK.charAt(0)) reader.reset();
      return reader;
    } catch (IOException exception) {
      bytes.close();
      throw new IOException("Cannot read " + file + ": " + exception.getMessage(), exception);
    }
  }

  /** Returns whether {@code line} has only spaces and tabs. */
  static boolean isBlank(String line) {
    return line.isBlank()
        && line.chars().allMatch(character -> character == ' ' || character == '\t');
  }

  static String removeByteOrderMark(String line) {
    return line.startsWith(BYTE_ORDER_MARK) ? line.substring(1) : line;
  }

  static boolean exceedsRecordLimit(String text) {
    return text.length() > MAX_RECORD_BYTES / 3
        && text.getBytes(StandardCharsets.UTF_8).length > MAX_RECORD_BYTES;
  }
}
