package dev.weir.api;

import dev.weir.api.internal.operator.IntervalJoinOperator;
import dev.weir.api.internal.operator.MatchRange;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A join by interval or by window, of which either side may be outer.
 *
 * <p>A pair is emitted when its second record arrives, so the order of pairs varies between runs.
 * It carries the higher of its records' watermarks. An unmatched record is emitted when the job
 * watermark has passed both its own time and the last time that could match it, and carries the
 * higher of those as its watermark.
 */
public final class IntervalJoin<A, B> extends StreamJoin<A, B> {
  <K> IntervalJoin(BufferedInput<K, A> left, BufferedInput<K, B> right, MatchRange range) {
    super(left, right, (registry, join) -> new IntervalJoinOperator<>(registry, join, range));
  }

  /** Also emits one result, with a null left record, for each right record without a match. */
  public <R> JoinResultStream<A, B, R> joinRightOuter(
      String name, BiFunction<@Nullable A, B, R> joiner) {
    return addJoin(
        name,
        /* isLeftOuter= */ false,
        /* isRightOuter= */ true,
        (a, b) -> joiner.apply(a, Objects.requireNonNull(b)));
  }

  /** Also emits one result for each record of either side without a match. */
  public <R> JoinResultStream<A, B, R> joinFullOuter(
      String name, BiFunction<@Nullable A, @Nullable B, R> joiner) {
    return addJoin(name, /* isLeftOuter= */ true, /* isRightOuter= */ true, joiner::apply);
  }
}
