package dev.weir.benchmarks.state;

import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.KeyEncoding;
import dev.weir.api.state.MapState;
import dev.weir.api.state.OrderedState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import dev.weir.state.KeyGroups;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives each key {@code entryCount} entries, and then replaces one for each record. A record fails
 * if it reads another value than the expected one.
 */
final class OrderedWorkload implements Workload {
  enum AccessPattern {
    /** Reads and removes the first entry, and appends one. */
    QUEUE,
    /** Reads and writes a random entry. */
    UPDATE,
    /** Reads 100 entries from a random one. */
    SCAN,
    /** {@link #UPDATE} on a map state. */
    MAP,
    /** Reads and writes a value state. */
    VALUE
  }

  private static final int SCAN_LENGTH = 100;

  private final AccessPattern pattern;
  private final long keyCount;
  private final long entryCount;
  private final OrderedState<Long, Long> ordered;
  private final MapState<Long, Long> map;
  private final ValueState<Long> value;
  private long checksum;

  OrderedWorkload(StateRegistry registry, AccessPattern pattern, long keyCount, long entryCount) {
    this.pattern = pattern;
    this.keyCount = keyCount;
    this.entryCount = entryCount;
    ordered = registry.declareOrderedState("ordered", KeyEncoding.LONG, Codecs.LONG);
    map = registry.declareMapState("map", Codecs.LONG, Codecs.LONG);
    value = registry.declareValueState("value", Codecs.LONG);
  }

  @Override
  public void writeKey(long recordIndex, BinaryOutput output) {
    output.writeLong(recordIndex % keyCount);
  }

  @Override
  public void processRecord(long recordIndex) {
    long step = recordIndex / keyCount;
    long entryKey =
        step < entryCount || pattern == AccessPattern.QUEUE
            ? step
            : Math.floorMod(KeyGroups.hashLongKey(recordIndex), entryCount);
    if (step >= entryCount) readEntries(entryKey);
    switch (pattern) {
      case QUEUE, UPDATE -> ordered.putValue(entryKey, ~entryKey);
      case SCAN -> {
        if (step < entryCount) ordered.putValue(entryKey, ~entryKey);
      }
      case MAP -> map.putValue(entryKey, ~entryKey);
      case VALUE -> value.setValue(~0L);
    }
  }

  private void readEntries(long entryKey) {
    switch (pattern) {
      case QUEUE -> {
        OrderedState.Entry<Long, Long> first = Objects.requireNonNull(ordered.getFirstEntry());
        checkValue(entryKey - entryCount, first.value());
        ordered.removeValue(first.key());
      }
      case UPDATE -> checkValue(entryKey, ordered.getValue(entryKey));
      case SCAN -> ordered.scanRange(entryKey, entryKey + SCAN_LENGTH, this::checkValue);
      case MAP -> checkValue(entryKey, map.getValue(entryKey));
      case VALUE -> checkValue(0, value.getValue());
    }
  }

  private boolean checkValue(long entryKey, @Nullable Long actual) {
    if (actual == null || actual != ~entryKey)
      throw new IllegalStateException("entryKey=%d has value=%s".formatted(entryKey, actual));
    checksum += actual;
    return true;
  }

  @Override
  public void fireTimers(long recordCount) {}

  @Override
  public void prepareCheckpoint() {}

  @Override
  public long getChecksum() {
    return checksum;
  }
}
