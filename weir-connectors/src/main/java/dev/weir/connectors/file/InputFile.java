package dev.weir.connectors.file;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import dev.weir.api.source.InputFormat;
import dev.weir.connectors.text.LineReader;
import dev.weir.connectors.text.TextFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Locale;

/**
 * An input file with fixed content. It holds no descriptor between reads, so the limit on open
 * files does not limit the number of partitions.
 *
 * <p>Invariant: every byte that it returns belongs to {@code fingerprint}.
 */
record InputFile(Path path, FileFingerprint fingerprint) implements LineReader.ByteSource {
  private static final String CSV_EXTENSION = ".csv";
  private static final String JSON_LINES_EXTENSION = ".jsonl";

  static boolean hasKnownExtension(Path path) {
    return hasExtension(path, CSV_EXTENSION) || hasExtension(path, JSON_LINES_EXTENSION);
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

  <T> TextFile<T> openText(InputFormat<T> format) throws IOException {
    try {
      return hasExtension(path, CSV_EXTENSION)
          ? TextFile.openCsv("Input file " + path, this, getSize(), format)
          : TextFile.openJsonLines("Input file " + path, this, getSize(), format);
    } catch (ConfigurationException exception) {
      throw new JobHaltedException(String.valueOf(exception.getMessage()), exception);
    }
  }

  @Override
  public void readBytes(long position, byte[] target, int offset, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      ByteBuffer buffer = ByteBuffer.wrap(target, offset, length).slice();
      int readCount = 0;
      while (buffer.hasRemaining() && readCount >= 0) {
        readCount = channel.read(buffer, position + buffer.position());
      }
      fingerprint.attributes().checkUnchanged(path);
      if (buffer.hasRemaining()) throw new EOFException("it ends before byte " + getSize());
    } catch (IOException exception) {
      throw convertReadFailure(path, exception);
    }
  }

  private static boolean hasExtension(Path path, String extension) {
    return path.toString().toLowerCase(Locale.ROOT).endsWith(extension);
  }
}
