package dev.weir.api.source;

import dev.weir.api.ConfigurationException;
import java.time.Duration;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Derives a partition's clock from its records. The partition's watermark is {@code clock -
 * allowedDelay}, but an upgrade never moves it back.
 *
 * <p>The first clock value starts the clock. With {@link #withClockLimits}, the third does: the
 * clock starts at the median of the first three, and the third is then applied to it. A value at
 * most {@code clockConfirmation} after the clock advances it. A later value is <em>ahead</em>, and
 * joins the <em>run</em>: the values that were ahead since the clock last advanced. Once the run
 * spans {@code clockConfirmation}, it is <em>confirmed</em>, and the clock becomes {@code earliest
 * + clockConfirmation}. With a confirmation of zero, the clock is the highest value so far.
 *
 * @param clock returns a record's clock value in epoch milliseconds, or {@link #NO_CLOCK}
 * @param maxClockJump the job halts before a record that confirms a run which starts further after
 *     the clock, unless the run starts at the present time of the wall clock
 * @param maxClockRegression the job halts before a record that is further behind the clock
 * @param futureLimit see {@link #withFutureLimit}, or null
 * @param retention see {@link #withRetention}, or null
 * @param maxDrift a partition is paused while its watermark is this far ahead of one with a backlog
 * @param idleTimeout see {@link #withIdleTimeout}, or null
 */
public record EventTime<T>(
    ToLongFunction<? super T> clock,
    Duration allowedDelay,
    Duration clockConfirmation,
    Duration maxClockJump,
    Duration maxClockRegression,
    @Nullable FutureLimit<T> futureLimit,
    @Nullable Duration retention,
    Duration maxDrift,
    @Nullable Duration idleTimeout) {
  /** The clock value of a record that does not move the clock. */
  public static final long NO_CLOCK = Long.MIN_VALUE;

  private static final Duration UNLIMITED = Duration.ofMillis(Long.MAX_VALUE);

  /** The arguments of {@link #withFutureLimit}. */
  public record FutureLimit<T>(ToLongFunction<? super T> timestamp, Duration maxLead) {}

  public EventTime {
    checkNotNegative("allowedDelay", allowedDelay);
    checkNotNegative("clockConfirmation", clockConfirmation);
    if (retention != null) checkNotNegative("retention", retention);
    if (idleTimeout != null && !idleTimeout.isPositive()) {
      throw new ConfigurationException(
          "Invalid idleTimeout=%s: expected a positive duration".formatted(idleTimeout));
    }
  }

  /**
   * Returns an event time with no confirmation, no limit on clock jumps, no retention and a drift
   * of at most 10 minutes.
   */
  public static <T> EventTime<T> fromClock(ToLongFunction<? super T> clock, Duration allowedDelay) {
    return new EventTime<>(
        clock,
        allowedDelay,
        Duration.ZERO,
        UNLIMITED,
        UNLIMITED,
        null,
        null,
        Duration.ofMinutes(10),
        null);
  }

  /**
   * Returns an event time whose clock only the input moves, such as a Kafka input that follows
   * another job's watermark.
   */
  public static <T> EventTime<T> fromInputClock(Duration allowedDelay) {
    return fromClock(_ -> NO_CLOCK, allowedDelay);
  }

  /** Keeps a stray clock value from moving the clock by more than {@code newConfirmation}. */
  public EventTime<T> withClockConfirmation(Duration newConfirmation) {
    return new EventTime<>(
        clock,
        allowedDelay,
        newConfirmation,
        maxClockJump,
        maxClockRegression,
        futureLimit,
        retention,
        maxDrift,
        idleTimeout);
  }

  /**
   * Halts the job before a large jump or regression of a partition's clock. A partition then has no
   * watermark until its third clock value, so that one stray value among the first moves nothing.
   */
  public EventTime<T> withClockLimits(Duration newMaxClockJump, Duration newMaxClockRegression) {
    return new EventTime<>(
        clock,
        allowedDelay,
        clockConfirmation,
        newMaxClockJump,
        newMaxClockRegression,
        futureLimit,
        retention,
        maxDrift,
        idleTimeout);
  }

  /**
   * Halts the job before a record whose clock value and {@code timestamp} are both more than {@code
   * maxClockJump} after the clock and the run, and both more than {@code maxLead} after the wall
   * clock. Such a record does not move the clock, but it would give rows for a future time.
   */
  public EventTime<T> withFutureLimit(ToLongFunction<? super T> timestamp, Duration maxLead) {
    return new EventTime<>(
        clock,
        allowedDelay,
        clockConfirmation,
        maxClockJump,
        maxClockRegression,
        new FutureLimit<>(timestamp, maxLead),
        retention,
        maxDrift,
        idleTimeout);
  }

  /**
   * Gives each partition an expiry limit: {@code watermark - newRetention}, but an upgrade never
   * moves it back. The job must keep each record whose time is at or before {@link
   * dev.weir.api.RecordContext#getExpiryLimit} from its time maps. In return, an upgrade may raise
   * their retention, to {@code newRetention} or more.
   */
  public EventTime<T> withRetention(Duration newRetention) {
    return new EventTime<>(
        clock,
        allowedDelay,
        clockConfirmation,
        maxClockJump,
        maxClockRegression,
        futureLimit,
        newRetention,
        maxDrift,
        idleTimeout);
  }

  public EventTime<T> withMaxDrift(Duration newMaxDrift) {
    return new EventTime<>(
        clock,
        allowedDelay,
        clockConfirmation,
        maxClockJump,
        maxClockRegression,
        futureLimit,
        retention,
        newMaxDrift,
        idleTimeout);
  }

  /**
   * Keeps a silent partition from holding the watermark back. A partition is <em>idle</em> if its
   * input confirms that it is read to its end, and it has had no record for {@code newIdleTimeout}.
   * At each checkpoint, its clock is then raised to the lowest saved clock of the source's
   * partitions that are not idle, or, if it has none, to that of the job's other streams. Commit
   * records list these advances, and the results follow from the input and from them.
   *
   * @param newIdleTimeout null if no partition is ever idle
   */
  public EventTime<T> withIdleTimeout(@Nullable Duration newIdleTimeout) {
    return new EventTime<>(
        clock,
        allowedDelay,
        clockConfirmation,
        maxClockJump,
        maxClockRegression,
        futureLimit,
        retention,
        maxDrift,
        newIdleTimeout);
  }

  /** Returns whether {@link #withClockLimits} has set a limit. */
  public boolean hasClockLimits() {
    return !maxClockJump.equals(UNLIMITED) || !maxClockRegression.equals(UNLIMITED);
  }

  private static void checkNotNegative(String name, Duration duration) {
    if (duration.isNegative()) {
      throw new ConfigurationException(
          "Invalid %s=%s: expected a duration of zero or more".formatted(name, duration));
    }
  }
}
