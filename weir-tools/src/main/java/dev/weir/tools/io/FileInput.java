package dev.weir.tools.io;

import dev.weir.api.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;

/** JSON Lines and CSV files, plain or compressed with gzip, one for each partition. */
record FileInput(List<Path> files, ReadingDecoder decoder, boolean rejectsAppendedHeaders)
    implements InputReader {
  private static final Pattern CSV_NAME = Pattern.compile("(?is).*\\.[ct]sv(\\.gz)?");
  private static final Pattern JSON_NAME = Pattern.compile("(?is).*\\.(jsonl?|ndjson)(\\.gz)?");

  /** Opens one file, or the files under a directory in the order of their paths as strings. */
  static FileInput openPath(Path path, ReadingDecoder decoder, boolean rejectsAppendedHeaders)
      throws IOException {
    List<Path> files = new ArrayList<>();
    collectFiles(path, files);
    files.sort(Comparator.comparing(Path::toString));
    return new FileInput(files, decoder, rejectsAppendedHeaders);
  }

  @Override
  public int countPartitions() {
    return files.size();
  }

  @Override
  public long scanPartition(int partition, ObjLongConsumer<Reading> action) throws IOException {
    Path file = files.get(partition);
    long[] offset = {0};
    if (CSV_NAME.matcher(file.toString()).matches()) {
      CsvScanner.scanFile(
          file,
          Reading.FIELD_NAMES,
          rejectsAppendedHeaders,
          cells -> action.accept(ReadingDecoder.decodeCells(cells), offset[0]++));
    } else {
      LineFiles.scanLines(
          file,
          line ->
              action.accept(
                  LineFiles.exceedsRecordLimit(line) ? Reading.MALFORMED : decoder.decodeJson(line),
                  offset[0]++));
    }
    return offset[0];
  }

  private static void collectFiles(Path path, List<Path> files) throws IOException {
    if (!Files.isRegularFile(path)) {
      for (Path entry : LineFiles.listEntries(path)) {
        // The job's output may be below its input.
        if (!Files.isDirectory(entry.resolve("_commits-v1"))) collectFiles(entry, files);
      }
    } else if (CSV_NAME.matcher(path.toString()).matches()
        || JSON_NAME.matcher(path.toString()).matches()) {
      files.add(path);
    } else {
      throw new ConfigurationException(
          "The input file %s has an unknown extension: expected .jsonl, .ndjson, .json, .csv or .tsv, optionally followed by .gz"
              .formatted(path));
    }
  }
}
