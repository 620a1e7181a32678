package dev.weir.state.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.ConfigurationException;
import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.state.KeyGroups;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * What a snapshot records about a declared state.
 *
 * @param keySchema the schema of a map's keys; otherwise empty
 * @param valueSchemas every schema in which a stored value may be encoded
 * @param expiredTime the time up to which, inclusive, a time map's entries no longer exist
 */
public record StateDescriptor(
    String name,
    Kind kind,
    String keySchema,
    List<String> valueSchemas,
    long retentionMillis,
    long expiredTime) {
  /** The {@link #expiredTime} before anything has expired. */
  public static final long NOT_EXPIRED = Long.MIN_VALUE;

  /** The state primitive. Its name is stored. */
  public enum Kind {
    VALUE,
    MAP,
    TIME_MAP
  }

  /**
   * Returns the identifier in rows and runs. It derives from the name, so that all tasks agree on
   * it. Its two low bits are 10, which leaves the fixed trees and the next number free.
   */
  public int getId() {
    return computeId(name);
  }

  /** Returns the {@link #getId} of the state {@code name}. */
  public static int computeId(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    return ((int) KeyGroups.hashKey(bytes, 0, bytes.length) << 2) | 2;
  }

  /** Throws {@link ConfigurationException} if the time map {@code name} cannot have it. */
  public static void checkRetention(String name, Duration retention) {
    if (retention.isNegative()) {
      throw new ConfigurationException(
          "The state '%s' has the negative retention %s".formatted(name, retention));
    }
  }

  /** Returns {@code retention} in milliseconds, or {@link Long#MAX_VALUE} if it is longer. */
  public static long convertRetention(Duration retention) {
    return TimeUnit.MILLISECONDS.convert(retention);
  }

  /**
   * Returns {@code watermark - retentionMillis}, or {@link #NOT_EXPIRED} if that overflows or the
   * retention is {@link Long#MAX_VALUE}.
   */
  public static long computeExpiredTime(long watermark, long retentionMillis) {
    if (retentionMillis == Long.MAX_VALUE) return NOT_EXPIRED;
    return watermark < Long.MIN_VALUE + retentionMillis ? NOT_EXPIRED : watermark - retentionMillis;
  }

  public static boolean isExpired(long time, long expiredTime) {
    return time <= expiredTime && expiredTime != NOT_EXPIRED;
  }

  /** Returns this declaration, extended to the data that {@code saved} describes. */
  public StateDescriptor mergeWith(StateDescriptor saved) {
    List<String> schemas =
        Stream.concat(saved.valueSchemas.stream(), valueSchemas.stream()).distinct().toList();
    return new StateDescriptor(
        name, kind, keySchema, schemas, retentionMillis, Math.max(expiredTime, saved.expiredTime));
  }

  public StateDescriptor applyWatermark(long watermark) {
    if (kind != Kind.TIME_MAP) return this;
    long time = Math.max(expiredTime, computeExpiredTime(watermark, retentionMillis));
    return new StateDescriptor(name, kind, keySchema, valueSchemas, retentionMillis, time);
  }

  void writeDescriptor(BinaryOutput output) {
    output.writeString(name);
    output.writeString(kind.name());
    output.writeString(keySchema);
    writeStrings(valueSchemas, output);
    output.writeLong(retentionMillis);
    output.writeLong(expiredTime);
  }

  static StateDescriptor readDescriptor(BinaryInput input) {
    return new StateDescriptor(
        input.readString(),
        Kind.valueOf(input.readString()),
        input.readString(),
        readStrings(input),
        input.readLong(),
        input.readLong());
  }

  static void writeStrings(List<String> strings, BinaryOutput output) {
    output.writeVarLong(strings.size());
    strings.forEach(output::writeString);
  }

  static List<String> readStrings(BinaryInput input) {
    List<String> strings = new ArrayList<>();
    for (long i = input.readVarLong(); i > 0; i--) strings.add(input.readString());
    return List.copyOf(strings);
  }
}
