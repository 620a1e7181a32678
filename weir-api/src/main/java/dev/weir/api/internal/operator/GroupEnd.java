package dev.weir.api.internal.operator;

import dev.weir.api.JobHaltedException;
import dev.weir.api.KeyedContext;
import dev.weir.api.codec.Codec;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * When a group's key expires. Expired state cannot return, so a later end would restart a key's
 * totals from zero. The duration is therefore saved with the state, and cannot change.
 *
 * @param startSelector null if keys never expire
 */
public record GroupEnd<K>(@Nullable ToLongFunction<? super K> startSelector, long durationMillis) {
  /** Part of the value schema of a state whose keys expire. */
  public static final String BOUNDED_SCHEMA_PREFIX = "group[duration=";

  public boolean isBounded() {
    return startSelector != null;
  }

  public boolean isLate(K key, long recordWatermark) {
    return computeEnd(key) <= recordWatermark;
  }

  private long computeEnd(K key) {
    long start = Objects.requireNonNull(startSelector).applyAsLong(key);
    EventTimes.checkTime(start);
    return start + durationMillis;
  }

  /** Returns the part of a state's schema that refuses an upgrade to another end. */
  String getSchema() {
    return isBounded() ? BOUNDED_SCHEMA_PREFIX + durationMillis + "ms]" : "group[unbounded]";
  }

  <T> Codec<T> wrapCodec(Codec<T> valueCodec) {
    return new WrapperCodec<T, T>(
        getSchema() + ":",
        valueCodec,
        (value, codec, output) -> codec.writeValue(value, output),
        Codec::readValue);
  }

  void registerTimer(K key, KeyedContext<?, ?> context) {
    if (isBounded()) context.registerTimer(computeEnd(key));
  }

  /** Halts if an upgrade has changed {@link #startSelector}, so that {@code key} ends later. */
  void checkTimer(K key, long timestamp) {
    long end = computeEnd(key);
    if (end <= timestamp) return;
    throw new JobHaltedException(
        ("The key %s was saved with end=%d, but groupUntil now gives it end=%d. Keys that have"
                + " expired would start again from zero. Upgrade to a job with the previous start"
                + " selector, or give the operator a new name.")
            .formatted(key, timestamp, end));
  }
}
