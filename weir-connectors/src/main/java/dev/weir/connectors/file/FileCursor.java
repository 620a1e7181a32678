package dev.weir.connectors.file;

import dev.weir.api.ConfigurationException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.connectors.text.ByteSource;
import dev.weir.connectors.text.LineReader;
import dev.weir.connectors.text.TextFile;
import java.io.IOException;

/**
 * The read position in one input file.
 *
 * <p>Invariant: between reads, the first record at or after the next position of {@code lines} has
 * the offset {@code offset}, and the header of {@code text} applies to it.
 */
final class FileCursor<T> {
  private final InputFile file;
  private final String fileName;
  private final ByteSource bytes;
  private final TextFile<T> text;
  private final LineReader lines;
  private long offset;
  private boolean isFinished;

  /** Blocks while it decompresses or checks the file up to {@code saved}. */
  FileCursor(InputFile file, InputFormat<T> format, long offset, FilePosition saved)
      throws IOException {
    this.file = file;
    this.offset = offset;
    fileName = saved.fileName();
    bytes = file.openBytes();
    text = file.openText(bytes, format);
    try {
      if (saved.headerPosition() == FilePosition.UNKNOWN_HEADER) {
        text.checkSimpleLayout(bytes, saved.bytePosition());
      } else {
        text.restoreHeader(bytes, saved.headerPosition());
      }
    } catch (ConfigurationException exception) {
      throw InputFile.convertLayoutFailure(exception);
    }
    lines = new LineReader(bytes, saved.bytePosition());
    bytes.seekTo(saved.bytePosition());
  }

  ReadStatus readRecords(int maxRecordCount, RecordConsumer<T> consumer) throws IOException {
    for (int recordCount = 0; recordCount < maxRecordCount && !isFinished; recordCount++) {
      if (!offerRecord(consumer)) {
        lines.seekTo(lines.getLinePosition());
        break;
      }
      offset++;
    }
    if (!isFinished) return ReadStatus.AVAILABLE;
    releaseBuffer();
    releaseResources();
    return ReadStatus.FINISHED;
  }

  PartitionPosition getPosition(int partition) {
    FilePosition position =
        new FilePosition(
            fileName, file.fingerprint(), lines.getNextPosition(), text.getHeaderPosition());
    return new PartitionPosition(partition, offset, isFinished, position.formatDetails());
  }

  int countReleasableBytes() {
    return lines.countReleasableBytes();
  }

  void releaseBuffer() {
    lines.releaseBuffer();
  }

  void releaseResources() {
    bytes.releaseResources();
  }

  /** Returns whether there was a record and {@code consumer} took it. */
  private boolean offerRecord(RecordConsumer<T> consumer) throws IOException {
    T record;
    try {
      record = text.readRecord(lines);
    } catch (InvalidRecordException exception) {
      return consumer.acceptInvalidRecord(offset, String.valueOf(exception.getMessage()));
    } catch (ConfigurationException exception) {
      throw InputFile.convertLayoutFailure(exception);
    }
    if (record != null) return consumer.acceptRecord(offset, record);
    isFinished = true;
    return false;
  }
}
