package dev.weir.benchmarks.alignment.job;

import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.OutputTag;
import dev.weir.api.Pipeline;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;

/**
 * Counts events by key, with no combiner. Its function sleeps for a set time for each record, so an
 * overload needs few cores.
 */
public final class CounterJob implements Job {
  public static final String NAME = "counter";

  /** The time for which a job runs undisturbed, so that the credit windows are fully open. */
  public static final Duration ONSET = Duration.ofSeconds(15);

  private static final OutputTag<CounterEvent> EVENTS = new OutputTag<>("events");
  private static final long MIN_SLEEP_NANOS = Duration.ofMillis(2).toNanos();

  record Total(long key, long eventCount, long offsetSum) {}

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    long costNanos = arguments.getLong("cost-micros", 0) * 1000;
    long slowdown = arguments.getLong("slowdown", 1);
    boolean emitsEvents = arguments.getBoolean("emit-events");
    double hotFraction = arguments.getParameter("hot-fraction", "0", Double::valueOf);
    CounterSource source = new CounterSource((int) arguments.getLong("partitions", 1), hotFraction);
    Pipeline pipeline =
        new Pipeline(
            new ThrottledSink(
                Connectors.createSink(arguments, "output"),
                arguments.getLong("sink-bytes-per-second", 0),
                arguments.getDuration("sink-outage", Duration.ZERO)));
    var totals =
        pipeline
            .readSource("events", PacedSource.applyFlags(source, arguments))
            .partitionByKey(CounterEvent::key, Long.class, CounterEvent.class)
            .<Total>applyFunction(
                "count", registry -> new CountFunction(registry, costNanos, slowdown, emitsEvents));
    totals.writeUpserts("totals", Total.class, "key");
    totals.getSideOutput(EVENTS).writeAppends("events", CounterEvent.class);
    return pipeline;
  }

  /** From {@link #ONSET} on, the task that owns key 0 is {@code slowdown} times slower. */
  private static final class CountFunction implements KeyedFunction<Long, CounterEvent, Total> {
    private final ValueState<Total> totalState;
    private final long costNanos;
    private final long slowdown;
    private final boolean emitsEvents;
    private final long onsetNanos = System.nanoTime() + ONSET.toNanos();
    private boolean isSlowed;
    private long owedNanos;

    CountFunction(StateRegistry registry, long costNanos, long slowdown, boolean emitsEvents) {
      totalState = registry.declareValueState("total", Total.class);
      this.costNanos = costNanos;
      this.slowdown = slowdown;
      this.emitsEvents = emitsEvents;
    }

    @Override
    public void processRecord(CounterEvent event, KeyedContext<Long, Total> context) {
      if (event.key() == 0) isSlowed = System.nanoTime() - onsetNanos > 0;
      owedNanos += isSlowed ? costNanos * slowdown : costNanos;
      if (owedNanos >= MIN_SLEEP_NANOS) {
        long startNanos = System.nanoTime();
        LockSupport.parkNanos(owedNanos);
        owedNanos -= System.nanoTime() - startNanos;
      }
      Total total = totalState.getValueOrDefault(new Total(event.key(), 0, 0));
      totalState.setValue(
          new Total(event.key(), total.eventCount() + 1, total.offsetSum() + event.offset()));
      context.requestCheckpointCallback();
      if (emitsEvents) context.emitRecord(EVENTS, event);
    }

    @Override
    public void processCheckpoint(KeyedContext<Long, Total> context) {
      context.emitRecord(Objects.requireNonNull(totalState.getValue()));
    }

    @Override
    public boolean isCheckpointCallbackReadOnly() {
      return true;
    }
  }
}
