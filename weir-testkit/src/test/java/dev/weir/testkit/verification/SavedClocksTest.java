package dev.weir.testkit.verification;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.api.DataStream;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.OutputTag;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.InvalidRecord;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.RecordJson;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The clocks and watermarks with which partitions, sources and functions continue or begin. Records
 * are their own times, and a function emits each time once, from a timer, unless it is late.
 */
final class SavedClocksTest {
  private static final Duration STEP = Duration.ofSeconds(10);
  private static final Duration RETENTION = Duration.ofSeconds(100);
  private static final long STRAY_TIME = 9_000_000;
  private static final RowFormat<Long> FORMAT =
      new RowFormat<Long>().withLong("time", time -> time);

  private final EventLoop loop = new EventLoop(1, false);
  private SimulatedCluster simulatedCluster;
  private ClusterClient client;
  private SimulatedSource<Long> first;
  private SimulatedSource<Long> second;
  private SimulatedSource<Long> third;
  private SimulatedSink sink;
  private SimulatedSink otherSink;
  private String jobName = "clocks";
  private long delayMillis = 100;
  private int minWorkerCount = 1;
  private Map<String, Boolean> decisions = Map.of();
  private Consumer<Pipeline> graph = pipeline -> addFunction("a", read(pipeline, "first", first));

  enum Addition {
    PARTITION,
    SOURCE,
    REPLACED_INPUT
  }

  @ParameterizedTest
  @EnumSource
  void partitionThatJoinsUnderRaisedDelayIsOnTimeAfterItIsLowered(Addition addition) {
    runScript(
        () -> {
          addRecords(first, 1000, 1000);
          submitJob(null);
          long savepoint = stopJob();
          delayMillis = 50_000;
          SavepointOrigin origin = null;
          if (addition == Addition.SOURCE) {
            graph =
                pipeline ->
                    addFunction(
                        "a",
                        read(pipeline, "first", first).unionWith(read(pipeline, "second", second)));
          } else if (addition == Addition.REPLACED_INPUT) {
            origin = new SavepointOrigin(jobName, savepoint, true, false);
            jobName = "copy";
            sink = otherSink;
            graph = pipeline -> addFunction("a", read(pipeline, "first", second));
          }
          (addition == Addition.PARTITION ? first : second)
              .addPartition(createEntries(1010), 6 * STEP.toNanos(), 1);
          submitJob(origin);
          stopJob();
          delayMillis = 100;
          submitJob(null);
          loop.sleepFor(5 * STEP.toNanos());

          assertThat(readTimes("a-on-time")).contains(1010L);
          assertThat(readTimes("a-late")).isEmpty();
        });
  }

  @Test
  void partitionThatJoinsUnderLoweredDelayHasTheClockOfTheOthers() {
    delayMillis = 50_000;
    runScript(
        () -> {
          addRecords(first, 100_000, 100_000);
          submitJob(null);
          stopJob();
          delayMillis = 100;
          addRecords(first, 100_010);
          submitJob(null);

          assertThat(readTimes("a-on-time")).containsExactly(100_000L, 100_010L);
        });
  }

  @Test
  void jobFromSavepointMayRepeatButNotAddRejectionOfRecordThatWasRead() {
    decisions = Map.of("0:1", false);
    runScript(
        () -> {
          addRecords(first, 1000, 1001, 1002);
          submitJob(null);
          SavepointOrigin origin = new SavepointOrigin(jobName, stopJob(), false, false);
          jobName = "copy";
          sink = otherSink;
          decisions = Map.of("0:1", false, "0:2", false);
          assertThatThrownBy(() -> submitJob(origin))
              .hasMessageContaining("0:2=reject: the job has read");

          decisions = Map.of("0:1", false);
          submitJob(origin);
          assertThat(client.findJobStatus(jobName).orElseThrow().state())
              .isEqualTo(JobState.RUNNING);
        });
  }

  @Test
  void addedSourceStartsAtWatermarkOfTheFunctionsThatItFeeds() {
    runScript(
        () -> {
          runTwoFunctions();
          addRecords(third, 1500, 800);
          graph =
              pipeline -> {
                addFunction("a", read(pipeline, "first", first));
                addFunction(
                    "b",
                    read(pipeline, "second", second).unionWith(read(pipeline, "third", third)));
                addFunction("c", pipeline.readSource("untimed", third));
              };
          submitJob(null);

          assertThat(readTimes("b-on-time")).containsExactly(1000L, 1500L);
          assertThat(readTimes("b-late")).containsExactly(800L);
          assertThat(readTimes("c-on-time")).containsExactly(1500L, 800L);
        });
  }

