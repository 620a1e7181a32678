package dev.weir.state.snapshot;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/**
 * Downloads the tables that lookups read remotely, regardless of the pauses and the pacing of a
 * {@link DownloadQueue}. Each range read adds to one byte credit, and the read that finds enough
 * credit for its table starts that download. So small and frequently read tables come first.
 * Thread-safe.
 *
 * <p>Invariant: downloads take at most {@link #BYTES_PER_READ} for each range read, so they cost
 * less than those reads in any period (journal/state-downloads.md).
 */
public final class DemandDownloads {
  /** Transferring this many bytes takes less CPU time than one request. */
  static final int BYTES_PER_READ = 64 << 10;

  private final Executor executor;
  private final long maxRunningBytes;
  private final Set<String> runningNames = new HashSet<>();
  private long runningBytes;
  private long creditBytes;

  /** Concurrent downloads hold at most {@code maxRunningBytes} of heap; a larger one runs alone. */
  public DemandDownloads(Executor executor, long maxRunningBytes) {
    this.executor = executor;
    this.maxRunningBytes = maxRunningBytes;
  }

  /** Counts a range read of a table of {@code byteCount} bytes, and may start {@code download}. */
  void recordRead(String tableName, int byteCount, Runnable download) {
    if (!tryStartDownload(tableName, byteCount)) return;
    try {
      executor.execute(
          () -> {
            try {
              download.run();
            } finally {
              endDownload(tableName, byteCount);
            }
          });
    } catch (RejectedExecutionException _) {
      // The executor is shutting down.
    }
  }

  private synchronized boolean tryStartDownload(String tableName, int byteCount) {
    if (runningNames.contains(tableName)) return false;
    if (creditBytes < byteCount) creditBytes += BYTES_PER_READ;
    if (creditBytes < byteCount) return false;
    if (runningBytes > 0 && runningBytes + byteCount > maxRunningBytes) return false;
    creditBytes -= byteCount;
    runningBytes += byteCount;
    runningNames.add(tableName);
    return true;
  }

  private synchronized void endDownload(String tableName, int byteCount) {
    runningNames.remove(tableName);
    runningBytes -= byteCount;
  }
}
