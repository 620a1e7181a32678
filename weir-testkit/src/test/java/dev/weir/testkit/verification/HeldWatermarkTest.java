package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.DataStream;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedStream;
import dev.weir.api.Pipeline;
import dev.weir.api.TwoInputFunction;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Sink;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobStatus.WatermarkStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.testkit.JobHarness;
import dev.weir.testkit.TestInput;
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
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Jobs with two sources, "orders" and "prices", in which one holds a watermark back. */
final class HeldWatermarkTest {
  private static final long HOUR = 3_600_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final EventTime<Long> EVENT_TIME =
      EventTime.fromClock(Long::longValue, Duration.ZERO);
  private static final RowFormat<Long> FORMAT =
      new RowFormat<Long>().withLong("time", time -> time);

  enum Topology {
    TWO_INPUTS,
    UNION,
    THROUGH_FUNCTION,
    SEPARATE
  }

  @ParameterizedTest
  @EnumSource(names = "SEPARATE", mode = EnumSource.Mode.EXCLUDE)
  void refusesFunctionWhoseSourcesDifferInHavingEventTime(Topology topology) {
    TestInput<Long> orders = TestInput.fromRecords(List.of(HOUR));
    TestInput<Long> prices = TestInput.fromRecords(List.of(HOUR));
    JobHarness harness =
        JobHarness.forPipeline(
            connectors -> {
              Pipeline pipeline = new Pipeline(connectors.getSink());
              connectStreams(
                  topology,
                  pipeline.readSource("orders", connectors.getSource(orders), EVENT_TIME),
                  pipeline.readSource("prices", connectors.getSource(prices)));
              return pipeline;
            });

    assertThatThrownBy(harness::runJob)
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("\"join\"", "\"orders\"", "\"prices\"", "EventTime");
  }

  @Test
  void namesSourceThatHasHadNoRecord() {
    JobStatus status = runJob(Topology.THROUGH_FUNCTION, true, true, List.of());

    assertThat(status.message())
        .isEqualTo(
            "Partition 0 of prices holds the job watermark back: it has had too few records to start its clock.");
    assertThat(status.watermarks())
        .contains(new WatermarkStatus("join", Long.MIN_VALUE, "prices", 0, 2 * HOUR));
  }

  @Test
  void namesSourceThatIsBehindAnother() {
    JobStatus status = runJob(Topology.TWO_INPUTS, true, true, List.of(HOUR));

    assertThat(status.message())
        .isEqualTo(
            "Partition 0 of prices holds the job watermark back: its watermark is 1970-01-01T01:00:00Z.");
    assertThat(status.watermarks())
        .containsExactly(
            new WatermarkStatus("orders", 2 * HOUR, "orders", 0, 2 * HOUR),
            new WatermarkStatus("prices", HOUR, "prices", 0, HOUR),
            new WatermarkStatus("join", HOUR, "prices", 0, 2 * HOUR));
  }

  @Test
  void reportsJobWithoutEventTimeAsHealthy() {
    assertThat(runJob(Topology.TWO_INPUTS, false, false, List.of(HOUR)).message())
        .isEqualTo("Nothing holds the job up.");
  }

  @Test
  void ignoresSourceThatFeedsNoFunction() {
    JobStatus status = runJob(Topology.SEPARATE, true, false, List.of(HOUR));

    assertThat(status.message()).isEqualTo("Nothing holds the job up.");
    assertThat(status.watermarks())
        .contains(new WatermarkStatus("join", 2 * HOUR, "orders", 0, 2 * HOUR));
  }

  @ParameterizedTest
  @EnumSource
  void pausesSourceThatIsAheadOfABacklogOfTheSameFunction(Topology topology) {
    for (boolean isOrdersAhead : List.of(false, true)) {
      List<Long> times = LongStream.rangeClosed(1, 5000).map(hour -> hour * HOUR).boxed().toList();
      Function<SimulatedCluster, Source<Long>> fast = cluster -> createSource(cluster, times);
      Function<SimulatedCluster, Source<Long>> stalled = HeldWatermarkTest::createStalledSource;

      long offsetCount =
          runJob(
                  topology,
                  true,
                  true,
                  isOrdersAhead ? fast : stalled,
                  isOrdersAhead ? stalled : fast)
              .consumedOffsetCount();

      if (topology == Topology.SEPARATE) assertThat(offsetCount).isEqualTo(times.size());
      else assertThat(offsetCount).isBetween(1L, times.size() / 2L);
    }
  }

