package dev.weir.api.internal.operator;

import dev.weir.api.OutputTag;
import dev.weir.api.codec.Codec;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One input of an operator that buffers its records.
 *
 * @param timeSelector returns the number that the buffer is sorted by
 * @param lateTag receives the late records; null if that number is no event time
 * @param ordersTies whether the order of equal times must not depend on their arrival
 */
public record OperatorInput<T>(
    Codec<T> codec,
    ToLongFunction<? super T> timeSelector,
    @Nullable OutputTag<T> lateTag,
    boolean ordersTies) {}
