package dev.weir.cli.testing;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads a directory output. */
public final class OutputRows {
  private OutputRows() {}

  /** Returns the fields of each row of {@code stream}, separated by commas, in checkpoint order. */
  public static List<String> readRows(Path output, String stream, String... fieldNames)
      throws IOException {
    List<String> rows = new ArrayList<>();
    for (Path checkpoint : CountingJobFiles.listCheckpoints(output)) {
      if (!Files.isDirectory(checkpoint.resolve(stream))) continue;
      try (Stream<Path> files = Files.list(checkpoint.resolve(stream))) {
        for (Path file : files.sorted().toList()) {
          for (String line : Files.readAllLines(file)) {
            JsonNode row = Weir.JSON.readTree(line);
            rows.add(
                Stream.of(fieldNames)
                    .map(name -> row.required(name).asText())
                    .collect(Collectors.joining(",")));
          }
        }
      }
    }
    return rows;
  }
}
