package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.RowFormat;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** A job whose timers, which are all due at the end of its input, take 12 minutes together. */
final class CheckpointTimeoutTest {
  private static final Duration TIMER_DURATION = Duration.ofMinutes(12);

  private final EventLoop loop = new EventLoop(1, false);

  @Test
  void finishesCheckpointWhoseTimersKeepFiring() {
    JobStatus status = runTimers(12);

    assertThat(status.state()).isEqualTo(JobState.FINISHED);
    assertThat(status.epoch()).isOne();
  }

  @Test
  void restartsJobWhoseCheckpointMakesNoProgress() {
    assertThat(runTimers(1).recoveries())
        .anyMatch(recovery -> recovery.cause().contains("has made no progress for 10m"));
  }

  private JobStatus runTimers(int timerCount) {
    AtomicReference<JobStatus> status = new AtomicReference<>();
    try (SimulatedCluster cluster =
        new SimulatedCluster(loop, new ClusterSettings(1, 1, 1, 64 << 20, 0, 64 << 20))) {
      ClusterClient client = new ClusterClient(cluster);
      SimulatedSource<Long> source = cluster.addSource(true);
      SimulatedSink sink = cluster.addSink(new SimulatedSink.Settings(1, false, 1));
      cluster.startNodes(
          (_, _) -> {
            Pipeline pipeline = new Pipeline(sink);
            pipeline
                .readSource("input", source)
                .partitionByLongKey(_ -> 0, Codecs.LONG)
                .applyFunction("timers", _ -> new SlowTimers(loop, timerCount))
                .writeAppends("times", new RowFormat<Long>().withLong("time", time -> time));
            return pipeline;
          });
      loop.runScenario(
          () -> {
            source.addPartition(List.of(new LogEntry.Valid<>(0L)), 1, 1);
            loop.sleepFor(Duration.ofSeconds(10).toNanos());
            JobSubmission submission =
                new JobSubmission(
                    "timers",
                    new JobDefinition("timers", null, Map.of(), "/", Map.of()),
                    new JobSettings(1, 1000, 1, Map.of()),
                    false,
                    null);
            client.sendRequest(control -> control.submitJob(submission), Duration.ofSeconds(10));
            loop.sleepFor(TIMER_DURATION.plusMinutes(1).toNanos());
            status.set(client.findJobStatus("timers").orElseThrow());
          });
    }
    return status.get();
  }

  private record SlowTimers(EventLoop loop, int timerCount)
      implements KeyedFunction<Long, Long, Long> {
    @Override
    public void processRecord(Long record, KeyedContext<Long, Long> context) {
      for (int index = 0; index < timerCount; index++) context.registerTimer(index);
    }

    @Override
    public void processTimer(long timestamp, KeyedContext<Long, Long> context) {
      loop.sleepFor(TIMER_DURATION.toNanos() / timerCount);
      context.emitRecord(timestamp);
    }
  }
}
