package dev.weir.cli.testing;

import dev.weir.api.Combiner;
import dev.weir.api.Connectors;
import dev.weir.api.DataStream;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.RecordContext;
import dev.weir.api.source.EventTime;
import java.time.Duration;
import java.util.Base64;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Turns each input record into {@code rowCount} wide rows that do not compress, with consecutive
 * ids. The last row of each id has version 1.
 */
public final class BurstJob implements Job {
  private static final int PAYLOAD_BYTES = 3000;
  private static final int SHUFFLE_COUNT = 24;
  private static final int TIMERS_PER_KEY = 600;

  /** The call that emits the rows. */
  public enum Emitter {
    SOURCE,
    RECORD,
    TIMER,
    DISTINCT_TIMERS,
    CALLBACK,
    READ_ONLY_CALLBACK
  }

  /** Where the rows go. */
  public enum Target {
    APPENDS,
    UPSERTS,
    SHUFFLE,
    MANY_SHUFFLES,
    COMBINER
  }

  record Request(long firstId, long rowCount) {}

  /** It has the request, which is the key of its function, so that upserts need no shuffle. */
  record Row(long id, long version, String payload, long firstId, long rowCount) {}

  @Override
  public String getName() {
    return "burst";
  }

  public static String createPayload(long id) {
    byte[] bytes = new byte[PAYLOAD_BYTES];
    new SplittableRandom(id).nextBytes(bytes);
    return Base64.getUrlEncoder().encodeToString(bytes);
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Emitter emitter = Emitter.valueOf(arguments.getString("emitter", "TIMER"));
    Target target = Target.valueOf(arguments.getString("target", "APPENDS"));
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    DataStream<Request> requests =
        pipeline.readSource(
            "requests",
            Connectors.createSource(arguments, "input", Request.class),
            EventTime.fromClock(_ -> 0, Duration.ZERO));
    DataStream<Row> rows =
        emitter == Emitter.SOURCE
            ? requests.<Row>applyFunction(
                "emit", (request, context) -> emitRows(request, target, context))
            : requests
                .partitionByKey(request -> request, Request.class, Request.class)
                .applyFunction("emit", _ -> new EmitFunction(emitter, target));
    switch (target) {
      case APPENDS -> rows.writeAppends("rows", Row.class);
      case UPSERTS -> rows.writeUpserts("rows", Row.class, "id", "first_id", "row_count");
      case SHUFFLE -> writeThroughShuffle(rows);
      case MANY_SHUFFLES -> writeThroughManyShuffles(rows);
      case COMBINER -> writeThroughShuffle(rows.combineRecords(new RowCombiner()));
    }
    return pipeline;
  }

  private static void writeThroughShuffle(DataStream<Row> rows) {
    rows.partitionByKey(Row::id, Long.class, Row.class)
        .<Row>applyFunction("forward", _ -> (row, context) -> context.emitRecord(row))
        .writeAppends("rows", Row.class);
  }

  private static void writeThroughManyShuffles(DataStream<Row> rows) {
    LongStream.range(0, SHUFFLE_COUNT)
        .<DataStream<Row>>mapToObj(
            index ->
                rows.filterRecords(row -> row.id() % SHUFFLE_COUNT == index)
                    .partitionByKey(Row::id, Long.class, Row.class)
                    .applyFunction(
                        "forward-" + index, _ -> (row, context) -> context.emitRecord(row)))
        .reduce(DataStream::unionWith)
        .orElseThrow()
        .writeAppends("rows", Row.class);
  }

  private static void emitRows(Request request, Target target, RecordContext<Row> context) {
    for (int version = target == Target.UPSERTS ? 0 : 1; version <= 1; version++) {
      for (long id = request.firstId(); id < request.firstId() + request.rowCount(); id++)
        context.emitRecord(
            new Row(id, version, createPayload(id), request.firstId(), request.rowCount()));
    }
  }

  private record EmitFunction(Emitter emitter, Target target)
      implements KeyedFunction<Request, Request, Row> {
    @Override
    public void processRecord(Request request, KeyedContext<Request, Row> context) {
      switch (emitter) {
        case SOURCE, RECORD -> emitRows(request, target, context);
        case TIMER -> context.registerTimer(1);
        case DISTINCT_TIMERS -> {
          for (int index = 1; index <= TIMERS_PER_KEY; index++)
            context.registerTimer(request.firstId() * TIMERS_PER_KEY + index);
        }
        case CALLBACK, READ_ONLY_CALLBACK -> context.requestCheckpointCallback();
      }
    }

    @Override
    public void processTimer(long timestamp, KeyedContext<Request, Row> context) {
      if (emitter == Emitter.TIMER || timestamp % TIMERS_PER_KEY == 0)
        emitRows(context.getKey(), target, context);
    }

    @Override
    public void processCheckpoint(KeyedContext<Request, Row> context) {
      emitRows(context.getKey(), target, context);
    }

    @Override
    public boolean isCheckpointCallbackReadOnly() {
      return emitter == Emitter.READ_ONLY_CALLBACK;
    }
  }

  private static final class RowCombiner implements Combiner<Row> {
    @Override
    public long hashGroup(Row row) {
      return row.id();
    }

    @Override
    public boolean isSameGroup(Row first, Row second) {
      return first.id() == second.id();
    }

    @Override
    public Row mergeRecords(Row accumulated, Row row) {
      throw new IllegalStateException("The id " + row.id() + " was emitted twice");
    }
  }
}
