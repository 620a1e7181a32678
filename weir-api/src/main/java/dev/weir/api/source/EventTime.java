package dev.weir.api.source;

import java.time.Duration;
import java.util.function.ToLongFunction;

/**
 * Derives a partition's watermark from its records. The partition's clock is the highest clock
 * value so far, and its watermark is {@code clock - allowedDelay}.
 *
 * @param clock returns a record's clock value in epoch milliseconds, or {@link #NO_CLOCK}
 * @param maxClockJump the job halts before a record that would advance a started clock by more
 * @param maxClockRegression the job halts before a record that is further behind the clock
 * @param maxDrift a partition is paused while its watermark is this far ahead of one with a backlog
 */
public record EventTime<T>(
    ToLongFunction<? super T> clock,
    Duration allowedDelay,
    Duration maxClockJump,
    Duration maxClockRegression,
    Duration maxDrift) {
  /** The clock value of a record that does not move the clock. */
  public static final long NO_CLOCK = Long.MIN_VALUE;

  private static final Duration UNLIMITED = Duration.ofMillis(Long.MAX_VALUE);

  /** Returns an event time with no limit on clock jumps and a drift of at most 10 minutes. */
  public static <T> EventTime<T> fromClock(ToLongFunction<? super T> clock, Duration allowedDelay) {
    return new EventTime<>(clock, allowedDelay, UNLIMITED, UNLIMITED, Duration.ofMinutes(10));
  }

  public EventTime<T> withClockLimits(Duration newMaxClockJump, Duration newMaxClockRegression) {
    return new EventTime<>(clock, allowedDelay, newMaxClockJump, newMaxClockRegression, maxDrift);
  }

  public EventTime<T> withMaxDrift(Duration newMaxDrift) {
    return new EventTime<>(clock, allowedDelay, maxClockJump, maxClockRegression, newMaxDrift);
  }
}
