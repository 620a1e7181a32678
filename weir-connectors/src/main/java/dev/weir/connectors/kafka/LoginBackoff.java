package dev.weir.connectors.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Limits the connections to brokers that have refused a login, as a service does above its
 * connection rate. Thread-safe. A broker that is down causes no backoff: attempts cost it nothing,
 * and a delayed failure would delay the change to its successor.
 *
 * <p>Invariant: from a refusal to the next successful login, all clients of this object together
 * start one connection to that address in each delay. Each refusal doubles the delay.
 */
final class LoginBackoff {
  /** The values of {@code reconnect.backoff.ms} and {@code reconnect.backoff.max.ms}. */
  record Limits(long initialMillis, long maxMillis) {}

  private record State(long delayMillis, long nextAttemptMillis) {
    /** The jitter spreads the processes that were refused at the same time. */
    static State scheduleAttempt(long delayMillis, long nowMillis) {
      long jitterMillis = ThreadLocalRandom.current().nextLong(delayMillis / 2 + 1);
      return new State(delayMillis, nowMillis + delayMillis - jitterMillis);
    }
  }

  private final Map<String, State> statesByAddress = new HashMap<>();

  /** Returns 0 if the caller may connect now, and otherwise when to ask again, in milliseconds. */
  synchronized long reserveAttempt(String address, long nowMillis) {
    State state = statesByAddress.get(address);
    if (state == null) return 0;
    if (nowMillis < state.nextAttemptMillis()) return state.nextAttemptMillis() - nowMillis;
    statesByAddress.put(address, State.scheduleAttempt(state.delayMillis(), nowMillis));
    return 0;
  }

  synchronized void recordRefusal(String address, Limits limits, long nowMillis) {
    State state = statesByAddress.get(address);
    long delayMillis =
        Math.clamp(
            state == null ? 0 : 2 * state.delayMillis(),
            limits.initialMillis(),
            Math.max(limits.initialMillis(), limits.maxMillis()));
    statesByAddress.put(address, State.scheduleAttempt(delayMillis, nowMillis));
  }

  synchronized void recordLogin(String address) {
    statesByAddress.remove(address);
  }
}
