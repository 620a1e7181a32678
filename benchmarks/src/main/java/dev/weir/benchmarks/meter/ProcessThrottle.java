package dev.weir.benchmarks.meter;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** Pauses processes for a part of the time, as a host does that withholds their CPU time. */
public final class ProcessThrottle implements AutoCloseable {
  private static final Duration SHARE_PERIOD = Duration.ofSeconds(10);
  private static final double MIN_SHARE = 0.05;
  private static final double MAX_SHARE = 0.6;

  /** Its built-in {@code kill} sends a signal without starting a process. */
  private final Process shell = new ProcessBuilder("sh").start();

  private final Writer commands = shell.outputWriter();
  private final List<Thread> threads = new ArrayList<>();

  public ProcessThrottle() throws IOException {}

  /** Pauses {@code pid} for {@code pause} at a time, and for a third of the time in all. */
  public void addProcess(long pid, Duration pause) {
    addProcess(pid, pause, pause.multipliedBy(2));
  }

  /** Pauses {@code pid} for {@code pause}, after random gaps with a mean of {@code meanGap}. */
  void addProcess(long pid, Duration pause, Duration meanGap) {
    startPauses(pid, pause, () -> meanGap);
  }

  /** Pauses {@code pid} for a random share of the time, which changes periodically. */
  void addVaryingProcess(long pid, Duration pause) {
    long startNanos = System.nanoTime();
    long seed = (long) threads.size() << Integer.SIZE;
    startPauses(
        pid,
        pause,
        () -> {
          long period = (System.nanoTime() - startNanos) / SHARE_PERIOD.toNanos();
          double share = new SplittableRandom(seed + period).nextDouble(MIN_SHARE, MAX_SHARE);
          return Duration.ofNanos((long) (pause.toNanos() * (1 - share) / share));
        });
  }

  private void startPauses(long pid, Duration pause, Supplier<Duration> meanGaps) {
    if (pause.isZero()) return;
    SplittableRandom random = new SplittableRandom(threads.size());
    threads.add(
        Thread.ofPlatform().daemon().start(() -> repeatPauses(pid, pause, meanGaps, random)));
  }

  private void repeatPauses(
      long pid, Duration pause, Supplier<Duration> meanGaps, SplittableRandom random) {
    try {
      while (true) {
        long gapMillis = meanGaps.get().toMillis();
        Thread.sleep(random.nextLong(gapMillis / 2, 3 * gapMillis / 2 + 1));
        sendSignal("STOP", pid);
        Thread.sleep(pause);
        sendSignal("CONT", pid);
      }
    } catch (InterruptedException _) {
      sendSignal("CONT", pid);
    }
  }

  synchronized void sendSignal(String signalName, long pid) {
    try {
      commands.write("kill -%s %d 2>/dev/null\n".formatted(signalName, pid));
      commands.flush();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void close() throws IOException {
    threads.forEach(Thread::interrupt);
    try {
      for (Thread thread : threads) thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    commands.close();
  }
}
