package dev.weir.api.internal.operator;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.internal.Pane;
import dev.weir.api.state.StateRegistry;
import java.util.List;

/**
 * Joins a left record with the last right record, or <em>version</em>, at or before its time. A
 * left record waits for its timer, after which no such version can arrive.
 *
 * <p>Invariant: a timer removes only versions that no later left record can select.
 */
public final class AsOfJoinOperator<K, A, B, R>
    implements KeyedFunction<K, Pane<K, RecordBatch>, R> {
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
    waitingRecords = new RecordBuffer<>(registry, "left", parameters, join.leftCodec());
    versions = new RecordBuffer<>(registry, "right", parameters, join.rightCodec());
  }

  @Override
  public void processRecord(Pane<K, RecordBatch> pane, KeyedContext<K, R> context) {
    if (BatchAssigner.isRight(pane)) {
      List<StoredRecord.Encoded<B>> records = versions.listRecords(pane);
      versions.addRecords(records);
      RecordBuffer.registerTimers(records, time -> EventTimes.computeCleanupTime(time, 0), context);
      if (maxAgeMillis != NO_MAX_AGE)
        RecordBuffer.registerTimers(
            records, time -> EventTimes.computeCleanupTime(time, maxAgeMillis), context);
    } else {
      List<StoredRecord.Encoded<A>> records = waitingRecords.listRecords(pane);
      waitingRecords.addRecords(records);
      RecordBuffer.registerTimers(records, time -> time + 1, context);
    }
  }

  @Override
  public void processTimer(long timestamp, KeyedContext<K, R> context) {
    long time = timestamp - 1;
    if (maxAgeMillis != NO_MAX_AGE) versions.removeThrough(time - maxAgeMillis - 1);
    B version = versions.retainLastThrough(time);
    if (version != null || join.isLeftOuter()) {
      waitingRecords.forEachRecord(
          time,
          time,
          (_, record) ->
              context.emitRecord(join.joiner().createResult(record.decodeRecord(), version)));
    }
    waitingRecords.removeThrough(time);
    if (maxAgeMillis != NO_MAX_AGE) versions.removeThrough(time - maxAgeMillis);
  }
}
