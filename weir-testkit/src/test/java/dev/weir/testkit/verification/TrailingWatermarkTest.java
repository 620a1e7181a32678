package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.DataStream;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.codec.Codecs;
import dev.weir.api.source.EventTime;
import dev.weir.runtime.control.JobState;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.Publication;
import dev.weir.testkit.simulation.SimulatedSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Partition 0 has one time in each window, while partition 1 is silent. Two functions in sequence
 * each emit a window's end when it closes.
 */
final class TrailingWatermarkTest {
  private static final long WINDOW_MILLIS = Duration.ofMinutes(15).toMillis();
  private static final int WINDOW_COUNT = 24;
  private static final long RETURN_TIME = 1000 * WINDOW_MILLIS;

  private final CopyingCluster run = new CopyingCluster(2);

  enum Variant {
    NO_FAULT,
    NO_FIRST_WATERMARK,
    WORKER_LOSS,
    RESCALE,
    END_OF_INPUT
  }

  @ParameterizedTest
  @EnumSource
  void closesHeldWindowsInSeveralCheckpoints(Variant variant) {
    runJob(variant, 50_000);

    List<Long> closedEnds = new ArrayList<>();
    long previousWatermark = Long.MIN_VALUE;
    for (Publication publication : run.output.getPublications()) {
      Long stated = publication.commit().watermark();
      boolean isLast = publication.equals(run.output.getPublications().getLast());
      long watermark = Objects.requireNonNullElse(stated, isLast ? Long.MAX_VALUE : Long.MIN_VALUE);
      List<Long> ends = listEnds(publication, "first");
      closedEnds.addAll(ends);

      assertThat(ends).hasSizeLessThanOrEqualTo(WINDOW_COUNT / 2);
      assertThat(listEnds(publication, "second")).isEqualTo(ends);
      assertThat(closedEnds).isEqualTo(listWindowEnds(watermark));
      if (publication.commit().offsets().get("1") == 2 && watermark < RETURN_TIME) {
        assertThat(watermark).isGreaterThanOrEqualTo(previousWatermark + WINDOW_MILLIS);
        assertThat(closedEnds).as("a window is open").hasSizeLessThan(WINDOW_COUNT);
      }
      previousWatermark = watermark;
    }
    assertThat(previousWatermark)
        .isEqualTo(variant == Variant.END_OF_INPUT ? Long.MAX_VALUE : RETURN_TIME);
  }

  @Test
  void closesWindowsOfFewRecordsAtOnce() {
    runJob(Variant.NO_FAULT, 1000);

    assertThat(run.output.getPublications())
        .anyMatch(publication -> listEnds(publication, "first").size() == WINDOW_COUNT);
  }

  private void runJob(Variant variant, int recordsPerWindow) {
    SimulatedSource<Long> source = run.cluster.addSource(variant == Variant.END_OF_INPUT);
    EventTime<Long> eventTime =
        EventTime.<Long>fromClock(time -> time < 0 ? EventTime.NO_CLOCK : time, Duration.ZERO)
            .withMaxDrift(Duration.ofDays(100));
    run.graph =
        pipeline -> {
          DataStream<Long> ends =
              pipeline
                  .readSource("input", source, eventTime)
                  .filterRecords(time -> time % WINDOW_MILLIS == 1)
                  .flatMapRecords(
                      time -> Collections.nCopies(recordsPerWindow, time - 1 + WINDOW_MILLIS));
          addFunction("second", addFunction("first", ends));
        };
    run.runScript(
        () -> {
          LongStream times =
              LongStream.range(0, WINDOW_COUNT).map(index -> index * WINDOW_MILLIS + 1);
          source.addPartition(
              createEntries(LongStream.concat(times, LongStream.of(RETURN_TIME))),
              Duration.ofSeconds(50).toNanos(),
              WINDOW_COUNT + 1);
          long firstTime = variant == Variant.NO_FIRST_WATERMARK ? -1 : 0;
          source.addPartition(
              createEntries(LongStream.of(firstTime, RETURN_TIME)),
              Duration.ofSeconds(80).toNanos(),
              2);
          run.submitJob(3);
          assertThat(run.loop.waitUntil(() -> countRows() > 0, Duration.ofMinutes(2))).isTrue();
          if (variant == Variant.WORKER_LOSS)
            run.cluster.restartNode("worker1", Duration.ofSeconds(3));
          if (variant == Variant.RESCALE)
            run.sendRequest(
                control -> control.upgradeJob(CopyingCluster.createSubmission(2, Map.of())));
          run.waitForStatus(
              job ->
                  variant == Variant.END_OF_INPUT
                      ? job.state() == JobState.FINISHED
                      : countRows() == WINDOW_COUNT);
        });
  }

  private int countRows() {
    return CountingCluster.readRows(run.output, "second").size();
  }

  private static DataStream<Long> addFunction(String name, DataStream<Long> ends) {
    DataStream<Long> closed =
        ends.partitionByLongKey(end -> end, Codecs.LONG)
            .applyFunction(name, _ -> new EndFunction());
    closed.mapRecords(CopyingCluster.Row::new).writeAppends(name, CopyingCluster.Row.class);
    return closed;
  }

  private static final class EndFunction implements KeyedFunction<Long, Long, Long> {
    @Override
    public void processRecord(Long end, KeyedContext<Long, Long> context) {
      context.registerTimer(end);
    }

    @Override
    public void processTimer(long timestamp, KeyedContext<Long, Long> context) {
      context.emitRecord(timestamp);
    }
  }

  private static List<Long> listWindowEnds(long watermark) {
    return LongStream.rangeClosed(1, WINDOW_COUNT)
        .map(index -> index * WINDOW_MILLIS)
        .filter(end -> end <= watermark)
        .boxed()
        .toList();
  }

  private static List<Long> listEnds(Publication publication, String stream) {
    return publication.getRows(stream).stream().map(row -> (Long) row.getFirst()).sorted().toList();
  }

  private static List<LogEntry<Long>> createEntries(LongStream times) {
    return times.<LogEntry<Long>>mapToObj(LogEntry.Valid::new).toList();
  }
}
