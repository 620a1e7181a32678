package dev.weir.state.snapshot;

import dev.weir.state.StateClock;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refills the disk cache of a worker, one range at a time. The table with the most remote reads for
 * each of its bytes comes first. Thread-safe. Nothing ever waits for a download: a read of a
 * missing table goes to the snapshot store at once.
 *
 * <p>Invariant: unless the worker is idle, downloads spend only the credit of the {@link
 * RefillRate}, and the credit that lookups and snapshots earn with their own requests
 * (journal/state-downloads.md).
 */
public final class DownloadQueue {
  private static final Logger LOG = LoggerFactory.getLogger(DownloadQueue.class);

  /** Transferring this many bytes takes less CPU time than one request. */
  static final int REQUEST_BYTES = 64 << 10;

  /**
   * From this size on, a range's request is a small part of its cost. Ranges are multiples of it,
   * because MinIO reads whole blocks of this size.
   */
  static final int MIN_RANGE_BYTES = 16 * REQUEST_BYTES;

  /** The credit that the rate adds while a range is slow, which limits the next range. */
  private static final int MAX_RATE_CREDIT_BYTES = 8 * MIN_RANGE_BYTES;

  /** A table that has no local copy. Equal objects are the same table. */
  interface MissingTable {
    int getByteCount();

    /** Returns false once the table is local, unused or without space in the disk cache. */
    boolean canDownload();

    byte[] readRange(int offset, int length) throws IOException;

    void writeCopy(byte[] bytes);
  }

  private static final class Download {
    final MissingTable table;
    long readCount;
    byte[] bytes = {};
    int offset;

    Download(MissingTable table) {
      this.table = table;
    }
  }

  private record Range(Download download, int length) {
    int computeCost() {
      return Math.max(length, REQUEST_BYTES);
    }
  }

  private final Executor executor;
  private final StateClock clock;
  private final RefillRate rate;
  private final AtomicLong creditedCheckpoint = new AtomicLong(-1);
  private final Map<MissingTable, Download> downloads = new LinkedHashMap<>();

  /** Only this download holds bytes, so the queue needs the heap of one table. */
  private @Nullable Download startedDownload;

  private long missingBytes;
  private long creditBytes;
  private long requestCount;

  /** Whether a whole checkpoint interval has passed without a request. */
  private boolean isIdle;

  private boolean isReading;
  private boolean isTimerSet;

  public DownloadQueue(Executor executor, StateClock clock) {
    this.executor = executor;
    this.clock = clock;
    rate = new RefillRate(clock.getNanos());
  }

  long getNanos() {
    return clock.getNanos();
  }

  /** Queues the absent ones of {@code tables}, and adds {@code readCount} reads to each. */
  synchronized void addTables(List<? extends MissingTable> tables, long readCount) {
    addRateCredit();
    for (MissingTable table : tables) {
      if (!downloads.containsKey(table)) missingBytes += table.getByteCount();
      downloads.computeIfAbsent(table, Download::new).readCount += readCount;
    }
    rate.setMissingBytes(missingBytes);
  }

  synchronized void removeTables(Predicate<MissingTable> filter) {
    downloads.keySet().removeIf(filter);
    if (startedDownload != null && filter.test(startedDownload.table)) startedDownload = null;
    missingBytes = downloads.keySet().stream().mapToLong(MissingTable::getByteCount).sum();
    rate.setMissingBytes(missingBytes);
    if (downloads.isEmpty()) creditBytes = 0;
  }

  /** Records the end of a lookup's request or of a snapshot that began at {@code startNanos}. */
  synchronized void recordLatency(long startNanos) {
    addRateCredit();
    rate.recordLatency(clock.getNanos() - startNanos);
  }

  private void addRateCredit() {
    long addedBytes = rate.takeBytes(clock.getNanos());
    creditBytes = Math.max(creditBytes, Math.min(creditBytes + addedBytes, MAX_RATE_CREDIT_BYTES));
  }

