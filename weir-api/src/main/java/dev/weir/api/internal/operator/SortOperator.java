package dev.weir.api.internal.operator;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.codec.Codec;
import dev.weir.api.internal.Pane;
import dev.weir.api.state.StateRegistry;
import java.util.List;

/** Emits each record from the timer that follows its time, so that it has that as its watermark. */
public final class SortOperator<K, T> implements KeyedFunction<K, Pane<K, RecordBatch>, T> {
  private final RecordBuffer<T> buffer;

  public SortOperator(StateRegistry registry, Codec<T> codec) {
    buffer = new RecordBuffer<>(registry, "records", "sort", codec);
  }

  @Override
  public void processRecord(Pane<K, RecordBatch> pane, KeyedContext<K, T> context) {
    List<StoredRecord.Encoded<T>> records = buffer.listRecords(pane);
    buffer.addRecords(records);
    RecordBuffer.registerTimers(records, time -> time + 1, context);
  }

  @Override
  public void processTimer(long timestamp, KeyedContext<K, T> context) {
    long time = timestamp - 1;
    buffer.forEachRecord(time, time, (_, record) -> context.emitRecord(record.decodeRecord()));
    buffer.removeThrough(time);
  }
}
