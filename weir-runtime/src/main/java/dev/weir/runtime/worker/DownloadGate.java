package dev.weir.runtime.worker;

import dev.weir.state.DownloadPause;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Pauses the refill of the disk cache while one attempt needs the worker's cores and network: for
 * its restore and replay, and for each checkpoint. Runs in the attempt's event loop.
 *
 * <p>The pause for the replay has a fixed length. A job that does not catch up may be slow because
 * of its remote reads, and would otherwise never get its local copies.
 */
final class DownloadGate {
  /** Within its lag target, a job has published its backlog after two checkpoint intervals. */
  private static final int REPLAY_INTERVAL_COUNT = 2;

  private static final Duration MAX_REPLAY_PAUSE = Duration.ofMinutes(2);

  private final Supplier<DownloadPause> pauser;
  private final BiConsumer<Duration, Runnable> timer;
  private final DownloadPause replayPause;
  private DownloadPause checkpointPause = () -> {};

  DownloadGate(Supplier<DownloadPause> pauser, BiConsumer<Duration, Runnable> timer) {
    this.pauser = pauser;
    this.timer = timer;
    replayPause = pauser.get();
  }

  void recordStart(long checkpointIntervalMillis) {
    long pauseMillis =
        Math.min(MAX_REPLAY_PAUSE.toMillis(), REPLAY_INTERVAL_COUNT * checkpointIntervalMillis);
    timer.accept(Duration.ofMillis(pauseMillis), replayPause::endPause);
  }

  void recordTrigger() {
    checkpointPause.endPause();
    checkpointPause = pauser.get();
  }

  void recordAcknowledgement() {
    checkpointPause.endPause();
  }

  void close() {
    replayPause.endPause();
    checkpointPause.endPause();
  }
}