  @Test
  void refusesToFeedFunctionFromFunctionThatIsBehindIt() {
    runScript(
        () -> {
          runTwoFunctions();
          graph =
              pipeline -> {
                DataStream<Long> times = read(pipeline, "first", first);
                read(pipeline, "second", second).writeAppends("second", FORMAT);
                addFunction("a", times.unionWith(addFunction("b", times)));
              };

          assertThatThrownBy(() -> submitJob(null))
              .hasMessageContaining("function b is behind the watermark of the function a");
        });
  }

  @Test
  void addedFunctionStartsAtWatermarkOfTheFunctionThatFeedsIt() {
    runScript(
        () -> {
          runTwoFunctions();
          graph =
              pipeline -> {
                DataStream<Long> times = read(pipeline, "first", first);
                read(pipeline, "second", second).writeAppends("second", FORMAT);
                addFunction("a", times);
                addFunction("b", times)
                    .partitionByLongKey(_ -> 0, Codecs.LONG)
                    .<Long>applyFunction(
                        "c",
                        _ ->
                            (_, context) ->
                                context.emitRecord(
                                    context.getRecordWatermark() - context.getJobWatermark()))
                    .writeAppends("leads", FORMAT);
              };
          submitJob(null);

          assertThat(readTimes("leads")).singleElement().matches(lead -> lead >= 0);
        });
  }

  @Test
  void haltsAtStrayFirstRecordUntilItIsRejected() {
    runScript(
        () -> {
          addRecords(first, STRAY_TIME, 1000, 1200);
          submitJob(null);
          assertHaltedAt("0");

          decisions = Map.of("0:0", false);
          submitJob(null);
          assertThat(readTimes("first-invalid")).containsExactly(0L);
          assertThat(readTimes("a")).containsExactly(1000L);
          assertThat(readTimes("a-late")).isEmpty();
        });
  }

  @Test
  void trustsStrayFirstRecordThatIsAccepted() {
    runScript(
        () -> {
          addRecords(first, 50_000, 1000);
          submitJob(null);
          assertHaltedAt("0");

          decisions = Map.of("0:0", true);
          submitJob(null);
          assertThat(readTimes("a-late")).containsExactly(1000L);
        });
  }

