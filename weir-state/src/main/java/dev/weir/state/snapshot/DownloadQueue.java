package dev.weir.state.snapshot;

import dev.weir.state.DownloadPacing;
import dev.weir.state.DownloadPause;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Runs the downloads that only refill the disk cache, one at a time and in order. Thread-safe.
 * Nothing ever waits for them: a read of a missing table goes to the snapshot store at once.
 *
 * <p>Invariant: no download starts during a pause, and downloads take at most a fifth of the cores.
 */
public final class DownloadQueue {
  /** A download fills a core, and the tasks need the others (journal/state-downloads.md). */
  private static final int CORES_PER_DOWNLOAD = 5;

  /** A download that took long waited for the store and used no core. */
  private static final Duration MAX_DELAY = Duration.ofSeconds(10);

  private final Executor executor;
  private final DownloadPacing pacing;
  private final ArrayDeque<Runnable> waitingDownloads = new ArrayDeque<>();
  private int pauseCount;

  /** Whether a download or the delay after it is in progress. */
  private boolean isBusy;

  public DownloadQueue(Executor executor, DownloadPacing pacing) {
    this.executor = executor;
    this.pacing = pacing;
  }

  void submitDownload(Runnable download) {
    changeState(() -> waitingDownloads.add(download));
  }

  public DownloadPause pauseDownloads() {
    changeState(() -> pauseCount++);
    AtomicBoolean hasEnded = new AtomicBoolean();
    return () -> {
      if (!hasEnded.getAndSet(true)) changeState(() -> pauseCount--);
    };
  }

  /** Applies {@code change} within the monitor, and then starts a download if one may start. */
  private void changeState(Runnable change) {
    Runnable download;
    synchronized (this) {
      change.run();
      download = takeDownload();
    }
    try {
      if (download != null) executor.execute(() -> runDownload(download));
    } catch (RejectedExecutionException _) {
      // The executor is shutting down, so the queue stays busy.
    }
  }

  private @Nullable Runnable takeDownload() {
    if (isBusy || pauseCount > 0 || waitingDownloads.isEmpty()) return null;
    isBusy = true;
    return waitingDownloads.remove();
  }

  private void runDownload(Runnable download) {
    long startNanos = pacing.nanoClock().getAsLong();
    try {
      download.run();
    } finally {
      long elapsedNanos = pacing.nanoClock().getAsLong() - startNanos;
      long delayNanos = elapsedNanos * CORES_PER_DOWNLOAD / pacing.coreCount() - elapsedNanos;
      pacing
          .timer()
          .accept(
              Duration.ofNanos(Math.clamp(delayNanos, 0, MAX_DELAY.toNanos())),
              () -> changeState(() -> isBusy = false));
    }
  }
}
