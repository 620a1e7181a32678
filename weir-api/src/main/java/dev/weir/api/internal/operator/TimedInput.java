package dev.weir.api.internal.operator;

import dev.weir.api.OutputTag;
import dev.weir.api.RecordContext;
import dev.weir.api.codec.Codec;
import java.util.function.ToLongFunction;

/** One input of an operator that works in event time. */
public record TimedInput<T>(
    Codec<T> codec, ToLongFunction<? super T> timeSelector, OutputTag<T> lateTag) {
  /** Emits {@code record} to {@link #lateTag} if it is late, and returns whether it is. */
  boolean divertIfLate(T record, long time, RecordContext<?> context) {
    boolean isLate = time < context.getRecordWatermark();
    if (isLate) context.emitRecord(lateTag, record);
    else EventTimes.checkTime(time);
    return isLate;
  }
}
