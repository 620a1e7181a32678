package dev.weir.api.internal.operator;

import dev.weir.api.KeyedContext;
import dev.weir.api.TwoInputFunction;
import dev.weir.api.state.StateRegistry;

/**
 * Joins a left record with the last right record, or <em>version</em>, at or before its time. A
 * left record waits for its timer, after which no such version can arrive.
 *
 * <p>Invariant: a timer removes only versions that no later left record can select.
 */
public final class AsOfJoinOperator<K, A, B, R>
    implements TwoInputFunction<K, TaggedValue<A>, TaggedValue<B>, R> {
  /** The {@code maxAgeMillis} with which a version is valid until the next one. */
  public static final long NO_MAX_AGE = Long.MAX_VALUE;

  private final JoinDefinition<A, B, R> join;
  private final long maxAgeMillis;
  private final RecordBuffer<A> waitingRecords;
  private final RecordBuffer<B> versions;

  public AsOfJoinOperator(StateRegistry registry, JoinDefinition<A, B, R> join, long maxAgeMillis) {
    this.join = join;
    this.maxAgeMillis = maxAgeMillis;
    String parameters = "as-of[max-age=" + maxAgeMillis + "ms]";
    waitingRecords = new RecordBuffer<>(registry, "left", parameters, join.left().codec());
    versions = new RecordBuffer<>(registry, "right", parameters, join.right().codec());
  }

  @Override
  public void processFirst(TaggedValue<A> record, KeyedContext<K, R> context) {
    long time = join.left().timeSelector().applyAsLong(record.value());
    if (join.left().divertIfLate(record.value(), time, context)) return;
    waitingRecords.addOrdered(time, record, context);
    context.registerTimer(time + 1);
  }

  @Override
  public void processSecond(TaggedValue<B> record, KeyedContext<K, R> context) {
    long time = join.right().timeSelector().applyAsLong(record.value());
    if (join.right().divertIfLate(record.value(), time, context)) return;
    versions.addOrdered(time, record, context);
    context.registerTimer(EventTimes.computeCleanupTime(time, 0));
    if (maxAgeMillis != NO_MAX_AGE)
      context.registerTimer(EventTimes.computeCleanupTime(time, maxAgeMillis));
  }

  @Override
  public void processTimer(long timestamp, KeyedContext<K, R> context) {
    long time = timestamp - 1;
    if (maxAgeMillis != NO_MAX_AGE) versions.removeThrough(time - maxAgeMillis - 1);
    B version = versions.retainLastThrough(time);
    if (version != null || join.isLeftOuter()) {
      waitingRecords.forEachEntry(
          time,
          time,
          (_, record) -> context.emitRecord(join.joiner().createResult(record.value(), version)));
    }
    waitingRecords.removeThrough(time);
    if (maxAgeMillis != NO_MAX_AGE) versions.removeThrough(time - maxAgeMillis);
  }
}
