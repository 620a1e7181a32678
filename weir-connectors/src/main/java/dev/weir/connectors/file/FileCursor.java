package dev.weir.connectors.file;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import dev.weir.api.internal.AmbiguousRecordException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.connectors.text.LineReader;
import dev.weir.connectors.text.TextFile;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The read position in one input file.
 *
 * <p>Invariant: between reads, the first record at or after the next position of {@code lines} has
 * the offset {@code offset}, and the header of {@code text} applies to it. During a {@link
 * LongRead}, that holds for its positions instead, and only its thread uses the file.
 */
final class FileCursor<T> {
  /** A record that needs more becomes a {@link LongRead}. */
  private static final int MAX_SEARCH_BYTES = 16 << 20;

  /** A call begins no record after this many bytes. */
  private static final int MAX_CALL_BYTES = 64 << 20;

  /**
   * The search for a record that is far away, or whose end is: after an unclosed quote, an
   * oversized line or very many blank lines.
   */
  private record LongRead<T>(
      long bytePosition, long headerPosition, CompletableFuture<Outcome<T>> outcome) {}

  /** Both components are null at the end of the file. */
  private record Outcome<T>(@Nullable T record, @Nullable String invalidDetail) {}

  private final InputFile file;
  private final String fileName;
  private final MeteredSource bytes;
  private final InputFormat<T> format;
  private final LineReader lines;
  private final Executor longReadExecutor;
  private final Runnable dataListener;
  private @Nullable LongRead<T> longRead;

  /** Null after {@link #compactText}, until the next read restores it. */
  private @Nullable TextFile<T> text;

  /** Replaces {@code text} after {@link #compactText}. */
  private TextFile.@Nullable CompactLayout<T> layout;

  private long releasedHeaderPosition;
  private long offset;
  private boolean isFinished;

