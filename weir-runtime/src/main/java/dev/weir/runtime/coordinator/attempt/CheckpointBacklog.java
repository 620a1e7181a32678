package dev.weir.runtime.coordinator.attempt;

import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.protocol.Failure;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All unpublished checkpoints of a job. The record has only the latest, and a chain of manifests
 * the others, which are read once a sink needs them. Runs in the attempt's event loop.
 *
 * <p>Invariant: {@link #refs} has each unpublished checkpoint from {@link #unreadRef} on.
 */
final class CheckpointBacklog {
  private final JobContext job;
  private final EventLoop loop;
  private final Retrier retrier;
  private final NavigableMap<Long, CheckpointRef> refs = new TreeMap<>();

  /** The checkpoint whose manifest may list earlier ones, or null. */
  private @Nullable CheckpointRef unreadRef;

  CheckpointBacklog(JobContext job, EventLoop loop, Retrier retrier) {
    this.job = job;
    this.loop = loop;
    this.retrier = retrier;
    unreadRef = job.getRecord().checkpoints().unpublished().stream().findFirst().orElse(null);
    applyRecord();
  }

  /** Must be called after each save. */
  void applyRecord() {
    CheckpointLog log = job.getRecord().checkpoints();
    log.unpublished().forEach(ref -> refs.put(ref.checkpoint(), ref));
    refs.headMap(log.getCompletedNumber(), true).clear();
  }

  /** Runs {@code continuation} once all checkpoints from {@code first} on are known. */
  void loadRefs(long first, Runnable continuation, Consumer<Failure> failureHandler) {
    CheckpointRef unread = unreadRef;
    if (unread == null || unread.checkpoint() <= first) {
      continuation.run();
      return;
    }
    job.manifests()
        .loadManifest(
            unread,
            loop,
            retrier,
            manifest -> {
              manifest.backlog().forEach(ref -> refs.put(ref.checkpoint(), ref));
              if (unread.equals(unreadRef))
                unreadRef = manifest.backlog().stream().findFirst().orElse(null);
              job.manifests().evictUnneeded(job.getRecord().checkpoints());
              loadRefs(first, continuation, failureHandler);
            },
            failureHandler);
  }

  /**
   * Returns the checkpoints from {@code first} to {@code last}, which {@link #loadRefs} has
   * covered.
   */
  List<CheckpointRef> listRefs(long first, long last) {
    return List.copyOf(refs.subMap(first, true, last, true).values());
  }

  @Nullable CheckpointRef findSuccessor(long checkpoint) {
    Map.Entry<Long, CheckpointRef> entry = refs.higherEntry(checkpoint);
    return entry == null ? null : entry.getValue();
  }
}
