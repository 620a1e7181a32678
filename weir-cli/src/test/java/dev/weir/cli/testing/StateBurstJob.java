package dev.weir.cli.testing;

import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.source.EventTime;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Writes all of its state from the timers of one watermark, at the end of the input. Each key's
 * checkpoint callback, which the first timer requests, then emits how many values read back intact.
 * With {@code --one-call}, the record of key 0 first writes another 512 MB.
 */
public final class StateBurstJob implements Job {
  /** The number of values of each key. Each has 4,000 bytes that hardly compress. */
  public static final int VALUE_COUNT = 128;

  record Request(long key) {}

  record Row(long key, long intactCount) {}

  @Override
  public String getName() {
    return "state-burst";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    boolean hasOneCall = arguments.getBoolean("one-call");
    pipeline
        .readSource(
            "requests",
            Connectors.createSource(arguments, "input", Request.class),
            EventTime.fromClock(_ -> 0, Duration.ZERO))
        .partitionByKey(Request::key, Long.class, Request.class)
        .applyFunction("write", registry -> new WriteFunction(registry, hasOneCall))
        .writeAppends("rows", Row.class);
    return pipeline;
  }

  private static final class WriteFunction implements KeyedFunction<Long, Request, Row> {
    private final MapState<Long, String> oddValues;
    private final TimeMapState<String> evenValues;

    private final @Nullable TimeMapState<String> bulkValues;

    WriteFunction(StateRegistry registry, boolean hasOneCall) {
      bulkValues =
          hasOneCall
              ? registry.declareTimeMapState("bulk", Codecs.STRING, Duration.ofDays(1))
              : null;
      oddValues = registry.declareMapState("odd", Codecs.LONG, Codecs.STRING);
      evenValues = registry.declareTimeMapState("even", Codecs.STRING, Duration.ofDays(1));
    }

    @Override
    public void processRecord(Request request, KeyedContext<Long, Row> context) {
      if (bulkValues != null && request.key() == 0) {
        for (long time = 0; time < 1000 * VALUE_COUNT; time++)
          bulkValues.putValue(time, createValue(0, time));
      }
      for (long time = 1; time <= VALUE_COUNT; time++) context.registerTimer(time);
    }

    @Override
    public void processTimer(long time, KeyedContext<Long, Row> context) {
      if (time == 1) context.requestCheckpointCallback();
      String value = createValue(context.getKey(), time);
      if (time % 2 == 1) {
        oddValues.putValue(time, value);
      } else {
        evenValues.putValue(time, value);
      }
    }

    @Override
    public void processCheckpoint(KeyedContext<Long, Row> context) {
      long intactCount = 0;
      for (long time = 1; time <= VALUE_COUNT; time++) {
        String value = time % 2 == 1 ? oddValues.getValue(time) : evenValues.getValue(time);
        if (createValue(context.getKey(), time).equals(value)) intactCount++;
      }
      context.emitRecord(new Row(context.getKey(), intactCount));
    }

    private static String createValue(long key, long time) {
      return BurstJob.createPayload(key * VALUE_COUNT + time);
    }
  }
}
