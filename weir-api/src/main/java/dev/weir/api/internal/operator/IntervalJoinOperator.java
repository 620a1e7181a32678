package dev.weir.api.internal.operator;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.RecordContext;
import dev.weir.api.internal.Pane;
import dev.weir.api.state.StateRegistry;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Joins a left record with each right record in its {@link MatchRange}. A pair is emitted when its
 * second record arrives. A record of an outer side is emitted alone if the other buffer has no
 * match once none can arrive any more.
 *
 * <p>Invariant: a record stays in its buffer until every record that it could match is late, and,
 * if the other side is outer, until all of those were checked for a match.
 */
public final class IntervalJoinOperator<K, A, B, R>
    implements KeyedFunction<K, Pane<K, RecordBatch>, R> {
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
            new RecordBuffer<>(registry, "left", parameters, join.leftCodec()),
            range.lowerMillis(),
            range.upperMillis(),
            join.isLeftOuter(),
            join.isRightOuter());
    right =
        new Side<>(
            new RecordBuffer<>(registry, "right", parameters, join.rightCodec()),
            -range.upperMillis(),
            -range.lowerMillis(),
            join.isRightOuter(),
            join.isLeftOuter());
  }

  /** A record matches those of the other side from {@code lowerMillis} to {@code upperMillis}. */
  private record Side<T>(
      RecordBuffer<T> buffer,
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
  public void processRecord(Pane<K, RecordBatch> pane, KeyedContext<K, R> context) {
    if (BatchAssigner.isRight(pane)) {
      joinBatch(
          pane, right, left, (record, match) -> join.joiner().createResult(match, record), context);
    } else {
      joinBatch(pane, left, right, join.joiner()::createResult, context);
    }
  }

  private <T, U> void joinBatch(
      Pane<K, RecordBatch> pane,
      Side<T> side,
      Side<U> other,
      BiFunction<T, U, R> joiner,
      KeyedContext<K, R> context) {
    List<StoredRecord.Encoded<T>> records = side.buffer.listRecords(pane);
    long rangeMillis = side.upperMillis - side.lowerMillis;
    int startIndex = 0;
    for (int index = 1; index <= records.size(); index++) {
      if (index < records.size()
          && records.get(index).getTime() <= records.get(index - 1).getTime() + rangeMillis)
        continue;
      emitPairs(
          records.subList(startIndex, index),
          side,
          other,
          joiner,
          OperatorRuntime.fromContext(context));
      startIndex = index;
    }
    side.buffer.addRecords(records);
    if (!isBounded) return;
    if (side.isOuter)
      RecordBuffer.registerTimers(records, time -> time + side.getMatchDelayMillis() + 1, context);
    RecordBuffer.registerTimers(
        records, time -> EventTimes.computeCleanupTime(time, side.getRetentionMillis()), context);
  }

  /** The ranges of {@code records} overlap, so each record that the one scan visits has a match. */
  private <T, U> void emitPairs(
      List<StoredRecord.Encoded<T>> records,
      Side<T> side,
      Side<U> other,
      BiFunction<T, U, R> joiner,
      OperatorRuntime<R> runtime) {
    int[] firstIndex = {0};
    other.buffer.forEachRecord(
        records.getFirst().getTime() + side.lowerMillis,
        records.getLast().getTime() + side.upperMillis,
        (matchTime, match) -> {
          while (records.get(firstIndex[0]).getTime() + side.upperMillis < matchTime)
            firstIndex[0]++;
          for (int index = firstIndex[0]; index < records.size(); index++) {
            StoredRecord.Encoded<T> record = records.get(index);
            if (record.getTime() + side.lowerMillis > matchTime) break;
            runtime.emitDerivedRecord(
                joiner.apply(record.decodeRecord(), match.decodeRecord()),
                Math.max(record.getTime() - record.lead(), matchTime - match.lead()));
          }
        });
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
    if (side.isOuter && !other.buffer.hasRecord(time + side.lowerMillis, time + side.upperMillis))
      side.buffer.forEachRecord(
          time, time, (_, entry) -> context.emitRecord(joiner.apply(entry.decodeRecord())));
  }
}
