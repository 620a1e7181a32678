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
import dev.weir.api.source.Source;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.RecordJson;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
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
          addRecords(first, 1000, 1000, 1000);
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
          addRecords(first, 100_000, 100_000, 100_000);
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
  void strayFirstRecordClosesNoWindowWhileOtherPartitionsAdvance() {
    runScript(
        () -> {
          addRecords(first, 1000, 1200, 5000, 9000);
          first.addPartition(createEntries(STRAY_TIME, 1150, 1300, 9001), 8 * STEP.toNanos(), 4);
          submitJob(null);
          loop.sleepFor(2 * STEP.toNanos());
          stopJob();
          assertThat(readTimes("a-on-time")).contains(STRAY_TIME, 9000L).doesNotContain(1300L);
          assertThat(readTimes("a")).isEmpty();

          submitJob(null);
          loop.sleepFor(6 * STEP.toNanos());
          assertThat(readTimes("a")).containsExactly(1000L, 1150L, 1200L, 1300L, 5000L);
          assertThat(readTimes("a-late")).isEmpty();
        });
  }

  /** The only function of version 5 has the stray watermark, and has expired no state at it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void migratesOnlyRecordOfVersion5InARecovery(boolean isBounded) {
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
          recoverFromStrayClock(5);

          assertThat(readTimes("a-on-time")).containsExactly(STRAY_TIME, 1000L, 1200L, 1400L);
          assertThat(readTimes("a")).containsExactly(1000L, 1200L);
        });
  }

  @Test
  void haltsBehindStrayJobWatermarkOfVersion4UntilRecordsAreAccepted() {
    runScript(
        () -> {
          recoverFromStrayClock(4);
          assertThat(client.findJobStatus(jobName).orElseThrow().message())
              .contains("an earlier release", "--on-clock-jump 0:1=accept");

          decisions = Map.of("1970-01-01T00:00:00Z..1970-01-01T00:01:00Z", true);
          submitJob(null);
          assertThat(readTimes("a-late")).containsExactly(1000L, 1200L, 1400L);
        });
  }

  private void recoverFromStrayClock(int manifestVersion) {
    first.addPartition(createEntries(STRAY_TIME, 1000, 1200, 1400), 20 * STEP.toNanos(), 4);
    submitJob(null);
    assertThat(loop.waitUntil(() -> !readTimes("a-on-time").isEmpty(), STEP.multipliedBy(20)))
        .isTrue();
    simulatedCluster.restartNode("worker0", STEP);
    simulatedCluster.restartNode("coordinator0", STEP);
    assertThatCode(() -> downgradeManifests(manifestVersion)).doesNotThrowAnyException();
    loop.sleepFor(20 * STEP.toNanos());
  }

  /** Lets the first value of the only partition start its clock, as before version 6. */
  private void downgradeManifests(int version) throws IOException {
    var store = simulatedCluster.getStoredObjects();
    for (ObjectInfo object : store.listObjects("")) {
      if (!object.name().contains("manifest")) continue;
      JsonNode json =
          new ObjectMapper()
              .readTree(
                  RecordJson.encodeRecord(
                      CheckpointManifest.FORMAT.readDocument(store, object.name())));
      ObjectNode partition = (ObjectNode) json.at("/sources/0/partitions/0");
      if (!partition.remove("firstValues").isEmpty()) {
        partition.put("clock", STRAY_TIME).put("watermark", STRAY_TIME - delayMillis);
        if (version == 5) partition.put("firstOffset", 0);
        ((ObjectNode) json.at("/operators/0")).put("watermark", STRAY_TIME - delayMillis);
      }
      if (version < 5) ((ObjectNode) json.at("/shape")).remove("clockJumpDecisions");
      CheckpointManifest manifest =
          RecordJson.decodeRecord(("\n" + json).getBytes(UTF_8), "", CheckpointManifest.class);
      store.replaceContent(object.name(), CheckpointManifest.FORMAT.encodeDocument(manifest));
    }
  }

  /** Stops a job whose function a has the watermark 4900, and b 900 and a timer at 1000. */
  private void runTwoFunctions() {
    addRecords(first, 5000, 5000, 5000);
    addRecords(second, 1000, 1000, 1000);
    graph =
        pipeline -> {
          addFunction("a", read(pipeline, "first", first));
          addFunction("b", read(pipeline, "second", second));
        };
    submitJob(null);
    stopJob();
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
            new JobSettings(2, 1000, 1, decisions),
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
