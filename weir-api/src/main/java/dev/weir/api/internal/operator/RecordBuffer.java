package dev.weir.api.internal.operator;

import dev.weir.api.RecordContext;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.state.OrderedState;
import dev.weir.api.state.StateRegistry;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The records of one key, sorted by time. Each operation takes logarithmic time, plus that of the
 * records that it visits or removes, also if many records have one time. Ranges are inclusive.
 */
final class RecordBuffer<T> {
  /** Receives a record and its time. */
  interface Visitor<T> {
    void visitEntry(long time, TaggedValue<T> entry);
  }

  private static final long MAX_INDEX = -1;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int USUAL_RECORD_BYTES = 64;

  private final Codec<T> codec;
  private final OrderedState<EntryKey, TaggedValue<T>> entries;

  /** An upgrade that changes {@code parameters} is refused. */
  RecordBuffer(StateRegistry registry, String name, String parameters, Codec<T> codec) {
    this.codec = codec;
    entries =
        registry.createOrderedState(
            name, EntryKey.ENCODING, TaggedValue.createCodec(parameters, codec));
  }

  /** Adds a record after those of its time that have arrived earlier. */
  void addUnordered(long time, TaggedValue<T> entry) {
    addEntry(EntryKey.createFirst(time), entry);
  }

  /**
   * Adds the current record, whose tag is its source rank, so that the order of equal times does
   * not depend on their arrival. Only a source task emits the records of one offset in a fixed
   * order, so a hash decides for all others.
   */
  void addOrdered(long time, TaggedValue<T> record, RecordContext<?> context) {
    boolean hasFixedOrder = record.tag() != OperatorRuntime.NO_SOURCE && context.getOffset() >= 0;
    addEntry(
        new EntryKey(
            time,
            record.tag() + 1,
            context.getPartition() + 1L,
            context.getOffset() + 1,
            hasFixedOrder ? 0 : hashRecord(record.value()),
            0),
        record);
  }

  private void addEntry(EntryKey key, TaggedValue<T> entry) {
    var previous = entries.getFloorEntry(key.withIndex(MAX_INDEX));
    if (previous == null || !previous.key().withIndex(0).equals(key)) entries.putValue(key, entry);
    else entries.putValue(key.withIndex(previous.key().index() + 1), entry);
  }

  /** The hash is a stored format. */
  private long hashRecord(T record) {
    ByteArrayOutput output = new ByteArrayOutput(USUAL_RECORD_BYTES);
    codec.writeValue(record, output);
    byte[] bytes = output.getArray();
    long hash = output.getLength();
    for (int index = 0; index < output.getLength(); index++) {
      hash = (hash + bytes[index]) * HASH_MULTIPLIER;
      hash ^= hash >>> Integer.SIZE;
    }
    return hash;
  }

  void forEachEntry(long firstTime, long lastTime, Visitor<T> visitor) {
    entries.scanRange(
        EntryKey.createFirst(firstTime),
        EntryKey.createAfter(lastTime),
        (key, entry) -> {
          visitor.visitEntry(key.time(), entry);
          return true;
        });
  }

  boolean hasEntry(long firstTime, long lastTime) {
    var entry = entries.getCeilingEntry(EntryKey.createFirst(firstTime));
    return entry != null && entry.key().time() <= lastTime;
  }

  /** Returns the first record, if its time is at most {@code lastTime}. */
  @Nullable T findFirstThrough(long lastTime) {
    var entry = entries.getFirstEntry();
    return entry != null && entry.key().time() <= lastTime ? entry.value().value() : null;
  }

  /** Returns the last record with a time of at most {@code lastTime}, and removes all before it. */
  @Nullable T retainLastThrough(long lastTime) {
    var entry = entries.getFloorEntry(new EntryKey(lastTime, -1, -1, -1, -1, MAX_INDEX));
    if (entry == null) return null;
    entries.removeRange(null, entry.key());
    return entry.value().value();
  }

  /** Removes the last of at least two records, and returns the time of the new last one. */
  long removeLastEntry() {
    entries.removeValue(Objects.requireNonNull(entries.getLastEntry()).key());
    return Objects.requireNonNull(entries.getLastEntry()).key().time();
  }

  void removeThrough(long lastTime) {
    entries.removeRange(null, EntryKey.createAfter(lastTime));
  }
}
