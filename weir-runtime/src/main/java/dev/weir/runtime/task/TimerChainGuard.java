package dev.weir.runtime.task;

import dev.weir.api.JobHaltedException;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Halts a job whose timers keep registering successors after the end of its input, where every
 * timer is due. It follows one chain of one key at a time, and another when that chain ends.
 */
final class TimerChainGuard {
  private static final int MAX_CHAIN_LENGTH = 1_000_000;

  private final String functionName;
  private final Supplier<byte[]> selectedKey;

  /** Timers up to this time may still follow the input, so they do not lengthen a chain. */
  private long latestInputTime = Long.MIN_VALUE;

  private byte[] chainKey = {};
  private long nextTimestamp;
  private int chainLength;
  private boolean hasPendingTimer;
  private boolean isInChainTimer;
  private int callbackRoundCount;

  /** Creates a guard that reads the current encoded key from {@code selectedKey}. */
  TimerChainGuard(String functionName, Supplier<byte[]> selectedKey) {
    this.functionName = functionName;
    this.selectedKey = selectedKey;
  }

  /** Records the watermark of a record, or a timestamp that a record registered. */
  void recordInputTime(long time) {
    latestInputTime = Math.max(latestInputTime, time);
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

  /** Precedes each timer that fires after the end of the input. */
  void beginTimer(long timestamp) {
    if (!hasPendingTimer || timestamp > nextTimestamp) {
      chainLength = 0;
      isInChainTimer = true;
    } else {
      isInChainTimer = timestamp == nextTimestamp && Arrays.equals(selectedKey.get(), chainKey);
    }
    if (isInChainTimer) hasPendingTimer = false;
  }

  /** Records that the current timer registered {@code timestamp}. */
  void recordSuccessor(long timestamp) {
    if (!isInChainTimer) return;
    isInChainTimer = false;
    hasPendingTimer = true;
    chainKey = selectedKey.get();
    nextTimestamp = timestamp;
    if (timestamp <= latestInputTime || ++chainLength <= MAX_CHAIN_LENGTH) return;
    throw new JobHaltedException(
        ("The input has ended, but a timer of the function %s has registered %d successors in a row,"
                + " the last for timestamp=%d. All timers fire at the end of the input, so the job"
                + " cannot finish. Change processTimer to register no further timer when its key has"
                + " nothing left to report.")
            .formatted(functionName, MAX_CHAIN_LENGTH, timestamp));
  }
}
