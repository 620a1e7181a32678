package dev.weir.testkit.verification;

import dev.weir.api.DataStream;
import dev.weir.api.FunctionStream;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.KeyedStream;
import dev.weir.api.OutputTag;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.Sink;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.Source;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import java.time.Duration;
import java.util.List;

/**
 * A chain of keyed functions with unrelated keys. Each reports the records that reach it out of
 * order to the stream {@code violations}, and the last one writes its records to {@code steps}.
 */
final class ChainJob {
  private static final OutputTag<Violation> VIOLATIONS = new OutputTag<>("violations");
  private static final long TIMER_PERIOD_MILLIS = 200;

  /** The partition of a record that a timer has emitted, and the sender key of an input record. */
  static final long NONE = -1;

  /** A record, which is number {@code senderCount} of those that {@code senderKey} has emitted. */
  record Step(long partition, long index, long time, long senderKey, long senderCount) {}

  record Violation(String kind, long partition, long index) {}

  /**
   * The variant of the job.
   *
   * @param keyCounts the number of keys of each function
   * @param copyCount how often the first function emits each record
   * @param hasBypass whether the last function also gets each input record directly
   * @param lastAction runs for each record of the last function
   */
  record Options(
      List<Integer> keyCounts,
      int copyCount,
      boolean hasBypass,
      boolean ignoresOrder,
      Runnable lastAction) {}

  private ChainJob() {}

  static Pipeline buildPipeline(Options options, Source<Step> source, Sink sink) {
    Pipeline pipeline = new Pipeline(sink);
    DataStream<Step> input =
        pipeline.readSource("input", source, EventTime.fromClock(Step::time, Duration.ZERO));
    DataStream<Step> steps = input;
    DataStream<Violation> violations = null;
    for (int depth = 0; depth < options.keyCounts().size(); depth++) {
      boolean isLast = depth == options.keyCounts().size() - 1;
      int keyCount = options.keyCounts().get(depth);
      int copyCount = depth == 0 ? options.copyCount() : 1;
      if (isLast && options.hasBypass()) steps = steps.unionWith(input);
      KeyedStream<Long, Step> keyed =
          steps.partitionByKey(step -> step.index() % keyCount, Long.class, Step.class);
      Runnable action = isLast ? options.lastAction() : () -> {};
      FunctionStream<Step> function =
          (options.ignoresOrder() ? keyed.ignoreOrder() : keyed)
              .applyFunction(
                  "function" + depth, registry -> new CheckFunction(registry, copyCount, action));
      DataStream<Violation> found = function.getSideOutput(VIOLATIONS);
      violations = violations == null ? found : violations.unionWith(found);
      steps = function;
    }
    steps.filterRecords(step -> step.partition() != NONE).writeAppends("steps", Step.class);
    violations.writeAppends("violations", Violation.class);
    return pipeline;
  }

  private static final class CheckFunction implements KeyedFunction<Long, Step, Step> {
    private final MapState<Long, Long> indexesByPartition;
    private final MapState<Long, Long> countsBySender;
    private final ValueState<Long> emittedCount;
    private final int copyCount;
    private final Runnable action;

    CheckFunction(StateRegistry registry, int copyCount, Runnable action) {
      indexesByPartition = registry.declareMapState("indexes", Codecs.LONG, Codecs.LONG);
      countsBySender = registry.declareMapState("counts", Codecs.LONG, Codecs.LONG);
      emittedCount = registry.declareValueState("emitted", Codecs.LONG);
      this.copyCount = copyCount;
      this.action = action;
    }

    @Override
    public void processRecord(Step step, KeyedContext<Long, Step> context) {
      action.run();
      if (hasDecreased(indexesByPartition, step.partition(), step.index()))
        context.emitRecord(VIOLATIONS, new Violation("log", step.partition(), step.index()));
      if (hasDecreased(countsBySender, step.senderKey(), step.senderCount()))
        context.emitRecord(VIOLATIONS, new Violation("sender", step.partition(), step.index()));
      if (context.getRecordWatermark() < context.getJobWatermark())
        context.emitRecord(VIOLATIONS, new Violation("watermark", step.partition(), step.index()));
      for (int copy = 0; copy < copyCount; copy++)
        emitStep(step.partition(), step.index(), step.time(), context);
      if (step.partition() != NONE)
        context.registerTimer((step.time() / TIMER_PERIOD_MILLIS + 1) * TIMER_PERIOD_MILLIS);
    }

    @Override
    public void processTimer(long timestamp, KeyedContext<Long, Step> context) {
      emitStep(NONE, context.getKey() + timestamp, timestamp, context);
    }

    private void emitStep(long partition, long index, long time, KeyedContext<Long, Step> context) {
      long count = emittedCount.getValueOrDefault(0L) + 1;
      emittedCount.setValue(count);
      context.emitRecord(new Step(partition, index, time, context.getKey(), count));
    }

    private static boolean hasDecreased(MapState<Long, Long> state, long key, long value) {
      if (key == NONE) return false;
      Long previous = state.getValue(key);
      state.putValue(key, value);
      return previous != null && value < previous;
    }
  }
}
