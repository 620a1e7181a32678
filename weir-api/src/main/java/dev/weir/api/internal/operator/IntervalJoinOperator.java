package dev.weir.api.internal.operator;

import dev.weir.api.KeyedContext;
import dev.weir.api.RecordContext;
import dev.weir.api.TwoInputFunction;
import dev.weir.api.state.StateRegistry;
import java.util.function.Function;

/**
 * Joins a left record with each right record in its {@link MatchRange}. A pair is emitted when its
 * second record arrives. A record of an outer side is emitted alone if the other buffer has no
 * match once none can arrive any more.
 *
 * <p>Invariant: a record stays in its buffer until every record that it could match is late, and,
 * if the other side is outer, until all of those were checked for a match.
 */
public final class IntervalJoinOperator<K, A, B, R> implements TwoInputFunction<K, A, B, R> {
  private final JoinDefinition<A, B, R> join;
  private final boolean isBounded;
  private final Side<A> left;
  private final Side<B> right;

  public IntervalJoinOperator(
      StateRegistry registry, JoinDefinition<A, B, R> join, MatchRange range) {
    this.join = join;
    isBounded = range.isBounded();
    String parameters =
        "join[%s|left-outer=%b|right-outer=%b]"
            .formatted(range.description(), join.isLeftOuter(), join.isRightOuter());
    left =
        new Side<>(
            new RecordBuffer<>(registry, "left", parameters, join.left().codec()),
            join.left(),
            range.lowerMillis(),
            range.upperMillis(),
            join.isLeftOuter(),
            join.isRightOuter());
    right =
        new Side<>(
            new RecordBuffer<>(registry, "right", parameters, join.right().codec()),
            join.right(),
            -range.upperMillis(),
            -range.lowerMillis(),
            join.isRightOuter(),
            join.isLeftOuter());
  }

  /** A record matches those of the other side from {@code lowerMillis} to {@code upperMillis}. */
  private record Side<T>(
      RecordBuffer<T> buffer,
      TimedInput<T> input,
      long lowerMillis,
      long upperMillis,
      boolean isOuter,
      boolean isOtherOuter) {
    /** Returns how long after its time a record's matches are complete. */
    long getMatchDelayMillis() {
      return Math.max(0, upperMillis);
    }

    long getRetentionMillis() {
      return Math.max(0, upperMillis + (isOtherOuter ? Math.max(0, -lowerMillis) : 0));
    }
  }

  @Override
  public void processFirst(A record, KeyedContext<K, R> context) {
    joinRecord(record, left, right, match -> join.joiner().createResult(record, match), context);
  }

  @Override
  public void processSecond(B record, KeyedContext<K, R> context) {
    joinRecord(record, right, left, match -> join.joiner().createResult(match, record), context);
  }

  private <T, U> void joinRecord(
      T record, Side<T> side, Side<U> other, Function<U, R> joiner, KeyedContext<K, R> context) {
    long time = side.input.timeSelector().applyAsLong(record);
    if (isBounded && side.input.divertIfLate(record, time, context)) return;
    long watermark = context.getRecordWatermark();
    OperatorRuntime<R> runtime = OperatorRuntime.fromContext(context);
    other.buffer.forEachEntry(
        time + side.lowerMillis,
        time + side.upperMillis,
        (matchTime, match) ->
            runtime.emitDerivedRecord(
                joiner.apply(match.value()), Math.max(watermark, matchTime - match.tag())));
    side.buffer.addUnordered(time, new TaggedValue<>(time - watermark, record));
    if (!isBounded) return;
    if (side.isOuter) context.registerTimer(time + side.getMatchDelayMillis() + 1);
    context.registerTimer(EventTimes.computeCleanupTime(time, side.getRetentionMillis()));
  }

  @Override
  public void processTimer(long timestamp, KeyedContext<K, R> context) {
    long lastTime = timestamp - 1;
    emitUnmatched(
        lastTime, left, right, record -> join.joiner().createResult(record, null), context);
    emitUnmatched(
        lastTime, right, left, record -> join.joiner().createResult(null, record), context);
    left.buffer.removeThrough(lastTime - left.getRetentionMillis());
    right.buffer.removeThrough(lastTime - right.getRetentionMillis());
  }

  private <T> void emitUnmatched(
      long lastTime, Side<T> side, Side<?> other, Function<T, R> joiner, RecordContext<R> context) {
    long time = lastTime - side.getMatchDelayMillis();
    if (side.isOuter && !other.buffer.hasEntry(time + side.lowerMillis, time + side.upperMillis))
      side.buffer.forEachEntry(
          time, time, (_, entry) -> context.emitRecord(joiner.apply(entry.value())));
  }
}
