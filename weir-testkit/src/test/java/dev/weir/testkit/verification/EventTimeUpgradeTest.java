package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.DataStream;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.source.EventTime;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.SavepointOrigin;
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
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Upgrades a job that emits each time once, and remembers the times in a time map. */
final class EventTimeUpgradeTest {
  private static final String JOB_NAME = "distinct";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final RowFormat<Long> FORMAT =
      new RowFormat<Long>().withLong("time", time -> time);

  private final EventLoop loop = new EventLoop(1, false);
  private ClusterClient client;
  private SimulatedCluster runningCluster;
  private boolean isOtherSourceBounded;
  private SimulatedSource<Long> source;
  private SimulatedSource<Long> otherSource;
  private SimulatedSink sink;
  private int parallelism = 1;
  private long retentionMillis = 100;
  private boolean hasSourceRetention = true;
  private boolean hasClockLimits;
  private long[] otherTimes = {10};
  private boolean mergesSources;
  private boolean isOtherSourceFirst;
  private Map<String, Boolean> decisions = Map.of();

  @Test
  void keepsExpiryLimitThroughRaisedRetentionsAndInNewPartitions() {
    runScript(
        () -> {
          for (long retention : new long[] {500, 800}) {
            stopJob();
            retentionMillis = retention;
            parallelism++;
            submitJob();
          }

          addPartition(source, 500, 900, 901, 950, 1000);

          assertThat(readTimes()).containsExactly(500L, 900L, 950L, 1000L, 901L);
        });
  }

  @Test
  void refusesRaisedRetentionUntilSourceHasExpiryLimit() {
    hasSourceRetention = false;
    runScript(
        () -> {
          stopJob();
          retentionMillis = 500;

          assertThatThrownBy(this::submitJob)
              .hasMessageContainingAll("state times", "at most 100ms", "withRetention");

          hasSourceRetention = true;
          submitJob();
          addPartition(source, 900, 901);
          assertThat(readTimes()).containsExactly(500L, 900L, 950L, 1000L, 901L);
        });
  }

  @Test
  void refusesToRaiseLoweredRetentionWithoutExpiryLimit() {
    hasSourceRetention = false;
    runScript(
        () -> {
          stopJob();
          retentionMillis = 10;
          submitJob();
          stopJob();
          retentionMillis = 100;

          assertThatThrownBy(this::submitJob).hasMessageContaining("at most 10ms");
        });
  }

  @Test
  void refusesToFeedFunctionFromSourceThatIsBehindIt() {
    runScript(
        () -> {
          stopJob();
          mergesSources = true;

          assertThatThrownBy(this::submitJob)
              .hasMessageContaining(
                  "source other is behind the watermark of the function distinct");
        });
  }

  @Test
  void replacesInputAfterOneSourceHasFinished() {
    isOtherSourceBounded = true;
    mergesSources = true;
    runScript(
        () -> {
          replaceInput(500, 950, 1002);

          assertThat(readTimes()).containsExactlyInAnyOrder(1001L, 1002L);
        });
  }

  /** The finished source has reached 28,000 ms, and the maximum jump is 10 s. */
  @ParameterizedTest
  @CsvSource({"29000,RUNNING", "39000,HALTED"})
  void measuresJumpOfReplacementFromClockOfFinishedSource(long time, JobState expectedState) {
    isOtherSourceBounded = true;
    mergesSources = true;
    hasClockLimits = true;
    otherTimes = new long[] {10, 10, 10, 9000, 10_000, 18_000, 19_000, 27_000, 28_000};
    runScript(
        () -> {
          replaceInput(1002, time, time + 1000);

          JobStatus status = client.findJobStatus("fork").orElseThrow();
          assertThat(status.state()).as(status.message()).isEqualTo(expectedState);
          if (expectedState == JobState.RUNNING)
            assertThat(readTimes()).containsExactlyInAnyOrder(1001L, 1002L, time, time + 1000);
        });
  }

  /** Forks the job with new sources, of which the other one has {@code newOtherTimes}. */
  private void replaceInput(long... newOtherTimes) {
    long savepoint =
        client.sendRequest(control -> control.stopJob(JOB_NAME), TIMEOUT).orElseThrow();
    source = runningCluster.addSource(false);
    otherSource = runningCluster.addSource(true);
    sink = runningCluster.addSink(new SimulatedSink.Settings(1, false, 1));
    addPartition(source, 1001);
    addPartition(otherSource, newOtherTimes);
    JobSubmission fork =
        new JobSubmission(
            "fork",
            new JobDefinition(JOB_NAME, null, Map.of(), "/", Map.of()),
            new JobSettings(1, 1000, 1, Map.of()),
            false,
            new SavepointOrigin(JOB_NAME, savepoint, true, false));
    assertThat(client.sendRequest(control -> control.submitJob(fork).thenApply(_ -> true), TIMEOUT))
        .isPresent();
    loop.sleepFor(TIMEOUT.toNanos());
  }

