package dev.weir.api.internal.operator;

import dev.weir.api.GroupedStream;
import dev.weir.api.KeyedContext;
import dev.weir.api.codec.Codec;
import dev.weir.api.internal.Pane;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import java.util.List;

/** Keeps the first {@code maxCount} records of each key. A record's time stands for its score. */
public final class TopOperator<K, T, R> extends UpsertOperator<K, Pane<K, RecordBatch>, R> {
  /** Rejects most records without a read of the buffer. */
  private record Summary(int count, long lastTime) {}

  private static final Summary EMPTY_SUMMARY = new Summary(0, Long.MIN_VALUE);

  private final int maxCount;
  private final GroupedStream.RankFunction<? super K, ? super T, ? extends R> function;
  private final ValueState<Summary> summaryState;
  private final RecordBuffer<T> buffer;

  public TopOperator(
      StateRegistry registry,
      GroupEnd<K> end,
      Codec<T> codec,
      int maxCount,
      GroupedStream.RankFunction<? super K, ? super T, ? extends R> function) {
    super(end);
    this.maxCount = maxCount;
    this.function = function;
    summaryState = registry.declareValueState("summary", Summary.class);
    buffer =
        new RecordBuffer<>(
            registry, "records", end.getSchema() + ":top[count=" + maxCount + "]", codec);
  }

  @Override
  public void processRecord(Pane<K, RecordBatch> pane, KeyedContext<K, R> context) {
    Summary summary = summaryState.getValueOrDefault(EMPTY_SUMMARY);
    List<StoredRecord.Encoded<T>> records = buffer.listRecords(pane);
    int count = Math.min(records.size(), maxCount);
    // A record after all stored ones has those before it, and the earlier ones of its batch.
    while (count > maxCount - summary.count && records.get(count - 1).getTime() > summary.lastTime)
      count--;
    if (count == 0) return;
    buffer.addRecords(records.subList(0, count));
    int excessCount = count - (maxCount - summary.count);
    summaryState.setValue(
        excessCount > 0
            ? new Summary(maxCount, buffer.removeLastRecords(excessCount))
            : new Summary(
                summary.count + count,
                Math.max(summary.lastTime, records.get(count - 1).getTime())));
    recordChange(summary.count == 0, context);
  }

  @Override
  void emitRows(KeyedContext<K, R> context) {
    K key = context.getKey();
    int[] rank = {0};
    buffer.forEachRecord(
        Long.MIN_VALUE,
        Long.MAX_VALUE,
        (_, record) ->
            context.emitRecord(function.createResult(key, ++rank[0], record.decodeRecord())));
  }

  @Override
  void clearState() {
    summaryState.clearValue();
    buffer.removeThrough(Long.MAX_VALUE);
  }
}
