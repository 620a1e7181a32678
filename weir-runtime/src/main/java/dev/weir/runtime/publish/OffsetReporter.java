package dev.weir.runtime.publish;

import dev.weir.api.graph.SourceNode;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.FencedException;
import dev.weir.api.source.OffsetListener;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.platform.Scheduler;
import java.io.IOException;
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
 * intervals and in the background. Thread-safe.
 */
final class OffsetReporter {
  private static final Logger LOG = LoggerFactory.getLogger(OffsetReporter.class);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);

  /** Throws {@link FencedException} if a later attempt has replaced this one. */
  @FunctionalInterface
  interface EpochCheck {
    void checkEpoch() throws IOException;
  }

  private record Target(int sourceIndex, String sourceName, OffsetListener listener) {}

  private final List<Target> targets = new ArrayList<>();
  private final EventLoop loop;
  private final EpochCheck epochCheck;
  private final AtomicReference<@Nullable CommitRecord> unreported = new AtomicReference<>();
  private volatile @Nullable String failure;

  OffsetReporter(List<SourceNode<?>> sources, Scheduler scheduler, EpochCheck epochCheck) {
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
  void recordPublication(CommitRecord commit) {
    if (targets.isEmpty()) return;
    unreported.set(commit);
    boolean hasEnded = !commit.offsets().containsKey(Integer.toString(commit.finished().size()));
    if (hasEnded && failure == null) reportOffsets();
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

  private synchronized void reportOffsets() {
    CommitRecord commit = unreported.get();
    if (commit == null) return;
    String newFailure = null;
    for (Target target : targets) {
      try {
        epochCheck
            .checkEpoch(); // A listener cannot refuse the older offsets of a replaced attempt.
        target.listener().acceptPublishedOffsets(selectOffsets(commit, target));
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
  }

  private static Map<Integer, Long> selectOffsets(CommitRecord commit, Target target) {
    Map<Integer, Long> offsets = new TreeMap<>();
    while (true) {
      String name =
          PartitionState.formatName(target.sourceIndex(), target.sourceName(), offsets.size());
      Long offset = commit.offsets().get(name);
      if (offset == null) return offsets;
      offsets.put(offsets.size(), offset);
    }
  }
}
