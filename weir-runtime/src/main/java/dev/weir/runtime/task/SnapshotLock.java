package dev.weir.runtime.task;

import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.state.PendingSnapshot;
import dev.weir.state.SnapshotPart;
import dev.weir.state.StateHandle;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Keeps a spilling task and the worker from uploading the task's snapshot at the same time. That is
 * rare, and the waiting side polls, because a simulated process can only wait in its scheduler.
 */
final class SnapshotLock {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private final Scheduler scheduler;
  private final AtomicBoolean isLocked = new AtomicBoolean();

  SnapshotLock(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns a view of {@code snapshot} whose uploads hold this lock. */
  PendingSnapshot guardSnapshot(PendingSnapshot snapshot) {
    return new PendingSnapshot() {
      @Override
      public StateHandle uploadSnapshot() throws IOException {
        return callLocked(snapshot::uploadSnapshot);
      }

      @Override
      public SnapshotPart uploadLargeTables() throws IOException {
        SnapshotPart part = callLocked(snapshot::uploadLargeTables);
        return new SnapshotPart(
            part.bytes(),
            (name, offset) -> callLocked(() -> part.completion().completeSnapshot(name, offset)));
      }

      @Override
      public Set<String> listReferencedObjects() {
        return snapshot.listReferencedObjects();
      }
    };
  }

  private <T> T callLocked(Retrier.IoCall<T> call) throws IOException {
    while (!isLocked.compareAndSet(false, true)) scheduler.sleepFor(POLL_INTERVAL);
    try {
      return call.call();
    } finally {
      isLocked.set(false);
    }
  }
}
