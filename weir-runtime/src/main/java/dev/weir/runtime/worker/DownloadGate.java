package dev.weir.runtime.worker;

import dev.weir.runtime.protocol.Timeouts;
import dev.weir.state.DownloadPause;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Pauses the refill of the disk cache while one attempt needs the worker's cores and network: for
 * its restore and replay, and for each checkpoint. Runs in the attempt's event loop.
 *
 * <p>Each pause has a limit. A replay or a checkpoint may be slow because of its remote reads, and
 * the job would otherwise never get its local copies. A restore may wait for its input without end,
 * and a pause applies to all jobs.
 */
final class DownloadGate {
  /** Within its lag target, a job has published its backlog after two checkpoint intervals. */
  private static final int REPLAY_INTERVAL_COUNT = 2;

  private static final int MAX_RESTORE_PAUSE_TICKS = Timeouts.countTicks(Duration.ofMinutes(2));
  private static final Duration MAX_REPLAY_PAUSE = Duration.ofMinutes(2);
  private static final int CHECKPOINT_PAUSES_PER_INTERVAL = 10;

  private final Supplier<DownloadPause> pauser;
  private final BiConsumer<Duration, Runnable> timer;
  private final DownloadPause restorePause;
  private DownloadPause replayPause = () -> {};
  private DownloadPause checkpointPause = () -> {};
  private int maxPauseTickCount;
  private int pauseTickCount;
  private long attemptTickCount;

  DownloadGate(Supplier<DownloadPause> pauser, BiConsumer<Duration, Runnable> timer) {
    this.pauser = pauser;
    this.timer = timer;
    restorePause = pauser.get();
  }

  void recordStart(long checkpointIntervalMillis) {
    maxPauseTickCount =
        Timeouts.countTicks(
            Duration.ofMillis(checkpointIntervalMillis / CHECKPOINT_PAUSES_PER_INTERVAL));
    long pauseMillis =
        Math.min(MAX_REPLAY_PAUSE.toMillis(), REPLAY_INTERVAL_COUNT * checkpointIntervalMillis);
    replayPause = pauser.get();
    restorePause.endPause();
    timer.accept(Duration.ofMillis(pauseMillis), replayPause::endPause);
  }

  void recordTrigger() {
    checkpointPause.endPause();
    checkpointPause = pauser.get();
    pauseTickCount = 0;
  }

  void handleTick() {
    if (++attemptTickCount == MAX_RESTORE_PAUSE_TICKS) restorePause.endPause();
    if (++pauseTickCount >= maxPauseTickCount) checkpointPause.endPause();
  }

  void recordAcknowledgement() {
    checkpointPause.endPause();
  }

  void close() {
    restorePause.endPause();
    replayPause.endPause();
    checkpointPause.endPause();
  }
}
