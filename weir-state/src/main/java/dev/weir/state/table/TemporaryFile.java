package dev.weir.state.table;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file without a name, so that it does not outlive its process. For one thread. */
public final class TemporaryFile implements AutoCloseable {
  /** A failure of the file. It is no {@link IOException}, which user code could throw as well. */
  public static final class AccessException extends Exception {
    private static final long serialVersionUID = 1;

    public AccessException(String message) {
      super(message);
    }

    AccessException(IOException cause) {
      super(cause);
    }
  }

  private final RandomAccessFile handle;
  private final Runnable releaseBudget;
  private long length;

  /** Takes over the empty file {@code handle}, and runs {@code releaseBudget} when it is closed. */
  public TemporaryFile(RandomAccessFile handle, Runnable releaseBudget) {
    this.handle = handle;
    this.releaseBudget = releaseBudget;
  }

  static TemporaryFile createFile(Path directory, Runnable releaseBudget) throws IOException {
    Path path = Files.createTempFile(directory, "temporary-", "");
    try {
      return new TemporaryFile(new RandomAccessFile(path.toFile(), "rw"), releaseBudget);
    } finally {
      Files.delete(path);
    }
  }

  public long getLength() {
    return length;
  }

  public void appendBytes(byte[] bytes, int byteCount) throws AccessException {
    try {
      handle.seek(length);
      handle.write(bytes, 0, byteCount);
    } catch (IOException e) {
      throw new AccessException(e);
    }
    length += byteCount;
  }

  public Reader openReader(long startOffset, int bufferBytes) {
    return new Reader(startOffset, bufferBytes);
  }

  @Override
  public void close() throws AccessException {
    releaseBudget.run();
    try {
      handle.close();
    } catch (IOException e) {
      throw new AccessException(e);
    }
  }

  /** Reads sequentially, with a buffer and a position of its own. */
  public final class Reader {
    private final ByteBuffer buffer;
    private long position;

    private Reader(long startOffset, int bufferBytes) {
      position = startOffset;
      buffer = ByteBuffer.allocate(bufferBytes).limit(0);
    }

    /** Reads {@code byteCount} bytes to the start of {@code target}. */
    public void readBytes(byte[] target, int byteCount) throws AccessException {
      for (int offset = 0; offset < byteCount; ) {
        if (!buffer.hasRemaining()) fillBuffer();
        int copiedCount = Math.min(buffer.remaining(), byteCount - offset);
        buffer.get(target, offset, copiedCount);
        offset += copiedCount;
      }
    }

    private void fillBuffer() throws AccessException {
      try {
        handle.seek(position);
        int readCount = handle.read(buffer.array());
        if (readCount < 0) throw new AccessException("The file ends at position=" + position);
        buffer.clear().limit(readCount);
        position += readCount;
      } catch (IOException e) {
        throw new AccessException(e);
      }
    }
  }
}