  /** The time map must not have expired its entries up to the stray watermark. */
  @ParameterizedTest
  @ValueSource(strings = {"0:0", "1970-01-01T02:00:00Z..1970-01-01T03:00:00Z"})
  void discardsClockOfStrayFirstRecordThatWasPublished(String decisionKey) {
    runScript(
        () -> {
          first.addPartition(
              createEntries(STRAY_TIME, 1000, 1200, 1200, 1400), 10 * STEP.toNanos(), 5);
          submitJob(null);
          loop.sleepFor(10 * STEP.toNanos());
          assertThat(readTimes("a-on-time")).containsExactly(STRAY_TIME);
          assertHaltedAt("0");
          submitJob(null);
          assertHaltedAt("0");

          decisions = Map.of(decisionKey, false);
          submitJob(null);
          assertThat(readTimes("a-on-time")).containsExactly(STRAY_TIME, 1000L, 1200L, 1400L);
          assertThat(readTimes("a")).containsExactly(1000L, 1200L);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsOldFirstRecordInARecovery(boolean isBounded) {
    graph =
        pipeline ->
            addFunction(
                "a",
                read(
                    pipeline,
                    "first",
                    CopyingCluster.<Source<Long>>interceptMethod(
                        Source.class, first, "isBounded", (_, _) -> isBounded)));
    runScript(
        () -> {
          first.addPartition(
              createEntries(STRAY_TIME, STRAY_TIME - 11_000), 20 * STEP.toNanos(), 2);
          submitJob(null);
          assertThat(loop.waitUntil(() -> !readTimes("a-on-time").isEmpty(), STEP.multipliedBy(20)))
              .isTrue();
          simulatedCluster.restartNode("worker0", STEP);
          simulatedCluster.restartNode("coordinator0", STEP);
          assertThatCode(this::downgradeManifests).doesNotThrowAnyException();
          loop.sleepFor(20 * STEP.toNanos());

          assertHaltedAt("0");
        });
  }

  private void downgradeManifests() throws IOException {
    var store = simulatedCluster.getStoredObjects();
    for (ObjectInfo object : store.listObjects("")) {
      if (!object.name().contains("manifest")) continue;
      JsonNode json =
          new ObjectMapper()
              .readTree(
                  RecordJson.encodeRecord(
                      CheckpointManifest.FORMAT.readDocument(store, object.name())));
      for (String name : List.of("firstOffset", "clockJumpDecisions"))
        json.findParents(name).forEach(parent -> ((ObjectNode) parent).remove(name));
      CheckpointManifest manifest =
          RecordJson.decodeRecord(("\n" + json).getBytes(UTF_8), "", CheckpointManifest.class);
      store.replaceContent(object.name(), CheckpointManifest.FORMAT.encodeDocument(manifest));
    }
  }

  @Test
  void forkWithoutCheckpointRegainsTheClockOfAWithdrawnRejection() {
    runScript(
        () -> {
          first.addPartition(createEntries(STRAY_TIME, 1000), 20 * STEP.toNanos(), 2);
          submitJob(null);
          assertThat(loop.waitUntil(() -> !readTimes("a-on-time").isEmpty(), STEP.multipliedBy(20)))
              .isTrue();
          SavepointOrigin origin = new SavepointOrigin(jobName, stopJob(), false, false);
          assertThat(readTimes("a-on-time")).containsExactly(STRAY_TIME);
          jobName = "copy";
          sink = otherSink;
          decisions = Map.of("0:0", false);
          minWorkerCount = 2;
          submitJob(origin);
          assertThat(
                  client.sendRequest(
                      control -> control.cancelJob(jobName).thenApply(_ -> true), STEP))
              .isPresent();

          decisions = Map.of();
          minWorkerCount = 1;
          submitJob(null);
          loop.sleepFor(20 * STEP.toNanos());
          assertHaltedAt("0");
        });
  }

  @Test
  void partitionWithPublishedStrayFirstRecordRejoinsTheOthers() {
    runScript(
        () -> {
          addRecords(first, 1000, 1200);
          first.addPartition(createEntries(STRAY_TIME, 1150), 4 * STEP.toNanos(), 2);
          submitJob(null);
          loop.sleepFor(4 * STEP.toNanos());
          assertHaltedAt("1");

          decisions = Map.of("1:0", false);
          submitJob(null);
          assertThat(readTimes("a-on-time")).containsExactly(1000L, 1200L, STRAY_TIME, 1150L);
          assertThat(readTimes("a")).containsExactly(1000L);
        });
  }

  /** The stalled partition reports a backlog for longer than many checkpoint intervals. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void publishesNoBacklogBeforeStrayFirstRecordIsCompared(int stalledPartition) {
    runScript(
        () -> {
          StallingSource source = new StallingSource(first);
          graph = pipeline -> addFunction("a", read(pipeline, "first", source));
          first.addPartition(createEntries(1000, 1200, 5000, 9000), 10 * STEP.toNanos(), 2);
          first.addPartition(createEntries(STRAY_TIME, 1150), 10 * STEP.toNanos(), 2);
          loop.sleepFor(5 * STEP.toNanos());
          submitJob(null);
          stopJob();
          loop.sleepFor(5 * STEP.toNanos());
          source.stalledPartition = stalledPartition;
          submitJob(null);
          if (stalledPartition == 1) source.stalledPartition = -1;
          loop.sleepFor(STEP.toNanos());
          assertHaltedAt("1");

          source.stalledPartition = -1;
          decisions = Map.of("1:0", false);
          submitJob(null);
          assertThat(readTimes("a-late")).isEmpty();
          assertThat(readTimes("a-on-time")).contains(1150L, 9000L);
        });
  }

  @Test
  void rejectsStrayFirstRecordAfterItsAcceptanceHasHaltedTheJob() {
    runScript(
        () -> {
          StallingSource source = new StallingSource(first);
          graph = pipeline -> addFunction("a", read(pipeline, "first", source));
          addRecords(first, 1000, 5000, 9000);
          addRecords(first, STRAY_TIME, 1150);
          decisions = Map.of("1:0", true);
          source.stalledPartition = 1;
          submitJob(null);
          source.stalledPartition = -1;
          loop.sleepFor(STEP.toNanos());
          assertThat(client.findJobStatus(jobName).orElseThrow().state())
              .isEqualTo(JobState.HALTED);

          decisions = Map.of("1:0", false);
          submitJob(null);
          assertThat(readTimes("a-on-time")).contains(1150L, 9000L);
        });
  }

  @Test
  void defersBarrierForFirstRecordWhileJobHasNoWatermark() {
    runScript(
        () -> {
          StallingSource source = new StallingSource(first);
          graph = pipeline -> addFunction("a", read(pipeline, "first", source));
          first.addPartition(createEntries(1000, 1200, 5000, 9000), 10 * STEP.toNanos(), 2);
          first.addPartition(createEntries(STRAY_TIME, 1150), 10 * STEP.toNanos(), 2);
          addRecords(first, 1200, 5000, 9000);
          source.emptyPartition = 2;
          loop.sleepFor(5 * STEP.toNanos());
          submitJob(null);
          stopJob();
          loop.sleepFor(5 * STEP.toNanos());
          source.emptyPartition = -1;
          source.stalledPartition = 1;
          submitJob(null);
          source.stalledPartition = -1;
          loop.sleepFor(STEP.toNanos());
          assertHaltedAt("1");

          decisions = Map.of("1:0", false);
          submitJob(null);
          assertThat(readTimes("a-late")).isEmpty();
          assertThat(readTimes("a-on-time")).contains(1150L, 9000L);
        });
  }

  @Test
  void stopsWhileRecordAfterPlausibleFirstRecordIsUnavailable() {
    runScript(
        () -> {
          StallingSource source = new StallingSource(first);
          graph = pipeline -> addFunction("a", read(pipeline, "first", source));
          addRecords(first, 1000, 1200);
          addRecords(first, 1300);
          submitJob(null);
          stopJob();
          source.stalledPartition = 1;
          submitJob(null);

          assertThat(client.sendRequest(control -> control.stopJob(jobName), STEP.multipliedBy(2)))
              .isPresent();
        });
  }

  @Test
  void refusesToDiscardClockAtWhichTimersHaveFired() {
    runScript(
        () -> {
          addRecords(first, 1000, 10_000, 19_000, 28_000);
          addRecords(first, 20_000);
          submitJob(null);
          stopJob();
          decisions = Map.of("1:0", false);

          assertThatThrownBy(() -> submitJob(null))
              .hasMessageContaining("1:0=reject: the job watermark has followed");
        });
  }

  /** Stops a job whose function a has the watermark 4900, and b 900 and a timer at 1000. */
  private void runTwoFunctions() {
    addRecords(first, 5000, 5000);
    addRecords(second, 1000);
    graph =
        pipeline -> {
          addFunction("a", read(pipeline, "first", first));
          addFunction("b", read(pipeline, "second", second));
        };
    submitJob(null);
    stopJob();
  }

  private void assertHaltedAt(String partition) {
    JobStatus status = client.findJobStatus(jobName).orElseThrow();
    assertThat(status.state()).isEqualTo(JobState.HALTED);
    assertThat(status.message()).contains("--on-clock-jump " + partition + ":0=reject");
  }

  private void runScript(Runnable script) {
    try (SimulatedCluster cluster =
        new SimulatedCluster(loop, new ClusterSettings(1, 1, 1, 64 << 20, 0, 64 << 20))) {
      simulatedCluster = cluster;
      client = new ClusterClient(cluster);
      first = cluster.addSource(false);
      second = cluster.addSource(false);
      third = cluster.addSource(false);
      sink = cluster.addSink(new SimulatedSink.Settings(1, false, 1));
      otherSink = cluster.addSink(new SimulatedSink.Settings(1, false, 1));
      cluster.startNodes(
          (_, _) -> {
            Pipeline pipeline = new Pipeline(sink);
            graph.accept(pipeline);
            return pipeline;
          });
      loop.runScenario(
          () -> {
            loop.sleepFor(STEP.toNanos());
            script.run();
          });
    }
  }

  private DataStream<Long> read(Pipeline pipeline, String name, Source<Long> source) {
    var times =
        pipeline.readSource(
            name,
            source,
            EventTime.<Long>fromClock(time -> time, Duration.ofMillis(delayMillis))
                .withClockLimits(Duration.ofSeconds(10), RETENTION)
                .withRetention(RETENTION));
    times
        .getInvalidRecords()
        .mapRecords(InvalidRecord::offset)
        .writeAppends(name + "-invalid", FORMAT);
    return times;
  }

  private static DataStream<Long> addFunction(String name, DataStream<Long> times) {
    var results =
        times.partitionByLongKey(_ -> 0, Codecs.LONG).applyFunction(name, TimeFunction::new);
    results.writeAppends(name, FORMAT);
    results.getSideOutput(TimeFunction.ON_TIME).writeAppends(name + "-on-time", FORMAT);
    results.getSideOutput(TimeFunction.LATE).writeAppends(name + "-late", FORMAT);
    return results;
  }

  private static final class TimeFunction implements KeyedFunction<Long, Long, Long> {
    static final OutputTag<Long> ON_TIME = new OutputTag<>("on-time");
    static final OutputTag<Long> LATE = new OutputTag<>("late");

    private final TimeMapState<Long> times;

    TimeFunction(StateRegistry registry) {
      times = registry.declareTimeMapState("times", Codecs.LONG, RETENTION);
    }

    @Override
    public void processRecord(Long time, KeyedContext<Long, Long> context) {
      if (time <= context.getRecordWatermark()) {
        context.emitRecord(LATE, time);
      } else if (times.getValue(time) == null) {
        times.putValue(time, time);
        context.registerTimer(time);
        context.emitRecord(ON_TIME, time);
      }
    }

    @Override
    public void processTimer(long timestamp, KeyedContext<Long, Long> context) {
      context.emitRecord(timestamp);
    }
  }

  /** Reports a backlog in {@link #stalledPartition}, and delivers none of its records. */
  private static final class StallingSource implements Source<Long> {
    private final Source<Long> source;
    private int stalledPartition = -1;
    private int emptyPartition = -1;

    StallingSource(Source<Long> source) {
      this.source = source;
    }

    @Override
    public String describeLocation() {
      return source.describeLocation();
    }

    @Override
    public boolean isBounded() {
      return false;
    }

    @Override
    public List<PartitionPosition> discoverPartitions(List<PartitionPosition> savedPositions)
        throws IOException {
      return source.discoverPartitions(savedPositions);
    }

    @Override
    public SourceReader<Long> openReader(List<PartitionPosition> positions, Runnable dataListener)
        throws IOException {
      SourceReader<Long> reader = source.openReader(positions, dataListener);
      return new SourceReader<>() {
        @Override
        public ReadStatus readRecords(
            int partition, int maxRecordCount, RecordConsumer<Long> consumer) throws IOException {
          if (partition == emptyPartition) return ReadStatus.CAUGHT_UP;
          return partition == stalledPartition
              ? ReadStatus.FETCHING
              : reader.readRecords(partition, maxRecordCount, consumer);
        }

        @Override
        public PartitionPosition getPosition(int partition) {
          return reader.getPosition(partition);
        }

        @Override
        public void close() {
          reader.close();
        }
      };
    }
  }

  private static List<LogEntry<Long>> createEntries(long... times) {
    return LongStream.of(times).<LogEntry<Long>>mapToObj(LogEntry.Valid::new).toList();
  }

  private static void addRecords(SimulatedSource<Long> source, long... times) {
    source.addPartition(createEntries(times), 1, 1);
  }

  private void submitJob(SavepointOrigin origin) {
    JobSubmission submission =
        new JobSubmission(
            jobName,
            new JobDefinition("clocks", null, Map.of(), "/", Map.of()),
            new JobSettings(2, 1000, minWorkerCount, decisions),
            true,
            origin);
    assertThat(
            client.sendRequest(
                control -> control.submitJob(submission).thenApply(_ -> true),
                Duration.ofMinutes(1)))
        .isPresent();
    loop.sleepFor(STEP.toNanos());
  }

  private long stopJob() {
    return client.sendRequest(control -> control.stopJob(jobName), STEP).orElseThrow();
  }

  private List<Long> readTimes(String stream) {
    return sink.getPublications().stream()
        .flatMap(publication -> publication.getRows(stream).stream())
        .map(row -> (Long) row.getFirst())
        .toList();
  }
}
