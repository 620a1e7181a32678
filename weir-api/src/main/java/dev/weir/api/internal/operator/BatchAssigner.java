package dev.weir.api.internal.operator;

import dev.weir.api.OutputTag;
import dev.weir.api.RecordContext;
import dev.weir.api.RecordFunction;
import dev.weir.api.internal.Pane;
import java.util.function.Function;

/**
 * Turns each record of one input into a {@link RecordBatch}. It decides lateness before the
 * combiner, while a record still has its own watermark.
 */
public final class BatchAssigner<K, T> implements RecordFunction<T, Pane<K, RecordBatch>> {
  private static final int SPARE_BYTES = 32;
  private static final int MAX_INITIAL_CAPACITY = 1024;

  private final Function<? super T, ? extends K> keySelector;
  private final OperatorInput<T> input;
  private final boolean isRight;

  /** Only a hint, so tasks share it without synchronization. It rarely changes. */
  private int initialCapacity = SPARE_BYTES;

  public BatchAssigner(
      Function<? super T, ? extends K> keySelector, OperatorInput<T> input, boolean isRight) {
    this.keySelector = keySelector;
    this.input = input;
    this.isRight = isRight;
  }

  static boolean isRight(Pane<?, RecordBatch> pane) {
    return pane.getEnd() == 1;
  }

  @Override
  public void processRecord(T record, RecordContext<Pane<K, RecordBatch>> context) {
    long time = input.timeSelector().applyAsLong(record);
    OutputTag<T> lateTag = input.lateTag();
    if (lateTag != null) {
      if (time < context.getRecordWatermark()) {
        OperatorRuntime.emitLateRecord(context, lateTag, record);
        return;
      }
      EventTimes.checkTime(time);
    }
    RecordBatch batch =
        RecordBatch.fromRecord(
            record, input.codec(), time, input.ordersTies(), context, initialCapacity);
    int byteCount = batch.getByteCount();
    if (byteCount > initialCapacity && byteCount < MAX_INITIAL_CAPACITY)
      initialCapacity = byteCount + SPARE_BYTES;
    // A combiner merges only panes with one end, so the end can name the input.
    int end = isRight ? 1 : 0;
    context.emitRecord(new Pane<>(Pane.checkKey(keySelector.apply(record)), end, end, batch));
  }
}
