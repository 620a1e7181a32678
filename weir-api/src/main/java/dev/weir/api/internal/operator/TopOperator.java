package dev.weir.api.internal.operator;

import dev.weir.api.GroupedStream;
import dev.weir.api.KeyedContext;
import dev.weir.api.codec.Codec;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Keeps the {@code maxCount} records of each key that have the highest scores. */
public final class TopOperator<K, T, R> extends UpsertOperator<K, TaggedValue<T>, R> {
  /** Rejects most records without a read of the buffer. */
  private record Summary(int count, long lowestScore) {}

  private static final Summary EMPTY_SUMMARY = new Summary(0, Long.MAX_VALUE);

  private final int maxCount;
  private final ToLongFunction<? super T> scoreSelector;
  private final GroupedStream.RankFunction<? super K, ? super T, ? extends R> function;
  private final ValueState<Summary> summaryState;

  /** Sorted by the complement of the score, which reverses the order without an overflow. */
  private final RecordBuffer<T> buffer;

  public TopOperator(
      StateRegistry registry,
      @Nullable ToLongFunction<? super K> endSelector,
      Codec<T> codec,
      int maxCount,
      ToLongFunction<? super T> scoreSelector,
      GroupedStream.RankFunction<? super K, ? super T, ? extends R> function) {
    super(endSelector);
    this.maxCount = maxCount;
    this.scoreSelector = scoreSelector;
    this.function = function;
    summaryState = registry.declareValueState("summary", Summary.class);
    buffer = new RecordBuffer<>(registry, "records", "top[count=" + maxCount + "]", codec);
  }

  @Override
  public void processRecord(TaggedValue<T> record, KeyedContext<K, R> context) {
    long score = scoreSelector.applyAsLong(record.value());
    Summary summary = summaryState.getValueOrDefault(EMPTY_SUMMARY);
    boolean isFull = summary.count == maxCount;
    if (isFull && score < summary.lowestScore) return;
    buffer.addOrdered(~score, record, context);
    summaryState.setValue(
        isFull
            ? new Summary(maxCount, ~buffer.removeLastEntry())
            : new Summary(summary.count + 1, Math.min(summary.lowestScore, score)));
    recordChange(summary.count == 0, context);
  }

  @Override
  void emitRows(KeyedContext<K, R> context) {
    K key = context.getKey();
    int[] rank = {0};
    buffer.forEachEntry(
        Long.MIN_VALUE,
        Long.MAX_VALUE,
        (_, record) -> context.emitRecord(function.createResult(key, ++rank[0], record.value())));
  }

  @Override
  void clearState() {
    summaryState.clearValue();
    buffer.removeThrough(Long.MAX_VALUE);
  }
}
