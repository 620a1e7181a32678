package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.codec.Codecs;
import dev.weir.api.source.EventTime;
import dev.weir.testkit.simulation.Publication;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class CallbackWatermarkTest {
  private final CopyingCluster run = new CopyingCluster(1);

  /** The callbacks are so slow that later watermarks arrive between them. */
  @Test
  void readOnlyCallbackSeesTheWatermarkOfItsBarrier() {
    run.graph =
        pipeline ->
            pipeline
                .readSource("input", run.source, EventTime.fromClock(time -> time, Duration.ZERO))
                .partitionByLongKey(time -> time, Codecs.LONG)
                .applyFunction("watermarks", _ -> new WatermarkFunction())
                .writeAppends("rows", CopyingCluster.Row.class);
    run.runScript(
        () -> {
          run.addNumbers(3000, Duration.ofSeconds(10));
          run.submitJob(1);
          run.waitForStatus(_ -> CountingCluster.readRows(run.output, "rows").size() == 3000);

          for (Publication publication : run.output.getPublications()) {
            long expected = publication.commit().offsets().get("0") - 1;
            assertThat(publication.getRows("rows"))
                .allSatisfy(row -> assertThat(row).containsExactly(expected));
          }
        });
  }

  private final class WatermarkFunction implements KeyedFunction<Long, Long, CopyingCluster.Row> {
    @Override
    public void processRecord(Long time, KeyedContext<Long, CopyingCluster.Row> context) {
      context.requestCheckpointCallback();
    }

    @Override
    public void processCheckpoint(KeyedContext<Long, CopyingCluster.Row> context) {
      run.sleepFor(Duration.ofMillis(10));
      context.emitRecord(new CopyingCluster.Row(context.getJobWatermark()));
    }

    @Override
    public boolean isCheckpointCallbackReadOnly() {
      return true;
    }
  }
}
