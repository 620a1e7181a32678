package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.JobArguments;
import dev.weir.api.JobHaltedException;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.Sinks;
import dev.weir.api.source.Source;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * A cluster, by default with one worker, whose jobs count numbers by key. No checker observes its
 * stores, so a test may damage them. The job flags {@code output}, {@code counts-output}, {@code
 * second-output} and {@code second-input} name connectors, and {@code second-function} counts the
 * second input too. {@code second-state} adds an unused state.
 */
final class CountingCluster implements AutoCloseable {
  static final String JOB_NAME = "counts";
  static final int KEY_COUNT = 2000;
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  record Row(long number, long count) {}

  final EventLoop loop = new EventLoop(1, false);
  final Map<String, Sink> sinksByName = new HashMap<>();
  final Map<String, Source<Long>> sourcesByName = new HashMap<>();
  private final List<SimulatedCluster> clusters = new ArrayList<>();
  private final SimulatedSource<Long> source;
  SimulatedCluster cluster;

  /** If it is positive, a record emits this many rows, which spill, and then halts the job. */
  int burstRowCount;

  CountingCluster(long diskBudgetBytes) {
    this(16 << 20, diskBudgetBytes);
  }

  CountingCluster(long memoryBudgetBytes, long diskBudgetBytes) {
    this(new ClusterSettings(1, 1, 1, memoryBudgetBytes, diskBudgetBytes, 256 << 10));
  }

  CountingCluster(ClusterSettings settings) {
    cluster = new SimulatedCluster(loop, settings);
    clusters.add(cluster);
    source = cluster.addSource(false);
  }

  /** Runs {@code script} when each key has been counted once, in the output {@code main}. */
  void runScript(Runnable script) {
    SimulatedSink sink = addSink("main");
    startCluster(cluster);
    loop.runScenario(
        () -> {
          addNumbers(0, KEY_COUNT, Duration.ofMillis(1));
          submitJob(JOB_NAME, Map.of(), null);
          waitForRows(sink, KEY_COUNT);
          script.run();
        });
  }

  SimulatedSink addSink(String name) {
    SimulatedSink sink = cluster.addSink(new SimulatedSink.Settings(1, false, 1));
    sinksByName.put(name, sink);
    return sink;
  }

  SimulatedSink getSink() {
    return (SimulatedSink) sinksByName.get("main");
  }

  /** Returns a cluster with a copy of the metadata, the same snapshot store and empty disks. */
  SimulatedCluster createCopy() {
    clusters.add(cluster.createCopy(true));
    return clusters.getLast();
  }

  /** Ends the processes of the current cluster, and directs all requests to {@code next}. */
  void switchCluster(SimulatedCluster next) {
    cluster.stopNodes();
    startCluster(next);
  }

  private void startCluster(SimulatedCluster next) {
    cluster = next;
    cluster.startNodes((_, arguments) -> buildPipeline(arguments));
  }

  /** Adds a partition, whose numbers become readable during {@code duration}. */
  void addNumbers(long start, long end, Duration duration) {
    source.addPartition(listEntries(start, end), duration.toNanos(), 200);
  }

  /** Adds a partition that leaves current rows in every run, so that only a merge drops runs. */
  void addRandomKeys(int count, Duration duration) {
    List<LogEntry<Long>> entries =
        new SplittableRandom(count)
            .longs(count, 0, KEY_COUNT)
            .<LogEntry<Long>>mapToObj(LogEntry.Valid::new)
            .toList();
    source.addPartition(entries, duration.toNanos(), 200);
  }

  static List<LogEntry<Long>> listEntries(long start, long end) {
    return LongStream.range(start, end).<LogEntry<Long>>mapToObj(LogEntry.Valid::new).toList();
  }

  private Pipeline buildPipeline(JobArguments arguments) {
    boolean hasSecondState = arguments.getSetting("second-state", "false", Boolean::parseBoolean);
    Sinks sinks = new Sinks(sinksByName.get(arguments.getSetting("output", "main", name -> name)));
    Sink countsSink = sinksByName.get(arguments.getSetting("counts-output", "", name -> name));
    if (countsSink != null) sinks = sinks.withSink("counts", countsSink);
    Sink secondSink = sinksByName.get(arguments.getSetting("second-output", "", name -> name));
    Pipeline pipeline =
        new Pipeline(secondSink == null ? sinks : sinks.withSink("second-rows", secondSink));
    pipeline
        .readSource("input", source)
        .partitionByKey(number -> number % KEY_COUNT, Codecs.LONG, Codecs.LONG)
        .applyFunction(
            "counter",
            registry -> {
              ValueState<Long> countState = registry.declareValueState("count", Codecs.LONG);
              if (hasSecondState) registry.declareValueState("second", Codecs.LONG);
              return (KeyedFunction<Long, Long, Row>)
                  (number, context) -> {
                    for (int index = 0; index < burstRowCount; index++)
                      context.emitRecord(new Row(number, index));
                    if (burstRowCount > 0) throw new JobHaltedException("Halted after the burst");
                    countState.setValue(countState.getValueOrDefault(0L) + 1);
                    context.emitRecord(new Row(number, countState.getValueOrDefault(0L)));
                  };
            })
        .writeAppends("counts", Row.class);
    Source<Long> second = sourcesByName.get(arguments.getSetting("second-input", "", name -> name));
    if (second != null) {
      var numbers = pipeline.readSource("second", second);
      if (arguments.getSetting("second-function", "false", Boolean::parseBoolean))
        numbers
            .partitionByKey(_ -> 0L, Codecs.LONG, Codecs.LONG)
            .applyFunction("total", CountingCluster::createTotalFunction)
            .writeAppends("second-rows", Row.class);
      else numbers.mapRecords(number -> new Row(number, 0)).writeAppends("second-rows", Row.class);
    }
    return pipeline;
  }

