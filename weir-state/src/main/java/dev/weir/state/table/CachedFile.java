package dev.weir.state.table;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file of the {@link DiskCache}. Thread-safe. It avoids {@code FileChannel}, which an interrupt
 * of any reader closes for all.
 */
final class CachedFile {
  private static final Logger LOG = LoggerFactory.getLogger(CachedFile.class);

  final Path path;
  final long byteCount;

  /** The recent reads; guarded by the {@link DiskCache}. */
  double readCount;

  private @Nullable RandomAccessFile handle;

  CachedFile(Path path, long byteCount) {
    this.path = path;
    this.byteCount = byteCount;
  }

  double computeReadsPerByte() {
    return readCount / (double) Math.max(1, byteCount);
  }

  /** Reads a range, and returns whether that opened a handle. */
  synchronized boolean readRange(long offset, byte[] target, int length) throws IOException {
    boolean opensHandle = handle == null;
    if (handle == null) handle = new RandomAccessFile(path.toFile(), "r");
    handle.seek(offset);
    handle.readFully(target, 0, length);
    return opensHandle;
  }

  synchronized void closeHandle() {
    try {
      if (handle != null) handle.close();
    } catch (IOException e) {
      LOG.debug("Cannot close {}", path, e);
    }
    handle = null;
  }

  synchronized void deleteFile() {
    closeHandle();
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      LOG.warn("Cannot delete the cached file {}: {}", path, e.toString());
    }
  }
}
