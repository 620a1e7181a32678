package dev.weir.connectors.file;

import dev.weir.api.JobHaltedException;
import dev.weir.connectors.text.ByteSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The decompressed text of a gzip file. The JDK's decompressor is unsuitable, because it takes a
 * damaged member header for the end.
 *
 * <p>A read continues the nearest decompressor before its position, or starts another. The search
 * for a closing quote leaves one behind, which serves the return from a later search. The file is
 * thus decompressed a few times in all, instead of once for each search.
 */
final class GzipSource implements ByteSource {
  private static final int MAX_DECOMPRESSOR_COUNT = 8;

  /** A decompressor before this position is cheaper to replace than to keep. */
  private static final int MIN_KEPT_POSITION = 1 << 20;

  /** Limits the decompressors of the process that are not a file's only one. */
  private static final Semaphore EXTRA_DECOMPRESSORS = new Semaphore(256);

  private static final class Decompressor {
    final InputStream text;
    long position;

    Decompressor(InputStream text) {
      this.text = text;
    }
  }

  private final InputFile file;
  private final List<Decompressor> decompressors = new ArrayList<>(1);

  GzipSource(InputFile file) {
    this.file = file;
  }

  @Override
  public int readBytes(long position, byte[] target, int offset, int length) throws IOException {
    try {
      Decompressor nearest = findNearest(position);
      if (nearest == null) nearest = openDecompressor();
      while (nearest.position < position) {
        long skippedCount = nearest.text.skip(position - nearest.position);
        if (skippedCount == 0) return 0;
        nearest.position += skippedCount;
      }
      int count = nearest.text.readNBytes(target, offset, length);
      nearest.position += count;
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
  public long countSkippedBytes(long position) {
    Decompressor nearest = findNearest(position);
    return nearest == null ? position : position - nearest.position;
  }

  @Override
  public void releaseResources() {
    while (!decompressors.isEmpty()) closeDecompressor(decompressors.getLast());
  }

  private @Nullable Decompressor findNearest(long position) {
    Decompressor nearest = null;
    for (Decompressor candidate : decompressors) {
      if (candidate.position <= position
          && (nearest == null || candidate.position > nearest.position)) nearest = candidate;
    }
    return nearest;
  }

  private Decompressor openDecompressor() throws IOException {
    Decompressor opened =
        new Decompressor(
            GzipCompressorInputStream.builder()
                .setInputStream(new CompressedStream())
                .setDecompressConcatenated(true)
                .get());
    if (decompressors.isEmpty()) {
      decompressors.add(opened);
      return opened;
    }
    Decompressor farthest =
        Collections.max(decompressors, Comparator.comparingLong(other -> other.position));
    if (farthest.position >= MIN_KEPT_POSITION
        && decompressors.size() < MAX_DECOMPRESSOR_COUNT
        && EXTRA_DECOMPRESSORS.tryAcquire()) {
      decompressors.add(opened);
    } else {
      decompressors.set(decompressors.indexOf(farthest), opened);
      farthest.text.close();
    }
    return opened;
  }

  private void closeDecompressor(Decompressor decompressor) {
    decompressors.remove(decompressor);
    if (!decompressors.isEmpty()) EXTRA_DECOMPRESSORS.release();
    try {
      decompressor.text.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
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
