package dev.weir.connectors.file;

import dev.weir.api.JobHaltedException;
import dev.weir.connectors.text.ByteSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The decompressed text of a gzip file. A read at an earlier position decompresses from the start.
 * The JDK's decompressor is unsuitable, because it takes a damaged member header for the end.
 */
final class GzipSource implements ByteSource {
  private final InputFile file;
  private @Nullable InputStream text;
  private long textPosition;

  GzipSource(InputFile file) {
    this.file = file;
  }

  @Override
  public int readBytes(long position, byte[] target, int offset, int length) throws IOException {
    try {
      InputStream stream = text != null && position >= textPosition ? text : openStream();
      while (textPosition < position) {
        long skippedCount = stream.skip(position - textPosition);
        if (skippedCount == 0) return 0;
        textPosition += skippedCount;
      }
      int count = stream.readNBytes(target, offset, length);
      textPosition += count;
      return count;
    } catch (UncheckedIOException exception) {
      releaseResources();
      throw new IOException(exception.getMessage(), exception);
    } catch (IOException exception) {
      throw new JobHaltedException(
          "Input file %s is not a complete gzip file (%s). Replace it with an intact copy."
              .formatted(file.path(), FileErrors.describeCause(exception)),
          exception);
    }
  }

  @Override
  public boolean isSequential() {
    return true;
  }

  @Override
  public void releaseResources() {
    try {
      if (text != null) text.close();
      text = null;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private InputStream openStream() throws IOException {
    releaseResources();
    textPosition = 0;
    text =
        GzipCompressorInputStream.builder()
            .setInputStream(new CompressedStream())
            .setDecompressConcatenated(true)
            .get();
    return text;
  }

  /** Reports a failed read as unchecked, so that it is not taken for corrupt data. */
  private final class CompressedStream extends InputStream {
    private long position;

    @Override
    public int read() {
      byte[] target = new byte[1];
      return read(target, 0, 1) < 0 ? -1 : target[0] & 0xff;
    }

    @Override
    public int read(byte[] target, int offset, int length) {
      try {
        int count = file.readBytes(position, target, offset, length);
        position += count;
        return count == 0 && length > 0 ? -1 : count;
      } catch (IOException exception) {
        throw new UncheckedIOException(exception.getMessage(), exception);
      }
    }
  }
}
