package dev.weir.testkit.verification;

import dev.weir.api.BroadcastTable;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.KeyedTable;
import dev.weir.api.Pipeline;
import dev.weir.api.TableChange;
import dev.weir.api.codec.Codecs;
import dev.weir.api.source.EventTime;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes what records, timers and checkpoint callbacks see in a keyed and a broadcast table. A
 * second function, one shuffle later, reads both tables too.
 */
record LookupJob(
    SimulatedSource<LookupJob.Event> events,
    SimulatedSource<TableChange<Long, Long>> keyedSource,
    SimulatedSource<TableChange<Long, Long>> broadcastSource,
    SimulatedSink sink,
    boolean hasReadOnlyCallback) {
  static final int BROADCAST_KEY_COUNT = 8;
  static final long TIMER_DELAY_MILLIS = 3;
  static final long NO_ROW = -1;

  record Event(long id, long key, long time) {}

  enum Cause {
    RECORD,
    TIMER,
    CALLBACK
  }

  /** {@code id} is that of an event, or the timestamp of a timer. */
  record Lookup(
      Cause cause, long id, long key, long keyedRow, long broadcastRow, long broadcastSum) {}

  Pipeline buildPipeline() {
    Pipeline pipeline = new Pipeline(sink);
    var keyed = pipeline.readKeyedTable("keyed", keyedSource, Long.class, Long.class);
    var broadcast =
        pipeline.readBroadcastTable("broadcast", broadcastSource, Long.class, Long.class);
    var stream =
        pipeline.readSource("events", events, EventTime.fromClock(Event::time, Duration.ZERO));
    stream
        .partitionByLongKey(Event::key, Codecs.forRecord(Event.class))
        .connectTable(keyed)
        .connectTable(broadcast)
        .applyFunction("first", _ -> new LookupFunction(keyed, broadcast, hasReadOnlyCallback))
        .writeAppends("first", Lookup.class);
    stream
        .partitionByKey(Event::id, Long.class, Event.class)
        .<Event>applyFunction("forward", _ -> (event, context) -> context.emitRecord(event))
        .partitionByKey(Event::key, Long.class, Event.class)
        .connectTable(broadcast)
        .connectTable(keyed)
        .applyFunction("second", _ -> new LookupFunction(keyed, broadcast, !hasReadOnlyCallback))
        .writeAppends("second", Lookup.class);
    return pipeline;
  }

  private record LookupFunction(
      KeyedTable<Long, Long> keyed,
      BroadcastTable<Long, Long> broadcast,
      boolean isCheckpointCallbackReadOnly)
      implements KeyedFunction<Long, Event, Lookup> {
    @Override
    public void processRecord(Event event, KeyedContext<Long, Lookup> context) {
      emitLookup(Cause.RECORD, event.id(), context);
      context.registerTimer(event.time() + TIMER_DELAY_MILLIS);
      context.requestCheckpointCallback();
    }

    @Override
    public void processTimer(long timestamp, KeyedContext<Long, Lookup> context) {
      emitLookup(Cause.TIMER, timestamp, context);
    }

    @Override
    public void processCheckpoint(KeyedContext<Long, Lookup> context) {
      emitLookup(Cause.CALLBACK, 0, context);
    }

    private void emitLookup(Cause cause, long id, KeyedContext<Long, Lookup> context) {
      long key = context.getKey();
      AtomicLong sum = new AtomicLong();
      broadcast.forEachRow(context, (_, row) -> sum.addAndGet(row));
      context.emitRecord(
          new Lookup(
              cause,
              id,
              key,
              Objects.requireNonNullElse(keyed.getRow(context), NO_ROW),
              Objects.requireNonNullElse(
                  broadcast.getRow(key % BROADCAST_KEY_COUNT, context), NO_ROW),
              sum.get()));
    }
  }
}
