package dev.weir.benchmarks.meter;

import dev.weir.tools.DurationConverter;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.OutputReader;
import dev.weir.tools.lag.LagMonitor;
import dev.weir.tools.load.Fleet;
import dev.weir.tools.load.LoadTarget;
import dev.weir.tools.load.Schedule;
import dev.weir.tools.load.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures events per CPU-second under a paced load, after a warm-up. All processes of the engine
 * count, and the broker does not. The engines take turns, each run with new processes and topics.
 */
@Command(
    name = "live",
    description = "Measure the CPU time of a live load, in turns with other checkouts and engines.")
final class LiveBenchmark extends PacedScenario {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);

  @Option(
      names = "--checkpoint-interval",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Default: 1s.")
  Duration checkpointInterval = Duration.ofSeconds(1);

  @Option(
      names = "--warmup",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The load before the measurement. Default: 60s.")
  Duration warmup = Duration.ofSeconds(60);

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The length of the measurement. Default: 60s.")
  Duration duration = Duration.ofSeconds(60);

  @Option(
      names = "--window-close",
      description = "Close all meters' windows in the measurement. Default: after 41 rounds.")
  boolean closesWindow;

  @Option(
      names = "--repeats",
      paramLabel = "N",
      description = "The runs of each engine. Default: ${DEFAULT-VALUE}.")
  int repeatCount = 1;

  @Option(
      names = "--checkout",
      paramLabel = "NAME=DIR",
      description = "Also run this built checkout of Weir. May be repeated.")
  Map<String, Path> checkoutsByName = new LinkedHashMap<>();

  @Option(
      names = "--peer",
      paramLabel = "NAME=COMMAND",
      description =
          "Also run this shell command, with {input}, {output}, {directory} and {interval}"
              + " replaced, until SIGTERM. Its descendants count. May be repeated.")
  Map<String, String> peerCommandsByName = new LinkedHashMap<>();

  @Option(
      names = "--peer-checker",
      paramLabel = "COMMAND",
      description = "Check a peer's output with this command, which gets --input and --output.")
  String peerChecker = "";

  /** The counters at one end of the measurement. */
  private record Counters(long nanos, long eventCount, long billingOffsetCount, CpuSample cpu) {}

  @Override
  void runScenario(Testbed testbed, KafkaLocation kafka, Report report) throws Exception {
    report
        .addValue("scenario", "live")
        .addValue("meters", meterCount)
        .addValue("rate", rate)
        .addValue("interval_ms", checkpointInterval.toMillis())
        .addValue("window_close", closesWindow)
        .addValue("workers", workerCount);
    Map<String, List<Long>> results = new LinkedHashMap<>();
    List<String> uncheckedNames = new ArrayList<>();
    for (int repeat = 0; repeat < repeatCount; repeat++) {
      for (LiveEngine engine : listEngines()) {
        String runName = "%s-%s-%d".formatted(testbed.getRunName(), engine.name(), repeat);
        KafkaLocation input = resolveTopic(kafka, runName + "-readings");
        KafkaLocation output = resolveTopic(kafka, runName);
        Path directory = testbed.getRunDirectory().resolve(engine.name() + "-" + repeat);
        Report runReport = new Report().addValue("engine", engine.name());
        LoadTarget.openTarget(input.toString(), null, null).createPartitions(partitionCount);
        LiveEngine.Instance instance = engine.startJob(testbed, directory, input, output);
        long eventsPerCpuSecond = applyLoad(engine, instance, input, output, runReport);
        instance.stopProcesses();
        System.out.println(runReport.formatJson());
        if (!engine.verifyOutput(testbed, List.of("--input=" + input, "--output=" + output)))
          uncheckedNames.add(engine.name());
        results.computeIfAbsent(engine.name(), _ -> new ArrayList<>()).add(eventsPerCpuSecond);
        deleteTopics(kafka, runName);
        Testbed.deleteEngineData(directory);
      }
    }
    report
        .addValue("events_per_cpu_second", results)
        .addValue("unchecked_engines", uncheckedNames.stream().distinct().toList());
  }

  private List<LiveEngine> listEngines() {
    String interval = checkpointInterval.toMillis() + "ms";
    List<String> jobFlags = addEngineFlags("--checkpoint-interval=" + interval);
    List<LiveEngine> engines = new ArrayList<>();
    Testbed.listLaunchers(checkoutsByName)
        .forEach(
            (name, launcher) ->
                engines.add(
                    new LiveEngine.Checkout(
                        name, launcher, workerCount, clusterFlags, jobFlags, secondChecker)));
    peerCommandsByName.forEach(
        (name, command) ->
            engines.add(
                new LiveEngine.Peer(name, command.replace("{interval}", interval), peerChecker)));
    return engines;
  }

  /** Returns the events per CPU-second, once the whole load is written and published. */
  private long applyLoad(
      LiveEngine engine,
      LiveEngine.Instance instance,
      KafkaLocation input,
      KafkaLocation output,
      Report report)
      throws Exception {
    KafkaLocation billing = resolveTopic(output, output.topic() + ".billing");
    Schedule schedule = new Schedule(Instant.parse(Schedule.DEFAULT_START), ROUND_STEP);
    long firstRound =
        closesWindow ? findFirstRound(schedule, warmup.plus(duration.dividedBy(2))) : 0;
    Workload workload =
        new Workload(
            new Fleet(meterCount, partitionCount, seed, skew),
            schedule,
            dirtyFraction,
            0,
            Duration.ZERO);
    FutureTask<Long> load = startLoad(workload, firstRound, warmup.plus(duration), input);
    long startNanos = System.nanoTime();
    CloseCost closeCost = new CloseCost();
    Thread.sleep(warmup.minusSeconds(1));
    List<LagMonitor.Sample> samples = new ArrayList<>();
    try (KafkaConsumer<byte[], byte[]> consumer = input.createConsumer();
        LagMonitor monitor =
            new LagMonitor(input, OutputReader.openOutput(output.toString(), null))) {
      List<TopicPartition> readings = listPartitions(input);
      List<TopicPartition> billingRows = listPartitions(billing);
      if (billingRows.isEmpty())
        throw new IOException("%s has not created %s".formatted(engine.name(), billing));
      List<Counters> counters = new ArrayList<>();
      List<ProcessHandle> processes = instance.listProcesses();
      for (Duration delay : List.of(Duration.ofSeconds(1), duration)) {
        long endNanos = System.nanoTime() + delay.toNanos();
        while (System.nanoTime() - endNanos < 0) {
          samples.add(monitor.takeSample());
          closeCost.addSample(
              (System.nanoTime() - startNanos) / 1e9, CpuSample.readSeconds(processes));
        }
        counters.add(
            new Counters(
                System.nanoTime(),
                sumEndOffsets(consumer, readings),
                sumEndOffsets(consumer, billingRows),
                CpuSample.readSample(instance.listProcesses())));
      }
      load.get();
      report.addValue(
          "close_cpu_ns_per_meter",
          closeCost.computeCosts(
              listCloseSeconds(schedule, firstRound, warmup.plus(duration)),
              (double) meterCount / rate,
              meterCount));
      if (engine instanceof LiveEngine.Peer) {
        // A peer has no commit records, so its lag is unknown.
        waitUntilIdle(consumer, billingRows);
      } else {
        LagMonitor.Summary lag = LagMonitor.Summary.fromSamples(samples);
        report.addValue("lag_p50", lag.p50()).addValue("lag_max", lag.max());
        waitUntilPublished(monitor);
      }
      return reportCounters(counters.getFirst(), counters.getLast(), report);
    }
  }

  /** An engine that falls behind shows in {@code billing_rows_per_event}. */
  private static long reportCounters(Counters start, Counters end, Report report) {
    long eventCount = end.eventCount() - start.eventCount();
    CpuSample cpu = end.cpu().subtractSample(start.cpu());
    report
        .addThroughput(eventCount, (end.nanos() - start.nanos()) / 1e9, cpu.getSeconds())
        .addValue("kernel_seconds", cpu.kernelSeconds())
        .addValue(
            "billing_rows_per_event",
            (double) (end.billingOffsetCount() - start.billingOffsetCount()) / eventCount)
        .addValue("thread_seconds", cpu.secondsByThreadName());
    return Math.round(eventCount / cpu.getSeconds());
  }

  private static void waitUntilPublished(LagMonitor monitor) throws IOException {
    for (double lag = 1; lag > 0; lag = monitor.takeSample().lagSeconds()) {
      if (lag > CATCH_UP_TIMEOUT.toSeconds())
        throw new IOException("The lag exceeds %d s".formatted(CATCH_UP_TIMEOUT.toSeconds()));
    }
  }

  private void waitUntilIdle(KafkaConsumer<?, ?> consumer, List<TopicPartition> partitions)
      throws InterruptedException {
    long offsetCount;
    do {
      offsetCount = sumEndOffsets(consumer, partitions);
      Thread.sleep(checkpointInterval.multipliedBy(2).plusSeconds(2));
    } while (sumEndOffsets(consumer, partitions) > offsetCount);
  }

  private static List<TopicPartition> listPartitions(KafkaLocation location) {
    return IntStream.range(0, location.countPartitions())
        .mapToObj(partition -> new TopicPartition(location.topic(), partition))
        .toList();
  }

  private static long sumEndOffsets(KafkaConsumer<?, ?> consumer, List<TopicPartition> partitions) {
    return consumer.endOffsets(partitions).values().stream().mapToLong(Long::longValue).sum();
  }
}
