package dev.weir.runtime.coordinator.context;

import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.coordinator.CoordinatorSettings;
import dev.weir.runtime.coordinator.membership.WorkerRegistry;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.runtime.protocol.StaleWriteCounter;
import java.util.concurrent.TimeUnit;

/**
 * What the parts of a leader share during one term.
 *
 * @param loop closed when the term ends
 * @param fenceHandler ends the term, after a write showed that a later one has begun
 */
public record LeaderContext(
    Platform platform,
    CoordinatorSettings settings,
    long term,
    EventLoop loop,
    WorkerRegistry workers,
    StaleWriteCounter staleWrites,
    StoreRequests storeRequests,
    Runnable fenceHandler) {
  public long getNanos() {
    return platform.scheduler().getNanos();
  }

  public long getMillisSince(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(getNanos() - startNanos);
  }

  public void observeStep(ProtocolStep step) {
    platform.observer().observeStep(step);
  }
}
