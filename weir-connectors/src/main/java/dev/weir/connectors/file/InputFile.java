package dev.weir.connectors.file;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import dev.weir.api.source.InputFormat;
import dev.weir.connectors.text.ByteSource;
import dev.weir.connectors.text.TextFile;
import dev.weir.connectors.text.TextFile.Syntax;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;

/**
 * An input file with fixed content. It holds no descriptor between reads, so the limit on open
 * files does not limit the number of partitions.
 *
 * <p>Invariant: every byte that it returns belongs to {@code fingerprint}.
 */
record InputFile(Path path, FileFingerprint fingerprint, boolean rejectsAppendedHeaders)
    implements ByteSource {
  static final String KNOWN_EXTENSIONS =
      ".jsonl, .ndjson, .json, .csv or .tsv, alone or before .gz";

  private static final String GZIP_EXTENSION = ".gz";

  /** Returns the syntax that the extension of {@code path} stands for, if any. */
  static Optional<Syntax> findSyntax(Path path) {
    String name = path.toString().toLowerCase(Locale.ROOT);
    if (isCompressed(path)) name = name.substring(0, name.length() - GZIP_EXTENSION.length());
    return switch (name.substring(Math.max(0, name.lastIndexOf('.')))) {
      case ".jsonl", ".ndjson" -> Optional.of(Syntax.JSON_LINES);
      case ".json" -> Optional.of(Syntax.JSON);
      case ".csv", ".tsv" -> Optional.of(Syntax.CSV);
      default -> Optional.empty();
    };
  }

  static boolean isCompressed(Path path) {
    return path.toString().toLowerCase(Locale.ROOT).endsWith(GZIP_EXTENSION);
  }

  /** Halts the job if no retry can succeed; otherwise returns an exception that names the file. */
  static IOException convertReadFailure(Path path, IOException cause) {
    if (cause instanceof NoSuchFileException || cause instanceof AccessDeniedException) {
      throw new JobHaltedException(
          "Cannot read input %s: %s. The path must be readable on every coordinator and worker."
              .formatted(path, FileErrors.describeCause(cause)),
          cause);
    }
    return new IOException(
        "Cannot read input %s: %s".formatted(path, FileErrors.describeCause(cause)), cause);
  }

  long getSize() {
    return fingerprint.attributes().size();
  }

  /** Returns the file's text. The caller must call {@link ByteSource#releaseResources}. */
  ByteSource openBytes() {
    return isCompressed(path) && getSize() > 0 ? new GzipSource(this) : this;
  }

  /** Returns where the records start. Halts the job if the header or the gzip data is unusable. */
  long findDataPosition(InputFormat<?> format) throws IOException {
    ByteSource bytes = openBytes();
    try {
      // Only a gzip member's last bytes show whether the records before them are intact.
      bytes.seekTo(Long.MAX_VALUE);
      return openText(bytes, format).getDataPosition();
    } finally {
      bytes.releaseResources();
    }
  }

  <T> TextFile<T> openText(ByteSource bytes, InputFormat<T> format) throws IOException {
    try {
      return TextFile.openText(
          "Input file " + path,
          findSyntax(path).orElseThrow(),
          bytes,
          format,
          rejectsAppendedHeaders);
    } catch (ConfigurationException exception) {
      throw convertLayoutFailure(exception);
    }
  }

  /** Opens the text with the header that applies at {@code saved}. It may read up to there. */
  <T> TextFile<T> restoreText(ByteSource bytes, InputFormat<T> format, FilePosition saved)
      throws IOException {
    TextFile<T> text = openText(bytes, format);
    try {
      if (saved.headerPosition() == FilePosition.UNKNOWN_HEADER) {
        text.checkSimpleLayout(bytes, saved.bytePosition());
      } else {
        text.restoreHeader(bytes, saved.headerPosition());
      }
      return text;
    } catch (ConfigurationException exception) {
      throw convertLayoutFailure(exception);
    }
  }

  static JobHaltedException convertLayoutFailure(ConfigurationException cause) {
    return new JobHaltedException(String.valueOf(cause.getMessage()), cause);
  }

  @Override
  public int readBytes(long position, byte[] target, int offset, int length) throws IOException {
    int count = Math.clamp(getSize() - position, 0, length);
    if (count == 0) return 0;
    try (FileChannel channel = FileChannel.open(path)) {
      ByteBuffer buffer = ByteBuffer.wrap(target, offset, count).slice();
      int readCount = 0;
      while (buffer.hasRemaining() && readCount >= 0) {
        readCount = channel.read(buffer, position + buffer.position());
      }
      fingerprint.attributes().checkUnchanged(path);
      if (buffer.hasRemaining()) throw new EOFException("it ends before byte " + getSize());
      return count;
    } catch (IOException exception) {
      throw convertReadFailure(path, exception);
    }
  }
}
