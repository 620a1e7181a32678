package dev.weir.runtime.exchange;

import java.time.Duration;

/**
 * The delays of the exchange. A frame costs about 0.2 ms of CPU time whatever its size, so they all
 * grow with the number of links on which a worker sends. Barriers never wait.
 */
public record FlushPolicy(int linkCount) {
  private static final Duration COALESCING_DELAY_PER_LINK = Duration.ofNanos(1_500_000);
  private static final Duration BASE_QUEUE_TIME = Duration.ofMillis(75);
  private static final Duration BASE_FLUSH_PERIOD = Duration.ofMillis(250);

  /** A credit request and its credit each take up to two hops. */
  private static final int DELAYS_PER_ROUND_TRIP = 4;

  private static final int DELAYS_PER_FLUSH_PERIOD = 25;

  /** A message to this many local tasks costs about as much as a frame. */
  private static final int TASKS_PER_LINK = 64;

  /** Returns the policy of a worker that runs {@code localTaskCount} tasks of each stage. */
  static FlushPolicy createPolicy(Routes routes, int localTaskCount) {
    return new FlushPolicy(routes.countLinks() + localTaskCount / TASKS_PER_LINK);
  }

  /** Returns whether the messages between a worker's own tasks wait for the coalescing delay. */
  static boolean coalescesLocalMessages(int localTaskCount) {
    return localTaskCount >= TASKS_PER_LINK;
  }

  /** Returns how long credits, their requests and watermarks are collected for one frame. */
  Duration getCoalescingDelay() {
    return COALESCING_DELAY_PER_LINK.multipliedBy(linkCount);
  }

  /** Returns the coalescing delays of a credit request and its credit. */
  Duration getRoundTripDelay() {
    return getCoalescingDelay().multipliedBy(DELAYS_PER_ROUND_TRIP);
  }

  /** Returns the time in which the queue of the slowest receiver should drain. */
  public Duration getTargetQueueTime() {
    return BASE_QUEUE_TIME.plus(getRoundTripDelay());
  }

  /** Returns the time without a barrier after which tasks send their records and watermarks. */
  public Duration getFlushPeriod() {
    return BASE_FLUSH_PERIOD.plus(getCoalescingDelay().multipliedBy(DELAYS_PER_FLUSH_PERIOD));
  }
}