  @Test
  void refusesAnotherFirstSource() {
    runScript(
        () -> {
          stopJob();
          isOtherSourceFirst = true;

          assertThatThrownBy(this::submitJob).hasMessageContaining("input must remain the first");
        });
  }

  @Test
  void rejectsFirstRecordOfNewPartitionButNoRecordThatWasRead() {
    runScript(
        () -> {
          stopJob();
          decisions = Map.of("0:3", false);
          assertThatThrownBy(this::submitJob).hasMessageContaining("0:3=reject: the job has read");

          decisions = Map.of("1:0", false);
          submitJob();
          addPartition(source, 1005, 1001);

          assertThat(readTimes()).containsExactly(500L, 900L, 950L, 1000L, 1001L);
        });
  }

  @Test
  void countsStrayFirstRecordOfNewPartitionAsAhead() {
    runScript(
        () -> {
          addPartition(source, 90_000, 1001);

          assertThat(readTimes()).containsExactly(500L, 900L, 950L, 1000L, 90_000L, 1001L);
          JobStatus status = client.findJobStatus(JOB_NAME).orElseThrow();
          assertThat(status.stages().getFirst().eventCounts())
              .isEqualTo(Map.of("ahead_record", 1L));
        });
  }

  /** Runs {@code script} once the job's watermark is 1000, and that of the other source is 10. */
  private void runScript(Runnable script) {
    try (SimulatedCluster cluster =
        new SimulatedCluster(loop, new ClusterSettings(1, 1, 1, 64 << 20, 0, 64 << 20))) {
      client = new ClusterClient(cluster);
      source = cluster.addSource(false);
      otherSource = cluster.addSource(isOtherSourceBounded);
      runningCluster = cluster;
      sink = cluster.addSink(new SimulatedSink.Settings(1, false, 1));
      cluster.startNodes((_, _) -> buildPipeline());
      loop.runScenario(
          () -> {
            addPartition(source, 500, 900, 950, 1000);
            addPartition(otherSource, otherTimes);
            submitJob();
            script.run();
          });
    }
  }

  private Pipeline buildPipeline() {
    Duration retention = Duration.ofMillis(retentionMillis);
    EventTime<Long> eventTime =
        EventTime.fromClock(Long::longValue, Duration.ZERO)
            .withClockConfirmation(Duration.ofSeconds(1));
    if (hasSourceRetention) eventTime = eventTime.withRetention(retention);
    if (hasClockLimits)
      eventTime = eventTime.withClockLimits(Duration.ofSeconds(10), Duration.ofSeconds(10));
    Pipeline pipeline = new Pipeline(sink);
    DataStream<Long> others =
        isOtherSourceFirst ? pipeline.readSource("other", otherSource, eventTime) : null;
    var times = pipeline.readSource("input", source, eventTime);
    if (others == null) others = pipeline.readSource("other", otherSource, eventTime);
    times
        .getInvalidRecords()
        .mapRecords(invalid -> invalid.offset())
        .writeAppends("invalid", FORMAT);
    others.writeAppends("others", FORMAT);
    (mergesSources ? times.unionWith(others) : times)
        .<Long>applyFunction(
            "screen",
            (time, context) -> {
              if (time > context.getExpiryLimit()) context.emitRecord(time);
            })
        .partitionByKey(_ -> 0L, Long.class, Long.class)
        .applyFunction("distinct", registry -> createFunction(registry, retention))
        .writeAppends("times", FORMAT);
    return pipeline;
  }

  private static KeyedFunction<Long, Long, Long> createFunction(
      StateRegistry registry, Duration retention) {
    TimeMapState<Long> times = registry.declareTimeMapState("times", Codecs.LONG, retention);
    return (time, context) -> {
      if (times.getValue(time) == null) context.emitRecord(time);
      times.putValue(time, time);
    };
  }

  private void addPartition(SimulatedSource<Long> target, long... times) {
    target.addPartition(
        LongStream.of(times).<LogEntry<Long>>mapToObj(LogEntry.Valid::new).toList(), 1, 1);
    loop.sleepFor(TIMEOUT.toNanos());
  }

  private void submitJob() {
    JobSubmission submission =
        new JobSubmission(
            JOB_NAME,
            // One definition may declare its sources in any order.
            new JobDefinition(
                JOB_NAME, isOtherSourceFirst ? "second.jar" : null, Map.of(), "/", Map.of()),
            new JobSettings(parallelism, 1000, 1, decisions),
            true,
            null);
    assertThat(
            client.sendRequest(
                control -> control.submitJob(submission).thenApply(_ -> true), TIMEOUT))
        .isPresent();
    loop.sleepFor(TIMEOUT.toNanos());
  }

  private void stopJob() {
    assertThat(client.sendRequest(control -> control.stopJob(JOB_NAME), TIMEOUT)).isPresent();
  }

  private List<Object> readTimes() {
    return sink.getPublications().stream()
        .flatMap(publication -> publication.getRows("times").stream())
        .map(List::getFirst)
        .toList();
  }
}
