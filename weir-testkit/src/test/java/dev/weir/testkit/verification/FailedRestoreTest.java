package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.Sink;
import dev.weir.api.source.Source;
import dev.weir.api.state.ValueState;
import dev.weir.runtime.control.JobState;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FailedRestoreTest {
  private static final int KEY_COUNT = 2000;

  private boolean lacksLibrary;

  @Test
  void freesTheRestoredStateIfTheFactoryThrowsAnError() {
    try (CountingCluster run = new CountingCluster(0)) {
      SimulatedSink sink = run.addSink("main");
      SimulatedSource<Long> source = run.cluster.addSource(false);
      run.cluster.startNodes((_, _) -> buildPipeline(run.cluster, source, sink));
      run.loop.runScenario(
          () -> {
            source.addPartition(CountingCluster.listEntries(0, KEY_COUNT), 1_000_000, 200);
            run.resumeJob();
            run.waitForRows(sink, KEY_COUNT);
            assertThat(run.cluster.getNativeByteCount()).isPositive();
            run.stopJob();

            lacksLibrary = true;
            run.resumeJob();
            run.waitForStatus(status -> status.state() == JobState.HALTED);
            run.sleepFor(Duration.ofMinutes(1));
            assertThat(run.cluster.getNativeByteCount()).isZero();
          });
    }
  }

  private Pipeline buildPipeline(SimulatedCluster cluster, Source<Long> source, Sink sink) {
    Pipeline pipeline = new Pipeline(sink);
    pipeline
        .readSource("input", source)
        .partitionByKey(number -> number, Codecs.LONG, Codecs.LONG)
        .applyFunction(
            "counter",
            registry -> {
              ValueState<Long> countState = registry.declareValueState("count", Codecs.LONG);
              // The factory is also called before the restore, to check the declarations.
              if (lacksLibrary && cluster.getNativeByteCount() > 0)
                throw new UnsatisfiedLinkError("no counter in java.library.path");
              return (KeyedFunction<Long, Long, CountingCluster.Row>)
                  (number, context) -> {
                    countState.setValue(1L);
                    context.emitRecord(new CountingCluster.Row(number, 1));
                  };
            })
        .writeAppends("counts", CountingCluster.Row.class);
    return pipeline;
  }
}