  private static KeyedFunction<Long, Long, Row> createTotalFunction(StateRegistry registry) {
    ValueState<Long> totalState = registry.declareValueState("total", Codecs.LONG);
    return (number, context) -> {
      totalState.setValue(totalState.getValueOrDefault(0L) + 1);
      context.emitRecord(new Row(number, totalState.getValueOrDefault(0L)));
    };
  }

  void submitJob(String name, Map<String, String> flags, SavepointOrigin origin) {
    submitJob(name, flags, origin, 1);
  }

  void submitJob(
      String name, Map<String, String> flags, SavepointOrigin origin, int minWorkerCount) {
    JobSubmission submission =
        new JobSubmission(
            name,
            new JobDefinition(JOB_NAME, null, flags, "/", Map.of()),
            new JobSettings(minWorkerCount, 1000, minWorkerCount, Map.of()),
            true,
            origin);
    sendRequest(control -> control.submitJob(submission).thenApply(_ -> true));
  }

  void resumeJob() {
    submitJob(JOB_NAME, Map.of(), null);
  }

  long stopJob() {
    return sendRequest(control -> control.stopJob(JOB_NAME));
  }

  long createSavepoint() {
    return sendRequest(control -> control.createSavepoint(JOB_NAME));
  }

  void cancelJob() {
    sendRequest(control -> control.cancelJob(JOB_NAME).thenApply(_ -> true));
  }

  <T> T sendRequest(Function<ClusterControl, CompletableFuture<T>> request) {
    ClusterClient client = new ClusterClient(cluster);
    assertThat(loop.waitUntil(() -> client.findStatus().isPresent(), TIMEOUT)).isTrue();
    return client.sendRequest(request, TIMEOUT).orElseThrow();
  }

  /** Copies the stopped job's objects, and last its manifest, as an import has them. */
  SavepointOrigin storeAsImport(String name, long savepoint) {
    sleepFor(Duration.ofSeconds(5));
    SavepointOrigin origin =
        new SavepointOrigin(SavepointOrigin.IMPORT_ID_PREFIX + name, savepoint, false, true);
    ObjectStore source =
        cluster.getStoredObjects().withPrefix(JobRecord.getPrefix(readRecord().id()));
    ObjectStore target =
        cluster.getStoredObjects().withPrefix(JobRecord.getPrefix(origin.jobName()));
    try {
      for (ObjectInfo object : source.listObjects(ObjectNames.DATA_PREFIX)) {
        if (!ObjectNames.isManifestName(object.name()))
          target.putObject(object.name(), source.getObject(object.name()));
      }
      String manifestObject = readRecord().checkpoints().saved().manifestObject();
      target.putObject(manifestObject, source.getObject(manifestObject));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return origin;
  }

  void shareImport(SavepointOrigin origin) {
    try {
      cluster
          .getStoredObjects()
          .putObject(
              JobRecord.getPrefix(origin.jobName())
                  + SavepointOrigin.SHARED_IMPORT_PREFIX
                  + "marker",
              new byte[1]);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  JobRecord readRecord() {
    return readRecord(JOB_NAME);
  }

  JobRecord readRecord(String jobName) {
    String key = JobRecord.getKey(jobName);
    try {
      return JobRecord.FORMAT.decodeDocument(
          key, cluster.getMetadata().createBackup().get(key).value());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  JobStatus waitForStatus(Predicate<JobStatus> condition) {
    ClusterClient client = new ClusterClient(cluster);
    loop.waitUntil(() -> client.findJobStatus(JOB_NAME).filter(condition).isPresent(), TIMEOUT);
    JobStatus status = client.findJobStatus(JOB_NAME).orElseThrow();
    assertThat(condition.test(status)).as("%s: %s", status.state(), status.message()).isTrue();
    return status;
  }

  /** Checks that the numbers below {@code rowCount} are published once, with correct counts. */
  void waitForRows(SimulatedSink sink, int rowCount) {
    waitForStatus(_ -> readRows(sink, "counts").size() >= rowCount);
    assertThat(readRows(sink, "counts"))
        .isEqualTo(
            LongStream.range(0, rowCount)
                .mapToObj(number -> List.<Object>of(number, number / KEY_COUNT + 1))
                .toList());
  }

  static List<List<Object>> readRows(SimulatedSink sink, String stream) {
    return sink.getPublications().stream()
        .flatMap(publication -> publication.getRows(stream).stream())
        .toList();
  }

  void sleepFor(Duration duration) {
    loop.sleepFor(duration.toNanos());
  }

  @Override
  public void close() {
    clusters.forEach(SimulatedCluster::close);
  }
}
