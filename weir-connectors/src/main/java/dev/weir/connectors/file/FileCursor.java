package dev.weir.connectors.file;

import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.connectors.text.LineReader;
import dev.weir.connectors.text.TextFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The read position in one input file.
 *
 * <p>Invariant: the first record at or after {@code bytePosition} has the offset {@code offset}.
 */
final class FileCursor<T> {
  private final InputFile file;
  private final TextFile<T> text;
  private long offset;
  private long bytePosition;
  private boolean isFinished;

  /** Exists from the first read to the last, so that other files hold no buffer. */
  private @Nullable LineReader lines;

  /** Whether the current line of {@code lines} is a record that was not consumed. */
  private boolean hasPendingLine;

  FileCursor(InputFile file, InputFormat<T> format, long offset, long bytePosition)
      throws IOException {
    this.file = file;
    this.offset = offset;
    this.bytePosition = bytePosition;
    text = file.openText(format);
  }

  ReadStatus readRecords(int maxRecordCount, RecordConsumer<T> consumer) throws IOException {
    if (lines == null) lines = new LineReader(file, file.getSize(), bytePosition);
    LineReader openLines = lines;
    for (int recordCount = 0; recordCount < maxRecordCount; recordCount++) {
      if (!hasPendingLine && !text.readRecordLine(openLines)) {
        isFinished = true;
        bytePosition = file.getSize();
        lines = null;
        return ReadStatus.FINISHED;
      }
      hasPendingLine = true;
      if (!offerLine(openLines, consumer)) break;
      hasPendingLine = false;
      offset++;
      bytePosition = openLines.getNextPosition();
    }
    return ReadStatus.AVAILABLE;
  }

  PartitionPosition getPosition(int partition) {
    FilePosition position =
        new FilePosition(
            String.valueOf(file.path().getFileName()), file.fingerprint(), bytePosition);
    return new PartitionPosition(partition, offset, isFinished, position.formatDetails());
  }

  private boolean offerLine(LineReader openLines, RecordConsumer<T> consumer) {
    try {
      return consumer.acceptRecord(offset, text.decodeLine(openLines));
    } catch (InvalidRecordException exception) {
      return consumer.acceptInvalidRecord(offset, String.valueOf(exception.getMessage()));
    }
  }
}
