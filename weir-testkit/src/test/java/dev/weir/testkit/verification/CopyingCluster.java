package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.TableChange;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.Sink;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.Source;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster with two coordinators, whose job copies numbers. A test may replace the job's parts.
 */
final class CopyingCluster {
  static final String JOB_NAME = "copy";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  record Row(long number) {}

  /** Runs in place of a method. {@code original} calls that method. */
  interface Interceptor {
    Object interceptCall(Object[] arguments, Callable<Object> original) throws Exception;
  }

  final EventLoop loop;
  final SimulatedCluster cluster;
  final ClusterClient client;
  final SimulatedSource<Long> input;
  final SimulatedSink output;
  final SimulatedSource<TableChange<Long, Long>> table;
  Source<Long> source;
  Sink sink;
  LongConsumer recordObserver = _ -> {};

  /** If set, each record requests a checkpoint callback, which passes its key to this. */
  @Nullable LongConsumer callbackObserver;

  /** Replaces {@link #sink} for the job with that working directory. */
  final Map<String, Sink> sinksByDirectory = new HashMap<>();

  /** Adds the operators of the job. */
  Consumer<Pipeline> graph = this::addCopyFunction;

  boolean hasTable;
  boolean hasEventTime;

  CopyingCluster(int workerCount) {
    this(workerCount, 64 << 20);
  }

  CopyingCluster(int workerCount, long stagedOutputLimitBytes) {
    this(workerCount, stagedOutputLimitBytes, 1);
  }

  CopyingCluster(int workerCount, long stagedOutputLimitBytes, long seed) {
    loop = new EventLoop(seed, false);
    cluster =
        new SimulatedCluster(
            loop, new ClusterSettings(2, workerCount, 1, 16 << 20, 0, stagedOutputLimitBytes));
    client = new ClusterClient(cluster);
    input = cluster.addSource(false);
    output = cluster.addSink(new SimulatedSink.Settings(1, false, 1));
    table = cluster.addSource(false);
    source = input;
    sink = output;
  }

  static <T> T interceptMethod(
      Class<? super T> type, T target, String name, Interceptor interceptor) {
    @SuppressWarnings("unchecked")
    T proxy =
        (T)
            Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) -> {
                  Callable<Object> original = () -> method.invoke(target, arguments);
                  try {
                    return method.getName().equals(name)
                        ? interceptor.interceptCall(arguments, original)
                        : original.call();
                  } catch (InvocationTargetException exception) {
                    throw exception.getCause();
                  }
                });
    return proxy;
  }

  /** Runs {@code script} when the workers have connected. */
  void runScript(Runnable script) {
    try (cluster) {
      cluster.startNodes(
          (definition, _) -> {
            Pipeline pipeline =
                new Pipeline(sinksByDirectory.getOrDefault(definition.workingDirectory(), sink));
            graph.accept(pipeline);
            return pipeline;
          });
      loop.runScenario(
          () -> {
            table.addPartition(List.of(), 1, 1);
            sleepFor(Duration.ofSeconds(15));
            script.run();
          });
    }
  }

  private void addCopyFunction(Pipeline pipeline) {
    var keyed =
        (hasEventTime
                ? pipeline.readSource(
                    "input", source, EventTime.fromClock(number -> number, Duration.ZERO))
                : pipeline.readSource("input", source))
            .partitionByKey(number -> number, Codecs.LONG, Codecs.LONG);
    if (hasTable)
      keyed = keyed.connectTable(pipeline.readKeyedTable("table", table, Long.class, Long.class));
    keyed.applyFunction("copy", _ -> new CopyFunction()).writeAppends("rows", Row.class);
  }

  /**
   * Adds a partition with the numbers below {@code count}, which arrive during {@code duration}.
   */
  void addNumbers(int count, Duration duration) {
    input.addPartition(CountingCluster.listEntries(0, count), duration.toNanos(), count);
  }

  static JobSubmission createSubmission(int parallelism, Map<String, Boolean> decisions) {
    return new JobSubmission(
        JOB_NAME,
        new JobDefinition(JOB_NAME, null, Map.of(), "/", Map.of()),
        new JobSettings(parallelism, 1000, 1, decisions),
        false,
        null);
  }

  void submitJob(int parallelism) {
    sendRequest(control -> control.submitJob(createSubmission(parallelism, Map.of())));
  }

  void sendRequest(Function<ClusterControl, CompletableFuture<?>> request) {
    assertThat(client.sendRequest(control -> request.apply(control).thenApply(_ -> true), TIMEOUT))
        .isPresent();
  }

  /** Returns the current leader, which a test can still call after it has been replaced. */
  ClusterControl getLeader() {
    return client.sendRequest(CompletableFuture::completedFuture, TIMEOUT).orElseThrow();
  }

  String getLeaderName() {
    return client.findStatus().orElseThrow().coordinators().getFirst().name();
  }

  JobStatus getStatus() {
    return client.findJobStatus(JOB_NAME).orElseThrow();
  }

  JobStatus waitForStatus(Predicate<JobStatus> condition) {
    assertThat(
            loop.waitUntil(
                () -> client.findJobStatus(JOB_NAME).filter(condition).isPresent(), TIMEOUT))
        .as("%s", client.findJobStatus(JOB_NAME).map(JobStatus::message))
        .isTrue();
    return getStatus();
  }

  void waitForRows(int count) {
    waitForStatus(_ -> CountingCluster.readRows(output, "rows").size() >= count);
    assertThat(
            CountingCluster.readRows(output, "rows").stream()
                .map(row -> (Long) row.getFirst())
                .sorted()
                .toList())
        .isEqualTo(LongStream.range(0, count).boxed().toList());
  }

  void sleepFor(Duration duration) {
    loop.sleepFor(duration.toNanos());
  }

  private final class CopyFunction implements KeyedFunction<Long, Long, Row> {
    @Override
    public void processRecord(Long number, KeyedContext<Long, Row> context) {
      recordObserver.accept(number);
      context.emitRecord(new Row(number));
      if (callbackObserver != null) context.requestCheckpointCallback();
    }

    @Override
    public void processCheckpoint(KeyedContext<Long, Row> context) {
      Objects.requireNonNull(callbackObserver).accept(context.getKey());
    }
  }
}