  /** Adds the credit of one request that transferred {@code byteCount} bytes. */
  void recordRequest(long byteCount) {
    addRequestCredit(Math.max(byteCount, REQUEST_BYTES));
  }

  private void addRequestCredit(long byteCount) {
    synchronized (this) {
      requestCount++;
      isIdle = false;
      if (!downloads.isEmpty()) creditBytes += byteCount;
    }
    startReading();
  }

  /**
   * Records a snapshot, and returns the value of {@code previousRequestCount} for the next one of
   * the same store.
   */
  long recordSnapshot(long checkpoint, long uploadedBytes, long previousRequestCount) {
    // The snapshots of one checkpoint share a request, so only the first earns its credit.
    if (uploadedBytes > 0 && creditedCheckpoint.getAndSet(checkpoint) != checkpoint)
      recordRequest(uploadedBytes);
    else if (uploadedBytes > 0) addRequestCredit(uploadedBytes);
    long currentRequestCount;
    synchronized (this) {
      currentRequestCount = requestCount;
      isIdle |= requestCount == previousRequestCount;
    }
    startReading();
    return currentRequestCount;
  }

  private void startReading() {
    Range range;
    synchronized (this) {
      if (isReading) return;
      range = takeRange();
    }
    try {
      if (range != null) executor.execute(() -> readRanges(range));
    } catch (RejectedExecutionException _) {
      // The executor is shutting down, so no further range is read.
    }
  }

  /** Returns the next range if the credit covers it, and records whether it did. */
  private synchronized @Nullable Range takeRange() {
    isReading = false;
    if (downloads.isEmpty()) return null;
    addRateCredit();
    Download download =
        startedDownload != null
            ? startedDownload
            : Collections.max(
                downloads.values(),
                Comparator.comparingDouble(
                    waiting -> (double) waiting.readCount / waiting.table.getByteCount()));
    int remainingBytes = download.table.getByteCount() - download.offset;
    long affordableBytes =
        Math.max(
            isIdle ? MAX_RATE_CREDIT_BYTES : MIN_RANGE_BYTES,
            creditBytes / MIN_RANGE_BYTES * MIN_RANGE_BYTES);
    Range range = new Range(download, (int) Math.min(remainingBytes, affordableBytes));
    if (range.computeCost() > creditBytes && !isIdle) {
      setTimer(rate.computeDelay(range.computeCost() - creditBytes));
      return null;
    }
    creditBytes = Math.max(0, creditBytes - range.computeCost());
    startedDownload = download;
    isReading = true;
    return range;
  }

  private void setTimer(Duration delay) {
    if (isTimerSet) return;
    isTimerSet = true;
    try {
      clock.timer().accept(delay, this::handleTimer);
    } catch (RejectedExecutionException _) {
      // The process is shutting down.
    }
  }

  private void handleTimer() {
    synchronized (this) {
      isTimerSet = false;
    }
    startReading();
  }

  private void readRanges(Range firstRange) {
    for (Range range = firstRange; range != null; range = takeRange()) {
      MissingTable table = range.download().table;
      try {
        if (!table.canDownload()) refundCredit(range);
        else if (!readRange(range.download(), range.length())) continue;
      } catch (IOException | RuntimeException e) {
        LOG.debug("Cannot download {}; the next checkpoint tries again", table, e);
      }
      removeTables(table::equals);
    }
  }

  private synchronized void refundCredit(Range range) {
    if (!downloads.isEmpty() && !isIdle) creditBytes += range.computeCost();
  }

  /** Returns whether the download is complete. */
  private static boolean readRange(Download download, int length) throws IOException {
    int byteCount = download.table.getByteCount();
    byte[] bytes = download.table.readRange(download.offset, length);
    if (length < byteCount) {
      if (download.offset == 0) download.bytes = new byte[byteCount];
      System.arraycopy(bytes, 0, download.bytes, download.offset, length);
      download.offset += length;
      if (download.offset < byteCount) return false;
      bytes = download.bytes;
    }
    download.table.writeCopy(bytes);
    return true;
  }
}
