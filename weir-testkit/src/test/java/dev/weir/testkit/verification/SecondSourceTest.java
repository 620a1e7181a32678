package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.DataStream;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.TableChange;
import dev.weir.api.codec.Codecs;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.OffsetListener;
import dev.weir.api.source.Source;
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
import dev.weir.testkit.verification.CopyingCluster.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs a function with a table and a timer on a bounded and an unbounded source. */
final class SecondSourceTest {
  private static final Duration STEP = Duration.ofSeconds(60);
  private static final long FAILS_BEFORE_SHUFFLE = 100;
  private static final long FAILS_AFTER_SHUFFLE = 200;

  private final EventLoop loop = new EventLoop(1, false);
  private final SimulatedCluster cluster =
      new SimulatedCluster(loop, new ClusterSettings(1, 1, 1, 64 << 20, 0, 64 << 20));
  private final ClusterClient client = new ClusterClient(cluster);
  private final SimulatedSource<Long> orders = cluster.addSource(true);
  private final SimulatedSource<Long> refunds = cluster.addSource(false);
  private final SimulatedSource<TableChange<Long, Long>> table = cluster.addSource(false);
  private final SimulatedSink sink = cluster.addSink(new SimulatedSink.Settings(1, false, 1));
  private Source<Long> refundSource = refunds;
  private boolean hasRefunds = true;
  private boolean writesRefunds;

  @Test
  void refusesToAddASourceToAFinishedJob() {
    hasRefunds = false;
    runScript(
        () -> {
          assertThat(submitJob().state()).isEqualTo(JobState.FINISHED);
          refunds.addPartition(CountingCluster.listEntries(0, 3), 1, 1);
          writesRefunds = true;

          assertThat(
                  client
                      .sendRequest(
                          control ->
                              control
                                  .submitJob(createUpgrade())
                                  .handle((_, failure) -> String.valueOf(failure)),
                          STEP)
                      .orElseThrow())
              .contains("cannot be extended");
        });
  }

  @Test
  void reportsOffsetsOnlyPeriodicallyAfterTheFirstSourceHasEnded() {
    List<Map<Integer, Long>> reports = new ArrayList<>();
    refundSource =
        CopyingCluster.interceptMethod(
            Source.class,
            refundSource,
            "findOffsetListener",
            (_, _) -> Optional.<OffsetListener>of(reports::add));
    runScript(
        () -> {
          refunds.addPartition(CountingCluster.listEntries(0, 90), STEP.toNanos(), 90);
          submitJob();

          assertThat(sink.getPublications()).hasSizeGreaterThan(30);
          assertThat(reports).hasSizeBetween(1, 13);
        });
  }

  @Test
  void firesTimersIfAllStreamsHaveEndedBeforeTheTableLoad() {
    runScript(
        () -> {
          refunds.addPartition(List.of(), 1, 1);
          submitJob();
          assertThat(client.sendRequest(control -> control.stopJob(CopyingCluster.JOB_NAME), STEP))
              .isPresent();
          hasRefunds = false;

          assertThat(submitJob().state()).isEqualTo(JobState.FINISHED);
          assertThat(
                  sink.getPublications().stream()
                      .flatMap(publication -> publication.getRows("rows").stream()))
              .hasSize(3);
        });
  }

  @ParameterizedTest
  @CsvSource({FAILS_BEFORE_SHUFFLE + ", refunds/0", FAILS_AFTER_SHUFFLE + ", 0 or refunds/0"})
  void namesTheSourcesThatMayHaveTheFailingRecord(int value, String expectedPartition) {
    runScript(
        () -> {
          refunds.addPartition(List.of(new LogEntry.Valid<>((long) value)), 1, 1);

          assertThat(submitJob().message())
              .contains("partition=" + expectedPartition + " offset=0");
        });
  }

  private void runScript(Runnable script) {
    try (cluster) {
      cluster.startNodes((_, _) -> buildPipeline());
      loop.runScenario(
          () -> {
            orders.addPartition(CountingCluster.listEntries(0, 3), 1, 1);
            table.addPartition(List.of(), 1, 1);
            loop.sleepFor(STEP.toNanos());
            script.run();
          });
    }
  }

  private static JobSubmission createUpgrade() {
    JobSubmission base = CopyingCluster.createSubmission(1, Map.of());
    return new JobSubmission(
        CopyingCluster.JOB_NAME, base.definition(), base.settings(), true, null);
  }

  private JobStatus submitJob() {
    JobSubmission upgrade = createUpgrade();
    assertThat(client.sendRequest(control -> control.submitJob(upgrade).thenApply(_ -> true), STEP))
        .isPresent();
    loop.sleepFor(STEP.toNanos());
    return client.findJobStatus(CopyingCluster.JOB_NAME).orElseThrow();
  }

  private Pipeline buildPipeline() {
    Pipeline pipeline = new Pipeline(sink);
    EventTime<Long> eventTime = EventTime.fromClock(time -> time, Duration.ZERO);
    DataStream<Long> numbers = pipeline.readSource("orders", orders, eventTime);
    if (hasRefunds)
      numbers = numbers.unionWith(pipeline.readSource("refunds", refundSource, eventTime));
    numbers
        .mapRecords(number -> checkNumber(number, FAILS_BEFORE_SHUFFLE))
        .partitionByKey(number -> number, Codecs.LONG, Codecs.LONG)
        .connectTable(pipeline.readKeyedTable("table", table, Long.class, Long.class))
        .applyFunction("delay", _ -> new TimerFunction())
        .writeAppends("rows", Row.class);
    if (writesRefunds)
      pipeline
          .readSource("refunds", refunds)
          .mapRecords(Row::new)
          .writeAppends("refunded", Row.class);
    return pipeline;
  }

  private static long checkNumber(long number, long failingNumber) {
    if (number == failingNumber) throw new IllegalArgumentException("number=" + number);
    return number;
  }

  private static final class TimerFunction implements KeyedFunction<Long, Long, Row> {
    @Override
    public void processRecord(Long number, KeyedContext<Long, Row> context) {
      context.registerTimer(checkNumber(number, FAILS_AFTER_SHUFFLE) + 1000);
    }

    @Override
    public void processTimer(long timestamp, KeyedContext<Long, Row> context) {
      context.emitRecord(new Row(context.getKey()));
    }
  }
}
