package dev.weir.tools.io;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Lists and reads files in which one line is one record. */
final class LineFiles {
  private LineFiles() {}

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

  /** Passes each line that is not blank to {@code action}, without a leading byte order mark. */
  static void scanLines(Path file, Consumer<String> action) throws IOException {
    try (BufferedReader reader =
        new BufferedReader(
            new InputStreamReader(Files.newInputStream(file), StandardCharsets.UTF_8))) {
      String line = reader.readLine();
      if (line != null && line.startsWith("\uFEFF")) line = line.substring(1);
      for (; line != null; line = reader.readLine()) {
        if (!line.isBlank()) action.accept(line);
      }
    }
  }
}
