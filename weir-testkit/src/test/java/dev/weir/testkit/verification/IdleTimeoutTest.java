package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.DataStream;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.ClockAdvance;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.testkit.simulation.FaultInjector;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.Publication;
import dev.weir.testkit.simulation.SimulatedSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records are their own times. The job writes each with the watermark that it had. */
final class IdleTimeoutTest {
  private static final int BUSY_RECORD_COUNT = 240;
  private static final Duration DURATION = Duration.ofMinutes(4);
  private static final EventTime<Long> EVENT_TIME =
      EventTime.<Long>fromClock(time -> time, Duration.ZERO).withIdleTimeout(Duration.ofSeconds(5));

  record Row(long time, long watermark) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void rowsFollowFromInputAndAdvancesUnderFaults(long seed) {
    CopyingCluster run = new CopyingCluster(3, 64 << 20, seed);
    run.graph = pipeline -> writeRows(pipeline.readSource("input", run.input, EVENT_TIME));
    run.runScript(
        () -> {
          addBusyPartition(run.input);
          // It ends first, because no clock advances once all partitions are idle.
          run.input.addPartition(listTimes(1, 8, 30_000), DURATION.minusMinutes(1).toNanos(), 4);
          run.input.addPartition(List.of(), 1, 1);
          run.submitJob(3);
          new FaultInjector(run.cluster).startFaults(DURATION.dividedBy(2));
          run.sleepFor(DURATION.plus(FaultInjector.getMaxFaultDuration()));
          waitForLastBusyTime(run);
        });

    assertThat(listAdvances(run).stream().map(ClockAdvance::partition)).contains("1", "2");
    checkPublications(run);
  }

  @Test
  void unreachablePartitionIsNotIdle() {
    CopyingCluster run = new CopyingCluster(1);
    SimulatedSource<Long> silent = run.cluster.addSource(false);
    AtomicBoolean isReachable = new AtomicBoolean();
    var source =
        CopyingCluster.<Source<Long>>interceptMethod(
            Source.class,
            silent,
            "openReader",
            (_, openReader) ->
                CopyingCluster.interceptMethod(
                    SourceReader.class,
                    (SourceReader<?>) openReader.call(),
                    "findEndAge",
                    (_, findEndAge) -> isReachable.get() ? findEndAge.call() : Optional.empty()));
    run.graph =
        pipeline ->
            writeRows(
                pipeline
                    .readSource("input", run.input, EVENT_TIME.withIdleTimeout(null))
                    .unionWith(pipeline.readSource("commands", source, EVENT_TIME)));
    run.runScript(
        () -> {
          addBusyPartition(run.input);
          silent.addPartition(List.of(), 1, 1);
          run.submitJob(2);
          run.sleepFor(DURATION);
          assertThat(listAdvances(run)).isEmpty();

          isReachable.set(true);
          waitForLastBusyTime(run);
        });

    assertThat(listAdvances(run))
        .containsExactly(new ClockAdvance("commands/0", 0, (BUSY_RECORD_COUNT - 1) * 1000L));
  }

  @Test
  void sourceWithoutEventTimeHoldsNoIdleSourceBack() {
    CopyingCluster run = new CopyingCluster(1);
    SimulatedSource<Long> silent = run.cluster.addSource(false);
    SimulatedSource<Long> untimed = run.cluster.addSource(false);
    run.graph =
        pipeline -> {
          writeRows(
              pipeline
                  .readSource("input", run.input, EVENT_TIME.withIdleTimeout(null))
                  .unionWith(pipeline.readSource("commands", silent, EVENT_TIME)));
          pipeline
              .readSource("untimed", untimed)
              .mapRecords(CopyingCluster.Row::new)
              .writeAppends("others", CopyingCluster.Row.class);
        };
    run.runScript(
        () -> {
          addBusyPartition(run.input);
          silent.addPartition(List.of(), 1, 1);
          untimed.addPartition(List.of(), 1, 1);
          run.submitJob(2);
          run.sleepFor(Duration.ofSeconds(30));
        });
    assertThat(listAdvances(run))
        .isNotEmpty()
        .allMatch(advance -> advance.partition().equals("commands/0"));
  }

