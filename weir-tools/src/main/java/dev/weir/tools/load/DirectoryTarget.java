package dev.weir.tools.load;

import dev.weir.api.ConfigurationException;
import dev.weir.tools.io.Reading;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Writes one JSON Lines or CSV file for each partition. Only a continuation appends to a file. */
record DirectoryTarget(Path directory, RecordEncoding encoding) implements LoadTarget {
  @Override
  public void createPartitions(int partitionCount) throws IOException {
    Files.createDirectories(directory);
  }

  /** Checks all files before any is written, so that a refusal leaves an existing load as it is. */
  @Override
  public void checkFirstRound(Collection<Integer> partitions) {
    for (int partition : partitions) {
      for (RecordEncoding otherEncoding : List.of(RecordEncoding.JSON, RecordEncoding.CSV)) {
        Path path = resolveFile(partition, otherEncoding);
        if (Files.exists(path))
          throw new ConfigurationException(
              path + " exists; choose another --output, or continue it with --first-round");
      }
    }
  }

  @Override
  public RecordWriter openWriter(List<Integer> partitions) throws IOException {
    Map<Integer, OutputStream> files = new HashMap<>();
    RecordWriter writer =
        new RecordWriter() {
          @Override
          public void writeRecord(int partition, Reading reading) {
            try {
              OutputStream file = Objects.requireNonNull(files.get(partition));
              file.write(encoding.encodeReading(reading));
              file.write('\n');
            } catch (IOException exception) {
              throw new UncheckedIOException(exception);
            }
          }

          @Override
          public void close() throws IOException {
            for (OutputStream file : files.values()) file.close();
          }
        };
    try {
      for (int partition : partitions) files.put(partition, openFile(partition));
    } catch (IOException exception) {
      writer.close();
      throw exception;
    }
    return writer;
  }

  private Path resolveFile(int partition, RecordEncoding fileEncoding) {
    return directory.resolve(
        "partition-%04d.%s"
            .formatted(partition, fileEncoding == RecordEncoding.CSV ? "csv" : "jsonl"));
  }

  private OutputStream openFile(int partition) throws IOException {
    Path path = resolveFile(partition, encoding);
    boolean isNew = !Files.exists(path);
    OutputStream file =
        new BufferedOutputStream(
            Files.newOutputStream(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND),
            1 << 16);
    if (isNew && encoding == RecordEncoding.CSV)
      file.write((String.join(",", Reading.FIELD_NAMES) + "\n").getBytes(StandardCharsets.UTF_8));
    return file;
  }
}
