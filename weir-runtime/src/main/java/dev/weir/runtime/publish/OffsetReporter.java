package dev.weir.runtime.publish;

import dev.weir.api.graph.SourceNode;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.FencedException;
import dev.weir.api.source.OffsetListener;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.platform.Scheduler;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the sources' {@link OffsetListener}s the offsets of the latest published checkpoint, at
 * intervals and in the background. Each sink has one, which reports only what all others have too,
 * so the listeners follow the slowest sink. Thread-safe.
 */
final class OffsetReporter {
  private static final Logger LOG = LoggerFactory.getLogger(OffsetReporter.class);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);
  private static final Duration FINAL_RETRY_DELAY = Duration.ofMillis(100);
  private static final int FINAL_RETRY_COUNT = 30;

  /** Throws {@link FencedException} if a later attempt has replaced this one. */
  @FunctionalInterface
  interface EpochCheck {
    void checkEpoch() throws IOException;
  }

  /** Tells whether all other sinks of the job have the output up to a checkpoint. */
  @FunctionalInterface
  interface SinkCheck {
    boolean isPublishedElsewhere(long checkpoint) throws IOException;
  }

  private record Target(int sourceIndex, String sourceName, OffsetListener listener) {
    String formatName(int partition) {
      return PartitionState.formatName(sourceIndex, sourceName, partition);
    }
  }

  private final List<Target> targets = new ArrayList<>();
  private final long firstCheckpoint;
  private final EventLoop loop;
  private final EpochCheck epochCheck;
  private final SinkCheck sinkCheck;
  private final Scheduler scheduler;

  /** Sinks that finish together would each leave the last report to another, so the first waits. */
  private final boolean isFirstSink;

  private final AtomicReference<@Nullable CommitRecord> unreported = new AtomicReference<>();
  private volatile @Nullable String failure;

  OffsetReporter(
      List<SourceNode<?>> sources,
      long firstCheckpoint,
      Scheduler scheduler,
      EpochCheck epochCheck,
      SinkCheck sinkCheck,
      boolean isFirstSink) {
    this.scheduler = scheduler;
    this.sinkCheck = sinkCheck;
    this.isFirstSink = isFirstSink;
    this.firstCheckpoint = firstCheckpoint;
    this.epochCheck = epochCheck;
    for (int index = 0; index < sources.size(); index++) {
      SourceNode<?> node = sources.get(index);
      Optional<OffsetListener> listener = node.source().findOffsetListener();
      if (listener.isPresent()) targets.add(new Target(index, node.name(), listener.get()));
    }
    loop = new EventLoop(scheduler, scheduler.getBlockingExecutor());
    if (!targets.isEmpty()) scheduleReport();
  }

  /**
   * Takes a commit record that the sink has. If the input has ended, the process may exit next, so
   * this blocks for the report, unless the previous one has failed.
   */
  void recordPublication(CommitRecord commit, boolean isInputFinished)
      throws InterruptedIOException {
    if (targets.isEmpty()) return;
    unreported.set(commit);
    if (!isInputFinished || failure != null) return;
    for (int count = 0; !reportOffsets() && isFirstSink && count < FINAL_RETRY_COUNT; count++)
      scheduler.sleepFor(FINAL_RETRY_DELAY);
  }

  Optional<String> findFailure() {
    return Optional.ofNullable(failure);
  }

  void close() {
    if (targets.isEmpty()) return;
    loop.execute(
        () -> {
          loop.close();
          reportOffsets();
        });
  }

  private void scheduleReport() {
    loop.scheduleEvent(
        REPORT_INTERVAL,
        () -> {
          reportOffsets();
          scheduleReport();
        });
  }

  /** Returns false if another sink is behind. */
  private synchronized boolean reportOffsets() {
    CommitRecord commit = unreported.get();
    if (commit == null) return true;
    String newFailure = null;
    for (Target target : targets) {
      Map<Integer, Long> offsets = selectOffsets(commit, target);
      if (mayBeRelocated(commit, target, offsets)) continue;
      try {
        if (!sinkCheck.isPublishedElsewhere(commit.checkpoint())) return false;
        epochCheck
            .checkEpoch(); // A listener cannot refuse the older offsets of a replaced attempt.
        target.listener().acceptPublishedOffsets(offsets);
      } catch (FencedException _) {
        break;
      } catch (IOException | RuntimeException exception) {
        newFailure =
            "Lag monitors of the source %s are out of date. %s"
                .formatted(target.sourceName(), exception.getMessage());
      }
    }
    if (newFailure == null) unreported.compareAndSet(commit, null);
    else if (failure == null) LOG.warn("{}", newFailure);
    failure = newFailure;
    return true;
  }

  /** An earlier attempt's offsets of an unread source may belong to another location. */
  private boolean mayBeRelocated(CommitRecord commit, Target target, Map<Integer, Long> offsets) {
    if (commit.checkpoint() >= firstCheckpoint || target.sourceIndex() == 0) return false;
    return offsets.entrySet().stream()
        .allMatch(
            entry ->
                entry
                    .getValue()
                    .equals(
                        commit.startOffsets().getOrDefault(target.formatName(entry.getKey()), 0L)));
  }

  private static Map<Integer, Long> selectOffsets(CommitRecord commit, Target target) {
    Map<Integer, Long> offsets = new TreeMap<>();
    while (true) {
      Long offset = commit.offsets().get(target.formatName(offsets.size()));
      if (offset == null) return offsets;
      offsets.put(offsets.size(), offset);
    }
  }
}
