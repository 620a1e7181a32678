package dev.weir.api.internal.operator;

import dev.weir.api.KeyedContext;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.internal.Pane;
import dev.weir.api.state.OrderedState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The records of one key, sorted by time. Each operation takes logarithmic time, plus that of the
 * records that it adds, visits or removes, also if many records have one time. Ranges are
 * inclusive.
 */
final class RecordBuffer<T> {
  /** Receives a record and its time. */
  interface Visitor<T> {
    void visitRecord(long time, StoredRecord<T> record);
  }

  private final Codec<T> codec;
  private final OrderedState<BufferKey, StoredRecord<T>> entries;

  /** Above the {@link BufferKey#index} of all entries, and absent while there are none. */
  private final ValueState<Long> nextIndexState;

  /** An upgrade that changes {@code parameters} is refused. */
  RecordBuffer(StateRegistry registry, String name, String parameters, Codec<T> codec) {
    this.codec = codec;
    entries =
        registry.declareOrderedState(
            name, BufferKey.ENCODING, StoredRecord.createCodec(parameters, codec));
    nextIndexState = registry.declareValueState(name + "-next-index", Codecs.LONG);
  }

  /** Returns the records of a batch in the order that they would have in this buffer. */
  List<StoredRecord.Encoded<T>> listRecords(Pane<?, RecordBatch> pane) {
    return pane.getAccumulator().listRecords(codec);
  }

  void addRecords(List<StoredRecord.Encoded<T>> records) {
    if (records.isEmpty()) return;
    long index = nextIndexState.getValueOrDefault(0L);
    List<OrderedState.Entry<BufferKey, StoredRecord<T>>> added = new ArrayList<>(records.size());
    for (StoredRecord.Encoded<T> record : records)
      added.add(new OrderedState.Entry<>(record.key.withIndex(index++), record));
    nextIndexState.setValue(index);
    entries.putEntries(added);
  }

  /** Registers the timestamp of each record, once for consecutive equal ones. */
  static void registerTimers(
      List<? extends StoredRecord.Encoded<?>> records,
      LongUnaryOperator timestampOfTime,
      KeyedContext<?, ?> context) {
    long previous = Long.MIN_VALUE;
    for (StoredRecord.Encoded<?> record : records) {
      long timestamp = timestampOfTime.applyAsLong(record.getTime());
      if (timestamp != previous) context.registerTimer(timestamp);
      previous = timestamp;
    }
  }

  void forEachRecord(long firstTime, long lastTime, Visitor<T> visitor) {
    entries.scanRange(
        BufferKey.createFirst(firstTime),
        BufferKey.createAfter(lastTime),
        (key, record) -> {
          visitor.visitRecord(key.time(), record);
          return true;
        });
  }

  boolean hasRecord(long firstTime, long lastTime) {
    var entry = entries.getCeilingEntry(BufferKey.createFirst(firstTime));
    return entry != null && entry.key().time() <= lastTime;
  }

  /** Returns the first record, if its time is at most {@code lastTime}. */
  @Nullable T findFirstThrough(long lastTime) {
    var entry = entries.getFirstEntry();
    return entry != null && entry.key().time() <= lastTime ? entry.value().decodeRecord() : null;
  }

  /** Returns the last record with a time of at most {@code lastTime}, and removes all before it. */
  @Nullable T retainLastThrough(long lastTime) {
    var entry = entries.getFloorEntry(BufferKey.createLast(lastTime));
    if (entry == null) return null;
    entries.removeRange(null, entry.key());
    return entry.value().decodeRecord();
  }

  /** Removes the last {@code count} records, not all, and returns the time of the new last one. */
  long removeLastRecords(int count) {
    List<BufferKey> keys = new ArrayList<>(count + 1);
    entries.scanRangeDescending(null, null, (key, _) -> keys.add(key) && keys.size() <= count);
    entries.removeRange(keys.get(count - 1), null);
    return keys.get(count).time();
  }

  void removeThrough(long lastTime) {
    if (nextIndexState.getValue() == null) return;
    entries.removeRange(null, BufferKey.createAfter(lastTime));
    if (entries.isEmpty()) nextIndexState.clearValue();
  }
}