  /** Returns a source with a backlog whose fetch never completes. */
  private static Source<Long> createStalledSource(SimulatedCluster cluster) {
    return CopyingCluster.interceptMethod(
        Source.class,
        createSource(cluster, List.of(HOUR)),
        "openReader",
        (_, original) ->
            CopyingCluster.interceptMethod(
                SourceReader.class,
                (SourceReader<?>) original.call(),
                "readRecords",
                (_, _) -> ReadStatus.FETCHING));
  }

  /** Runs endless input with one order, and returns the status once all of it is saved. */
  private static JobStatus runJob(
      Topology topology, boolean hasOrderTime, boolean hasPriceTime, List<Long> priceTimes) {
    JobStatus status =
        runJob(
            topology,
            hasOrderTime,
            hasPriceTime,
            cluster -> createSource(cluster, List.of(2 * HOUR)),
            cluster -> createSource(cluster, priceTimes));
    assertThat(status.consumedOffsetCount()).isEqualTo(1 + priceTimes.size());
    return status;
  }

  private static JobStatus runJob(
      Topology topology,
      boolean hasOrderTime,
      boolean hasPriceTime,
      Function<SimulatedCluster, Source<Long>> orderFactory,
      Function<SimulatedCluster, Source<Long>> priceFactory) {
    EventLoop loop = new EventLoop(1, false);
    AtomicReference<JobStatus> status = new AtomicReference<>();
    try (SimulatedCluster cluster =
        new SimulatedCluster(loop, new ClusterSettings(1, 1, 1, 64 << 20, 0, 64 << 20))) {
      Source<Long> orders = orderFactory.apply(cluster);
      Source<Long> prices = priceFactory.apply(cluster);
      Sink sink = cluster.addSink(new SimulatedSink.Settings(2, true, 1));
      cluster.startNodes(
          (_, _) -> {
            Pipeline pipeline = new Pipeline(sink);
            connectStreams(
                topology,
                readSource(pipeline, "orders", orders, hasOrderTime),
                readSource(pipeline, "prices", prices, hasPriceTime));
            return pipeline;
          });
      ClusterClient client = new ClusterClient(cluster);
      JobSubmission submission =
          new JobSubmission(
              "job",
              new JobDefinition("job", null, Map.of(), "/", Map.of()),
              new JobSettings(2, 1000, 1, Map.of()),
              false,
              null);
      loop.runScenario(
          () -> {
            assertThat(loop.waitUntil(() -> client.findStatus().isPresent(), TIMEOUT)).isTrue();
            client.sendRequest(control -> control.submitJob(submission), TIMEOUT);
            loop.sleepFor(TIMEOUT.toNanos());
            status.set(client.findJobStatus("job").orElseThrow());
          });
    }
    return status.get();
  }

  private static Source<Long> createSource(SimulatedCluster cluster, List<Long> times) {
    SimulatedSource<Long> source = cluster.addSource(false);
    source.addPartition(
        times.stream().<LogEntry<Long>>map(LogEntry.Valid::new).toList(), 1, times.size());
    return source;
  }

  private static DataStream<Long> readSource(
      Pipeline pipeline, String name, Source<Long> source, boolean hasEventTime) {
    return hasEventTime
        ? pipeline.readSource(name, source, EVENT_TIME)
        : pipeline.readSource(name, source);
  }

  private static void connectStreams(
      Topology topology, DataStream<Long> orders, DataStream<Long> prices) {
    DataStream<Long> results =
        switch (topology) {
          case TWO_INPUTS -> joinStreams(orders, prices);
          case UNION -> forwardRecords("join", orders.unionWith(prices));
          case THROUGH_FUNCTION -> joinStreams(orders, forwardRecords("forward", prices));
          case SEPARATE -> forwardRecords("join", orders).unionWith(prices);
        };
    results.writeAppends("results", FORMAT);
  }

  private static DataStream<Long> forwardRecords(String name, DataStream<Long> stream) {
    return partitionStream(stream)
        .<Long>applyFunction(name, _ -> (time, context) -> context.emitRecord(time));
  }

  private static DataStream<Long> joinStreams(DataStream<Long> first, DataStream<Long> second) {
    return partitionStream(first)
        .applyTwoInputFunction("join", partitionStream(second), _ -> new TimerFunction());
  }

  private static KeyedStream<Long, Long> partitionStream(DataStream<Long> stream) {
    return stream.partitionByKey(_ -> 0L, Long.class, Long.class);
  }

  private static final class TimerFunction implements TwoInputFunction<Long, Long, Long, Long> {
    @Override
    public void processFirst(Long time, KeyedContext<Long, Long> context) {
      context.registerTimer(time);
    }

    @Override
    public void processSecond(Long time, KeyedContext<Long, Long> context) {}

    @Override
    public void processTimer(long timestamp, KeyedContext<Long, Long> context) {
      context.emitRecord(timestamp);
    }
  }
}