  /** Blocks while it decompresses or checks the file up to {@code saved}. */
  FileCursor(
      InputFile file,
      InputFormat<T> format,
      long offset,
      FilePosition saved,
      Executor longReadExecutor,
      Runnable dataListener)
      throws IOException {
    this.file = file;
    this.format = format;
    this.offset = offset;
    this.longReadExecutor = longReadExecutor;
    this.dataListener = dataListener;
    fileName = saved.fileName();
    bytes = new MeteredSource(file.openBytes());
    text = file.restoreText(bytes, format, saved);
    lines = new LineReader(bytes, saved.bytePosition());
    bytes.seekTo(saved.bytePosition());
  }

  ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<T> consumer)
      throws IOException {
    try {
      return offerRecords(maxRecordCount, consumer);
    } catch (AmbiguousRecordException exception) {
      consumer.setFailedOffset(offset);
      throw new JobHaltedException(
          "%s partition=%d offset=%d: %s"
              .formatted(fileName, partition, offset, exception.getMessage()));
    } catch (RuntimeException | Error failure) {
      consumer.setFailedOffset(offset);
      throw failure;
    }
  }

  private ReadStatus offerRecords(int maxRecordCount, RecordConsumer<T> consumer)
      throws IOException {
    if (longRead != null) {
      if (!longRead.outcome().isDone()) return ReadStatus.FETCHING;
      if (offerOutcome(getOutcome(longRead), consumer) || isFinished) longRead = null;
    } else {
      long byteCount = 0;
      for (int recordCount = 0; recordCount < maxRecordCount && !isFinished; recordCount++) {
        TextFile<T> openText = text == null ? restoreText() : text;
        bytes.setLimit(MAX_SEARCH_BYTES);
        long bytePosition = lines.getNextPosition();
        long headerPosition = openText.getHeaderPosition();
        try {
          if (!offerOutcome(readOutcome(openText), consumer)) {
            lines.seekTo(lines.getLinePosition());
            break;
          }
        } catch (MeteredSource.LimitException _) {
          beginLongRead(openText, bytePosition, headerPosition);
          return ReadStatus.FETCHING;
        }
        byteCount += MAX_SEARCH_BYTES - bytes.getRemainingBytes();
        if (byteCount >= MAX_CALL_BYTES) break;
      }
    }
    if (!isFinished) return ReadStatus.AVAILABLE;
    releaseBuffer();
    releaseText();
    bytes.releaseResources();
    return ReadStatus.FINISHED;
  }

  PartitionPosition getPosition(int partition) {
    return new PartitionPosition(partition, offset, isFinished, getFilePosition().formatDetails());
  }

  private FilePosition getFilePosition() {
    if (longRead != null)
      return new FilePosition(
          fileName, file.fingerprint(), longRead.bytePosition(), longRead.headerPosition());
    long headerPosition = text == null ? releasedHeaderPosition : text.getHeaderPosition();
    return new FilePosition(fileName, file.fingerprint(), lines.getNextPosition(), headerPosition);
  }

  int countTextBytes() {
    if (text != null) return text.estimateHeapBytes();
    return layout == null ? 0 : layout.estimateHeapBytes();
  }

  void compactText() {
    if (text == null || longRead != null) return;
    releasedHeaderPosition = text.getHeaderPosition();
    layout = text.compactLayout();
    text = null;
  }

  /**
   * An unfinished gzip file keeps its layout, since it would be decompressed again to restore it.
   */
  void releaseText() {
    compactText();
    if (isFinished || !bytes.isSequential()) layout = null;
  }

  private TextFile<T> restoreText() throws IOException {
    bytes.setLimit(Long.MAX_VALUE);
    text =
        layout == null ? file.restoreText(bytes, format, getFilePosition()) : layout.restoreText();
    layout = null;
    return text;
  }

  int countReleasableBytes() {
    return longRead == null ? lines.countReleasableBytes() : 0;
  }

  void releaseBuffer() {
    if (longRead == null) lines.releaseBuffer();
  }

  void releaseResources() {
    bytes.cancelReads();
    if (longRead == null) bytes.releaseResources();
    else {
      var _ = longRead.outcome().whenComplete((_, _) -> bytes.releaseResources());
    }
  }

  /** Only blank lines and headers precede the record, and reading those again changes nothing. */
  private void beginLongRead(TextFile<T> openText, long bytePosition, long headerPosition) {
    bytes.setLimit(Long.MAX_VALUE);
    lines.seekTo(bytePosition);
    lines.releaseBuffer();
    CompletableFuture<Outcome<T>> outcome =
        CompletableFuture.supplyAsync(
            () -> {
              try {
                Outcome<T> result = readOutcome(openText);
                lines.releaseBuffer();
                return result;
              } catch (IOException exception) {
                throw new CompletionException(exception);
              }
            },
            longReadExecutor);
    longRead = new LongRead<>(bytePosition, headerPosition, outcome);
    var _ = outcome.whenComplete((_, _) -> dataListener.run());
  }

  private static <T> Outcome<T> getOutcome(LongRead<T> read) throws IOException {
    try {
      return read.outcome().join();
    } catch (CompletionException exception) {
      switch (exception.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case null, default -> throw exception;
      }
    }
  }

  private Outcome<T> readOutcome(TextFile<T> openText) throws IOException {
    try {
      return new Outcome<>(openText.readRecord(lines), null);
    } catch (InvalidRecordException exception) {
      return new Outcome<>(null, String.valueOf(exception.getMessage()));
    } catch (ConfigurationException exception) {
      throw InputFile.convertLayoutFailure(exception);
    }
  }

  /** Returns whether there was a record and {@code consumer} took it. */
  private boolean offerOutcome(Outcome<T> outcome, RecordConsumer<T> consumer) {
    T record = outcome.record();
    String detail = outcome.invalidDetail();
    isFinished = record == null && detail == null;
    boolean isAccepted =
        record != null
            ? consumer.acceptRecord(offset, record)
            : detail != null && consumer.acceptInvalidRecord(offset, detail);
    if (isAccepted) offset++;
    return isAccepted;
  }
}
