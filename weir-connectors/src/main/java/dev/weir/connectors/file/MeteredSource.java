package dev.weir.connectors.file;

import dev.weir.connectors.text.ByteSource;
import java.io.IOException;

/** Limits the bytes that a task's thread reads or decompresses, so that barriers can pass. */
final class MeteredSource implements ByteSource {
  /** Thrown instead of a read that would exceed the limit. */
  static final class LimitException extends IOException {
    private static final long serialVersionUID = 1;
  }

  private final ByteSource source;
  private long remainingBytes = Long.MAX_VALUE;
  private volatile boolean isCancelled;

  MeteredSource(ByteSource source) {
    this.source = source;
  }

  void setLimit(long byteCount) {
    remainingBytes = byteCount;
  }

  long getRemainingBytes() {
    return remainingBytes;
  }

  /** Makes all further reads fail. It may be called from any thread. */
  void cancelReads() {
    isCancelled = true;
  }

  @Override
  public int readBytes(long position, byte[] target, int offset, int length) throws IOException {
    long skippedBytes = source.countSkippedBytes(position);
    if (isCancelled || skippedBytes > remainingBytes - length) throw new LimitException();
    int count = source.readBytes(position, target, offset, length);
    remainingBytes -= skippedBytes + count;
    return count;
  }

  @Override
  public boolean isSequential() {
    return source.isSequential();
  }

  @Override
  public void releaseResources() {
    source.releaseResources();
  }
}
