package dev.weir.runtime.task;

import dev.weir.api.JobHaltedException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Halts a job whose timers keep registering successors after the end of its input, where every
 * timer is due. Before the end, only a chain that does not advance can be endless, so only
 * successors that are not later than their timer count, and only within one watermark.
 *
 * <p>It follows the keys of the 1st, 2nd, 4th, 8th and so on of the timers that register one. If
 * those timers never end, it therefore comes to follow a key whose own timers never end.
 */
final class TimerChainGuard {
  private static final int MAX_CHAIN_LENGTH = 1_000_000;

  /** A later timer, such as that at {@code Long.MAX_VALUE}, stands for the end of the input. */
  private static final long MAX_INPUT_TIMER = Instant.parse("3000-01-01T00:00:00Z").toEpochMilli();

  /** One key's timers that have registered a successor, since the last that followed the input. */
  private static final class Chain {
    long latestTimestamp = Long.MIN_VALUE;
    int length;
  }

  private final String functionName;
  private final Supplier<byte[]> selectedKey;
  private final Map<ByteBuffer, Chain> chainsByKey = new HashMap<>();

  /** Timers up to this time may still follow the input. It is saved with each checkpoint. */
  private long latestInputTime = Long.MIN_VALUE;

  private long firingTimestamp;
  private boolean isFiringUncounted;
  private boolean hasInputEnded;
  private long firingCount;
  private int callbackRoundCount;

  /** Creates a guard that reads the current encoded key from {@code selectedKey}. */
  TimerChainGuard(String functionName, Supplier<byte[]> selectedKey) {
    this.functionName = functionName;
    this.selectedKey = selectedKey;
  }

  long getLatestInputTime() {
    return latestInputTime;
  }

  /** Records the watermark of a record, or a restored {@link #getLatestInputTime}. */
  void recordInputTime(long time) {
    if (time != Long.MAX_VALUE) latestInputTime = Math.max(latestInputTime, time);
  }

  /** Records a timestamp that a record or a callback has registered. */
  void recordInputTimer(long timestamp) {
    if (timestamp <= MAX_INPUT_TIMER) recordInputTime(timestamp);
  }

  /** Records that checkpoint callbacks have registered timers after the end of the input. */
  void countCallbackRound() {
    if (++callbackRoundCount <= MAX_CHAIN_LENGTH) return;
    throw new JobHaltedException(
        ("The input has ended, but processCheckpoint of the function %s has registered a timer %d"
                + " times in a row, and each has requested another callback. All timers fire at the"
                + " end of the input, so the job cannot finish. Change the function to register no"
                + " further timer when its key has nothing left to report.")
            .formatted(functionName, MAX_CHAIN_LENGTH));
  }

  /** Precedes each timer that {@code watermark} fires. */
  void beginTimer(long timestamp, long watermark) {
    firingTimestamp = timestamp;
    isFiringUncounted = true;
    hasInputEnded = watermark == Long.MAX_VALUE;
  }

  /** Records that no timer is due. After the end of the input, a callback may continue a chain. */
  void endTimers() {
    if (hasInputEnded || firingCount == 0) return;
    chainsByKey.clear();
    firingCount = 0;
  }

  /** Records that the current timer registered {@code timestamp}. */
  void recordSuccessor(long timestamp) {
    if (!isFiringUncounted || (!hasInputEnded && timestamp > firingTimestamp)) return;
    isFiringUncounted = false;
    ByteBuffer key = ByteBuffer.wrap(selectedKey.get());
    if (Long.bitCount(++firingCount) == 1) chainsByKey.putIfAbsent(key, new Chain());
    Chain chain = chainsByKey.get(key);
    if (chain == null) return;
    boolean followsInput =
        firingTimestamp > chain.latestTimestamp
            && (!hasInputEnded || firingTimestamp <= latestInputTime);
    chain.latestTimestamp = Math.max(chain.latestTimestamp, firingTimestamp);
    chain.length = followsInput ? 0 : chain.length + 1;
    if (chain.length <= MAX_CHAIN_LENGTH) return;
    if (!hasInputEnded) {
      throw new JobHaltedException(
          ("A timer of the function %s has registered %d successors in a row without an advance of"
                  + " time, the last for timestamp=%d. Each is due at once, so no checkpoint can"
                  + " complete. Change processTimer to register a later timestamp, and resume the job.")
              .formatted(functionName, MAX_CHAIN_LENGTH, timestamp));
    }
    throw new JobHaltedException(
        ("The input has ended, but a timer of the function %s has registered %d successors in a row,"
                + " the last for timestamp=%d. All timers fire at the end of the input, so the job"
                + " cannot finish. Change processTimer to register no further timer when its key has"
                + " nothing left to report.")
            .formatted(functionName, MAX_CHAIN_LENGTH, timestamp));
  }
}
