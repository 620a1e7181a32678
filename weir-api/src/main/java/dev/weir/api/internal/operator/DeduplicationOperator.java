package dev.weir.api.internal.operator;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.internal.OperatorSettings;
import dev.weir.api.internal.Pane;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import java.util.List;

/**
 * Emits a key's first record in event time, and drops those less than {@code retentionMillis} after
 * it. Which record is first is known only at its timer, so candidates wait in a buffer.
 */
public final class DeduplicationOperator<K, T>
    implements KeyedFunction<K, Pane<K, RecordBatch>, T> {
  private final long retentionMillis;
  private final RecordBuffer<T> candidates;

  /** The highest time that the last emitted record suppresses. */
  private final ValueState<Long> suppressedTimeState;

  public DeduplicationOperator(StateRegistry registry, Codec<T> codec, long retentionMillis) {
    this.retentionMillis = retentionMillis;
    OperatorSettings.declareSetting(registry, "retention", retentionMillis + "ms");
    candidates = new RecordBuffer<>(registry, "records", "deduplicate", codec);
    suppressedTimeState = registry.declareValueState("suppressed-time", Codecs.LONG);
  }

  @Override
  public void processRecord(Pane<K, RecordBatch> pane, KeyedContext<K, T> context) {
    List<StoredRecord.Encoded<T>> records = candidates.listRecords(pane);
    long suppressedTime = suppressedTimeState.getValueOrDefault(Long.MIN_VALUE);
    records.removeIf(record -> record.getTime() <= suppressedTime);
    candidates.addRecords(records);
    RecordBuffer.registerTimers(records, time -> time + 1, context);
  }

  @Override
  public void processTimer(long timestamp, KeyedContext<K, T> context) {
    long time = timestamp - 1;
    T first = candidates.findFirstThrough(time);
    if (first == null) {
      if (suppressedTimeState.getValueOrDefault(Long.MAX_VALUE) <= time)
        suppressedTimeState.clearValue();
      return;
    }
    long suppressedTime = time + retentionMillis - 1;
    candidates.removeThrough(suppressedTime);
    suppressedTimeState.setValue(suppressedTime);
    context.registerTimer(EventTimes.computeCleanupTime(time, retentionMillis));
    context.emitRecord(first);
  }

  /** The suppressed time stays until it has passed, so that a repeated record is still dropped. */
  @Override
  public void processErasure(KeyedContext<K, T> context) {
    Long suppressedTime = suppressedTimeState.getValue();
    if (suppressedTime == null) return;
    context.runAfterErasure(
        () -> {
          suppressedTimeState.setValue(suppressedTime);
          context.registerTimer(
              EventTimes.computeCleanupTime(suppressedTime - retentionMillis + 1, retentionMillis));
        });
  }
}
