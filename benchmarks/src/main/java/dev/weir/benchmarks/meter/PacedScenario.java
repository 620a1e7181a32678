package dev.weir.benchmarks.meter;

import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.load.LoadGenerator;
import dev.weir.tools.load.LoadTarget;
import dev.weir.tools.load.Schedule;
import dev.weir.tools.load.Workload;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import picocli.CommandLine.Option;

/** The flags and the load of the scenarios that write readings at a fixed rate to a cluster. */
abstract class PacedScenario extends Scenario {
  static final Duration ROUND_STEP = Duration.ofSeconds(15);
  static final Duration WINDOW = Duration.ofMinutes(15);

  @Option(names = "--meters", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int meterCount = 3_000_000;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Readings per second. Default: ${DEFAULT-VALUE}.")
  int rate = 200_000;

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "The cores of all engine processes. Default: ${DEFAULT-VALUE}.")
  int coreCount = 16;

  @Option(names = "--workers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int workerCount = 4;

  @Override
  final int getEngineCoreCount() {
    return coreCount;
  }

  /** Returns the round with which a load starts, so that windows close {@code delay} later. */
  final long findFirstRound(Schedule schedule, Duration delay) {
    return Math.max(0, findClosingRound(schedule) - countRounds(delay));
  }

  /** Returns the seconds after the start of a load at which all meters' windows close. */
  final List<Double> listCloseSeconds(Schedule schedule, long firstRound, Duration duration) {
    return LongStream.iterate(
            findClosingRound(schedule) - firstRound,
            round -> round < countRounds(duration),
            round -> round + WINDOW.dividedBy(ROUND_STEP))
        .mapToObj(round -> (double) round * meterCount / rate)
        .toList();
  }

  /** Starts to write whole rounds for {@code duration}. The result is the number of records. */
  final FutureTask<Long> startLoad(
      Workload workload, long firstRound, Duration duration, KafkaLocation input) {
    LoadGenerator generator = new LoadGenerator(workload, firstRound, countRounds(duration), rate);
    FutureTask<Long> load =
        new FutureTask<>(
            () ->
                generator.writeLoad(
                    LoadTarget.openTarget(input.toString(), null, null),
                    0,
                    1,
                    Math.ceilDiv(rate, 100_000)));
    Thread.ofPlatform().daemon().name("load").start(load);
    return load;
  }

  final long countRounds(Duration duration) {
    return Math.ceilDiv(duration.toSeconds() * rate, meterCount);
  }

  /** A window's second round arrives 30 s after its start, which is the job's allowed delay. */
  private static long findClosingRound(Schedule schedule) {
    long windowIndex = schedule.computeTimestamp(0) / WINDOW.toMillis();
    return schedule.findFirstRound((windowIndex + 1) * WINDOW.toMillis()) + 1;
  }
}
