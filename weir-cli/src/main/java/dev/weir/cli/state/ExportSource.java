package dev.weir.cli.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.state.StateEntry;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Reads parts of an export for an import, which opens a reader for one partition at its start. The
 * file connector cannot do that, because it limits the length of a line.
 */
record ExportSource(List<Path> files, EntryJson json) implements Source<StateEntry> {
  @Override
  public String describeLocation() {
    return files.toString();
  }

  @Override
  public String describePartition(PartitionPosition start) {
    return files.get(start.partition()).toString();
  }

  @Override
  public OptionalLong findLineNumber(PartitionPosition start, long offset) {
    return OptionalLong.of(offset + 1);
  }

  @Override
  public List<PartitionPosition> discoverPartitions(List<PartitionPosition> savedPositions)
      throws IOException {
    List<PartitionPosition> positions = new ArrayList<>();
    for (Path file : files)
      positions.add(
          new PartitionPosition(
              positions.size(),
              0,
              false,
              Files.size(file) + " " + Files.getLastModifiedTime(file)));
    return positions;
  }

  @Override
  public boolean isBounded() {
    return true;
  }

  @Override
  public SourceReader<StateEntry> openReader(
      List<PartitionPosition> positions, Runnable dataListener) throws IOException {
    return new PartReader(positions.getFirst());
  }

  private final class PartReader implements SourceReader<StateEntry> {
    private final PartitionPosition start;
    private final InputStream file;
    private @Nullable BufferedReader lines;
    private long offset;

    PartReader(PartitionPosition start) throws IOException {
      this.start = start;
      file = Files.newInputStream(files.get(start.partition()));
    }

    /** Reads one row, because a row may be very large. */
    @Override
    public ReadStatus readRecords(
        int partition, int maxRecordCount, RecordConsumer<StateEntry> consumer) throws IOException {
      String line = readLine();
      if (line == null) return ReadStatus.FINISHED;
      if (!line.isBlank()) passLine(line, consumer);
      offset++;
      return ReadStatus.AVAILABLE;
    }

    private @Nullable String readLine() throws IOException {
      try {
        if (lines == null) {
          InputStream text =
              GzipCompressorInputStream.builder()
                  .setInputStream(file)
                  .setDecompressConcatenated(true)
                  .get();
          lines = new BufferedReader(new InputStreamReader(text, UTF_8.newDecoder()));
        }
        return lines.readLine();
      } catch (IOException exception) {
        throw new IOException(
            "%s is not a complete gzip file of UTF-8: %s"
                .formatted(describePartition(start), exception),
            exception);
      }
    }

    private void passLine(String line, RecordConsumer<StateEntry> consumer) throws IOException {
      StateEntry entry;
      try {
        entry = json.parseEntry(line);
      } catch (JsonProcessingException failure) {
        var _ = consumer.acceptInvalidRecord(offset, failure.getOriginalMessage());
        return;
      } catch (IllegalArgumentException failure) {
        var _ = consumer.acceptInvalidRecord(offset, String.valueOf(failure.getMessage()));
        return;
      }
      var _ = consumer.acceptRecord(offset, entry);
    }

    @Override
    public PartitionPosition getPosition(int partition) {
      return new PartitionPosition(partition, offset, false, start.details());
    }

    @Override
    public void close() {
      IOUtils.closeQuietly(lines, file);
    }
  }
}
