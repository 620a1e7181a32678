package dev.weir.runtime.worker;

import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.protocol.RestoreTimings;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** Measures the restore of one attempt's tasks on this worker. Thread-safe. */
final class RestoreMeter {
  private final Scheduler scheduler;
  private final long startNanos;
  private long jobLoadMillis;
  private long sourceMillis;
  private long stateMillis;
  private int readCount;
  private long readByteCount;
  private int runningReadCount;
  private long readStartMillis;
  private long readMillis;

  RestoreMeter(Scheduler scheduler) {
    this.scheduler = scheduler;
    startNanos = scheduler.getNanos();
  }

  synchronized void recordJobLoaded() {
    jobLoadMillis = getElapsedMillis();
  }

  synchronized void recordSourceOpened() {
    sourceMillis = getElapsedMillis();
  }

  synchronized void recordStateLoaded() {
    stateMillis = getElapsedMillis();
  }

  byte[] measureRead(Retrier.IoCall<byte[]> read) throws IOException {
    beginRead();
    int byteCount = 0;
    try {
      byte[] bytes = read.call();
      byteCount = bytes.length;
      return bytes;
    } finally {
      endRead(byteCount);
    }
  }

  private synchronized void beginRead() {
    if (runningReadCount++ == 0) readStartMillis = getElapsedMillis();
  }

  private synchronized void endRead(int byteCount) {
    readCount++;
    readByteCount += byteCount;
    if (--runningReadCount == 0) readMillis += getElapsedMillis() - readStartMillis;
  }

  /** Returns a number that grows with each successful step. A failed read is none. */
  synchronized long getProgress() {
    return readByteCount + sourceMillis + stateMillis;
  }

  synchronized RestoreTimings getTimings() {
    return new RestoreTimings(
        jobLoadMillis,
        sourceMillis,
        stateMillis,
        readCount,
        readByteCount,
        readMillis + (runningReadCount > 0 ? getElapsedMillis() - readStartMillis : 0));
  }

  private long getElapsedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getNanos() - startNanos);
  }
}
