package dev.weir.benchmarks.meter;

import dev.weir.tools.lag.LagMonitor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Loses one worker and its disk once for each fault, by writing the worker's trigger file. The
 * worker deletes that file just before it signals itself. Between two faults it is started again,
 * and gets its tasks back.
 */
final class FaultInjector {
  private static final double RESTART_DELAY_SECONDS = 5;

  /** Covers the early checkpoints of a replay, so that the next fault hits a regular one. */
  private static final Duration REPLAY_DURATION = Duration.ofSeconds(5);

  /** How the worker is lost. */
  enum Fault {
    NONE,
    KILL,
    STOP
  }

  private final Path triggerFile;
  private final EngineCluster cluster;
  private final String workerName;
  private final List<Fault> faults;
  private final double armingSeconds;
  private final List<Double> faultSeconds = new ArrayList<>();
  private boolean isArmed;
  private @Nullable FutureTask<Boolean> restart;

  FaultInjector(
      Path triggerFile,
      EngineCluster cluster,
      String workerName,
      List<Fault> faults,
      double armingSeconds) {
    this.triggerFile = triggerFile;
    this.cluster = cluster;
    this.workerName = workerName;
    this.faults = faults;
    this.armingSeconds = armingSeconds;
  }

  /** Returns the time of each fault that has happened. */
  List<Double> getFaultSeconds() {
    return faultSeconds;
  }

  /** Returns whether all faults have happened, and their recoveries have had time to end. */
  boolean isDone(double seconds) {
    return faults.isEmpty()
        ? seconds >= armingSeconds
        : faultSeconds.size() == faults.size()
            && seconds >= faultSeconds.getLast() + 2 * RESTART_DELAY_SECONDS;
  }

  void advanceTo(double seconds) throws IOException, ExecutionException, InterruptedException {
    if (faultSeconds.size() == faults.size()) return;
    Fault fault = faults.get(faultSeconds.size());
    if (isArmed) {
      if (!Files.exists(triggerFile)) recordFault(fault, seconds);
    } else if (!faultSeconds.isEmpty() && restart == null) {
      if (seconds >= faultSeconds.getLast() + RESTART_DELAY_SECONDS) restartWorker();
    } else if (restart == null ? seconds >= armingSeconds : restart.isDone()) {
      if (restart != null) restart.get();
      Files.writeString(
          triggerFile, "SNAPSHOTS_UPLOADED " + (fault == Fault.KILL ? "kill" : "pause"));
      isArmed = true;
    }
  }

  private void recordFault(Fault fault, double seconds) throws IOException {
    // The fault happened since the previous sample; assume the earliest moment.
    faultSeconds.add(seconds - LagMonitor.SAMPLE_INTERVAL.toMillis() / 1e3);
    System.out.printf(Locale.ROOT, "t=%.1f %s %s%n", seconds, fault, workerName);
    cluster.detachDisk(workerName);
    isArmed = false;
    restart = null;
  }

  private void restartWorker() {
    restart =
        new FutureTask<>(
            () -> {
              cluster.killProcesses(workerName);
              cluster.startProcesses();
              cluster.waitUntil(
                  FailureBenchmark.JOB_NAME,
                  job ->
                      job.recoveries().getLast().isPlanned()
                          && job.recoveries().getLast().durationMillis() >= 0);
              Thread.sleep(REPLAY_DURATION);
              return true;
            });
    Thread.ofPlatform().daemon().name("restart").start(restart);
  }
}
