package dev.weir.state;

import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/**
 * The time by which a backend paces its downloads.
 *
 * @param nanos returns monotonic time
 * @param timer runs a short, non-blocking action after a delay
 */
public record StateClock(LongSupplier nanos, BiConsumer<Duration, Runnable> timer) {
  /** With this clock, only the backend's own requests permit downloads. */
  public static final StateClock STOPPED = new StateClock(() -> 0, (_, _) -> {});

  public long getNanos() {
    return nanos.getAsLong();
  }
}