  @Test
  void clocksStayWhileAllPartitionsAreIdle() {
    CopyingCluster run = new CopyingCluster(1);
    run.graph = pipeline -> writeRows(pipeline.readSource("input", run.input, EVENT_TIME));
    run.runScript(
        () -> {
          run.input.addPartition(listTimes(100, 1, 0), 1, 1);
          run.input.addPartition(listTimes(900, 1, 0), 1, 1);
          run.submitJob(1);
          run.sleepFor(Duration.ofMinutes(1));
        });

    assertThat(listAdvances(run)).isEmpty();
    assertThat(run.output.getPublications().getLast().commit().watermark()).isEqualTo(100);
  }

  /** Replays the input and the listed advances, and compares each publication with the result. */
  private static void checkPublications(CopyingCluster run) {
    Map<Integer, Long> clocks = new HashMap<>();
    int[] offsets = new int[run.input.getPartitionCount()];
    for (Publication publication : run.output.getPublications()) {
      CommitRecord commit = publication.commit();
      List<List<Object>> expectedRows = new ArrayList<>();
      for (int partition = 0; partition < offsets.length; partition++) {
        String name = Integer.toString(partition);
        for (; ; offsets[partition]++) {
          for (ClockAdvance advance : commit.advances()) {
            if (advance.partition().equals(name) && advance.offset() == offsets[partition])
              clocks.merge(partition, advance.clock(), Math::max);
          }
          if (offsets[partition] == commit.offsets().get(name)) break;
          long time =
              ((LogEntry.Valid<Long>) run.input.getEntries(partition).get(offsets[partition]))
                  .value();
          expectedRows.add(List.of(time, clocks.merge(partition, time, Math::max)));
        }
      }
      assertThat(publication.getRows("rows")).containsExactlyInAnyOrderElementsOf(expectedRows);
      long lowestClock =
          IntStream.range(0, offsets.length)
              .mapToLong(partition -> clocks.getOrDefault(partition, Long.MIN_VALUE))
              .min()
              .orElseThrow();
      assertThat(commit.watermark()).isEqualTo(lowestClock == Long.MIN_VALUE ? null : lowestClock);
    }
  }

  private static void waitForLastBusyTime(CopyingCluster run) {
    Long expected = (BUSY_RECORD_COUNT - 1) * 1000L;
    run.waitForStatus(
        _ -> expected.equals(run.output.getPublications().getLast().commit().watermark()));
  }

  private static List<ClockAdvance> listAdvances(CopyingCluster run) {
    return run.output.getPublications().stream()
        .flatMap(publication -> publication.commit().advances().stream())
        .toList();
  }

  private static void addBusyPartition(SimulatedSource<Long> source) {
    source.addPartition(
        listTimes(0, BUSY_RECORD_COUNT, 1000), DURATION.toNanos(), BUSY_RECORD_COUNT);
  }

  private static List<LogEntry<Long>> listTimes(long firstTime, int count, long stepMillis) {
    return LongStream.range(0, count)
        .<LogEntry<Long>>mapToObj(index -> new LogEntry.Valid<>(firstTime + index * stepMillis))
        .toList();
  }

  private static void writeRows(DataStream<Long> times) {
    times
        .partitionByLongKey(time -> time, Codecs.LONG)
        .applyFunction("copy", _ -> new WatermarkFunction())
        .writeAppends("rows", Row.class);
  }

  private static final class WatermarkFunction implements KeyedFunction<Long, Long, Row> {
    @Override
    public void processRecord(Long time, KeyedContext<Long, Row> context) {
      context.emitRecord(new Row(time, context.getRecordWatermark()));
    }
  }
}
