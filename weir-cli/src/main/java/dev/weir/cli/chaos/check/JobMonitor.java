package dev.weir.cli.chaos.check;

import dev.weir.api.Durations;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.protocol.LeaderRecord;
import dev.weir.tools.io.Commit;
import dev.weir.tools.io.VerificationException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Follows a job's outputs and metadata in the background, and checks each observation against the
 * earlier ones. Every wait ends with the first violation. Thread-safe.
 */
public final class JobMonitor implements AutoCloseable {
  /** Only ends a run that hangs. It is far above any recovery time, also on a slow machine. */
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(4);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Something that a caller waits for. */
  @FunctionalInterface
  public interface Condition {
    boolean isMet() throws IOException, InterruptedException;
  }

  private final MetadataStore metadata;
  private final MetadataHistory history;
  private final List<Recording> recordings;
  private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean isStopped;

  /**
   * Takes ownership of {@code metadata} and {@code observers}, one for each sink. The job must have
   * been submitted.
   */
  public JobMonitor(MetadataStore metadata, String jobName, List<OutputObserver> observers) {
    this.metadata = metadata;
    this.history = new MetadataHistory(metadata, jobName);
    recordings = observers.stream().map(Recording::new).toList();
  }

  public void startMonitoring() throws InterruptedException {
    waitUntil("the job's metadata", this::pollMetadata);
    threads.add(Thread.ofPlatform().daemon().start(() -> repeatPoll(this::pollMetadata)));
    for (Recording recording : recordings)
      threads.add(Thread.ofPlatform().daemon().start(() -> repeatPoll(recording::pollOutput)));
  }

  public JobRecord getJobRecord() {
    return history.getLatestRecord();
  }

  /** Returns the sum of the offsets in the last visible commit record of the slowest sink. */
  public long countPublishedOffsets() {
    return findLowestValue(Commit::sumOffsets);
  }

  /** Returns the minimum over the last commit records of all sinks, or 0 if one has none. */
  private long findLowestValue(ToLongFunction<Commit> getter) {
    return recordings.stream()
        .map(recording -> recording.visibleOutput.commits())
        .mapToLong(commits -> commits.isEmpty() ? 0 : getter.applyAsLong(commits.getLast()))
        .min()
        .orElseThrow();
  }

  public String readLeaderName() throws InterruptedException {
    AtomicReference<String> name = new AtomicReference<>("");
    waitUntil(
        "the leader record",
        () -> {
          LeaderRecord.readLeader(metadata).ifPresent(leader -> name.set(leader.name()));
          return !"".equals(name.get());
        });
    return Objects.requireNonNull(name.get());
  }

  /** Waits until a checkpoint that was triggered after this call is visible in all sinks. */
  public void waitForProgress() throws InterruptedException {
    waitUntil("the job's metadata", this::pollMetadata);
    long runningCheckpoint = getJobRecord().checkpoints().nextCheckpoint();
    waitUntil(
        "a visible checkpoint after " + runningCheckpoint,
        () -> findLowestValue(Commit::checkpoint) > runningCheckpoint);
  }

  /** Waits for {@code condition}, which is not met while it throws an {@link IOException}. */
  public void waitUntil(String description, Condition condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + STALL_TIMEOUT.toNanos();
    IOException lastException = null;
    while (System.nanoTime() - deadlineNanos < 0) {
      throwFailure();
      try {
        if (condition.isMet()) return;
      } catch (IOException exception) {
        lastException = exception;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    throw new VerificationException(
        "timeout after %s while waiting for %s%s"
            .formatted(
                Durations.formatDuration(STALL_TIMEOUT),
                description,
                lastException == null ? "" : ": " + lastException));
  }

  /**
   * Ends the recordings of a stopped job, compares that of {@code sinkIndex} with what {@code
   * newObserver} reads now, and returns it.
   */
  public VisibleOutput checkRecording(int sinkIndex, OutputObserver newObserver)
      throws IOException, InterruptedException {
    stopThreads();
    throwFailure();
    VisibleOutput finalOutput = newObserver.readToEnd();
    Recording recording = recordings.get(sinkIndex);
    recording.recordOutput(recording.observer.readToEnd());
    VisibleOutput visibleOutput = recording.visibleOutput;
    finalOutput.checkCommitsExtend(visibleOutput);
    finalOutput.checkRowsExtend(visibleOutput);
    visibleOutput.checkCommitsExtend(finalOutput);
    history.readRecord();
    history.checkAllPublished(
        finalOutput, recordings.size() > 1 || newObserver.mayCombineCheckpoints());
    return finalOutput;
  }

  @Override
  public void close() throws InterruptedException {
    stopThreads();
    recordings.forEach(recording -> recording.observer.close());
    metadata.close();
  }

  private boolean pollMetadata() throws IOException {
    JobRecord.Goal goal = history.readRecord().goal();
    if (goal.state() == JobState.HALTED) {
      throw new VerificationException("the job halted: " + goal.message());
    }
    return true;
  }

  /** What a reader has seen of one sink. */
  private final class Recording {
    final OutputObserver observer;
    final Set<Long> checkedCheckpoints = new HashSet<>();
    volatile VisibleOutput visibleOutput = VisibleOutput.EMPTY;

    Recording(OutputObserver observer) {
      this.observer = observer;
    }

    boolean pollOutput() throws IOException {
      VisibleOutput previous = visibleOutput;
      recordOutput(observer.pollOutput());
      return visibleOutput.equals(previous);
    }

    void recordOutput(VisibleOutput output) throws IOException {
      output.checkCommitsExtend(visibleOutput);
      if (observer.seesWholeCheckpoints()) output.checkRowsExtend(visibleOutput);
      visibleOutput = output;
      for (long checkpoint : output.listCheckpoints()) {
        if (checkedCheckpoints.contains(checkpoint)) continue;
        history.checkSaved(checkpoint);
        checkedCheckpoints.add(checkpoint);
      }
    }
  }

  /** Repeats a poll, at once unless it returns that it is up to date. */
  private void repeatPoll(Condition poll) {
    try {
      while (!isStopped) {
        try {
          if (!poll.isMet()) continue;
        } catch (IOException _) {
          // A server is down, which is one of the faults.
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (RuntimeException exception) {
      failure.compareAndSet(null, exception);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void throwFailure() {
    RuntimeException exception = failure.get();
    if (exception != null) throw exception;
  }

  private void stopThreads() throws InterruptedException {
    isStopped = true;
    for (Thread thread : threads) thread.join();
  }
}
