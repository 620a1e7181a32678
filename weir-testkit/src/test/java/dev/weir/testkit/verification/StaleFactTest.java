package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.codec.Codecs;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.testkit.simulation.LogEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Freezes each source of a fact about the input for longer than the idle timeout, while partition 0
 * goes on. Every record is on time, so a late one shows a decision on a stale or absent fact.
 */
final class StaleFactTest {
  private static final int RECORD_COUNT = 90;
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration FREEZE_START = Duration.ofSeconds(10);
  private static final Duration FREEZE_TIME = Duration.ofSeconds(40);

  /** How long the producer of partition 1 needs after the freeze to send what it has buffered. */
  private static final Duration RECONNECT_TIME = Duration.ofSeconds(8);

  enum Freeze {
    /** These three begin when partition 2 is added. */
    DISCOVERY_FAILS,
    DISCOVERY_HANGS,
    /** The call lists the partitions first, and returns after the freeze. */
    DISCOVERY_ANSWERS_LATE,
    /** These hide the records of partition 1. */
    READER_IS_FETCHING,
    END_IS_IN_DOUBT,
    END_IS_OLD,
    WORKERS_ARE_PAUSED
  }

  record Row(long time, long watermark) {}

  private final CopyingCluster run = new CopyingCluster(2);
  private Freeze freeze = Freeze.DISCOVERY_FAILS;
  private boolean isFrozen;
  private boolean isProducerWaiting;
  private long freezeNanos;

  @ParameterizedTest
  @EnumSource
  void makesNoRecordLate(Freeze selected) {
    freeze = selected;
    boolean addsPartition = freeze.compareTo(Freeze.DISCOVERY_ANSWERS_LATE) <= 0;
    Source<Long> source = interceptSource();
    EventTime<Long> eventTime =
        EventTime.<Long>fromClock(time -> time, Duration.ZERO).withIdleTimeout(IDLE_TIMEOUT);
    run.graph =
        pipeline ->
            pipeline
                .readSource("input", source, eventTime)
                .partitionByLongKey(time -> time, Codecs.LONG)
                .applyFunction("copy", _ -> new WatermarkFunction())
                .writeAppends("rows", Row.class);
    int firstAddedIndex = (int) FREEZE_START.toSeconds() + 2;
    run.runScript(
        () -> {
          addPartition(0);
          addPartition(0);
          run.submitJob(2);
          run.sleepFor(FREEZE_START);
          freezeNanos = run.loop.getNanos();
          isFrozen = true;
          isProducerWaiting = !addsPartition;
          if (freeze == Freeze.WORKERS_ARE_PAUSED)
            List.of("worker0", "worker1").forEach(node -> run.cluster.pauseNode(node, FREEZE_TIME));
          if (addsPartition) addPartition(firstAddedIndex);
          run.sleepFor(FREEZE_TIME);
          isFrozen = false;
          run.sleepFor(RECONNECT_TIME);
          isProducerWaiting = false;
          int rowCount = 2 * RECORD_COUNT + (addsPartition ? RECORD_COUNT - firstAddedIndex : 0);
          run.waitForStatus(_ -> CountingCluster.readRows(run.output, "rows").size() == rowCount);
        });
    assertThat(CountingCluster.readRows(run.output, "rows"))
        .allSatisfy(row -> assertThat(row.get(1)).isEqualTo(row.get(0)));
  }

  @Test
  void replaysOtherPartitionsWhileOneIsUnreachable() {
    freeze = Freeze.READER_IS_FETCHING;
    run.source = interceptSource();
    run.graph =
        pipeline ->
            pipeline
                .readSource(
                    "input", run.source, EventTime.fromClock(time -> 1000 * time, Duration.ZERO))
                .mapRecords(CopyingCluster.Row::new)
                .writeAppends("rows", CopyingCluster.Row.class);
    run.runScript(
        () -> {
          addPartition(0);
          addPartition(0);
          run.submitJob(2);
          run.sleepFor(FREEZE_START);
          isFrozen = true;
          isProducerWaiting = true;
          List.of("worker0", "worker1").forEach(node -> run.cluster.restartNode(node, FREEZE_TIME));
          run.waitForStatus(
              _ ->
                  run.output.getPublications().getLast().commit().offsets().get("0")
                      == RECORD_COUNT);
        });
  }

  /** The partition gets one record each second, whose time is its index. */
  private void addPartition(int firstIndex) {
    List<LogEntry<Long>> entries =
        LongStream.range(firstIndex, RECORD_COUNT)
            .<LogEntry<Long>>mapToObj(LogEntry.Valid::new)
            .toList();
    run.input.addPartition(entries, Duration.ofSeconds(entries.size()).toNanos(), entries.size());
  }

  private Source<Long> interceptSource() {
    Source<Long> source =
        CopyingCluster.interceptMethod(
            Source.class,
            run.source,
            "discoverPartitions",
            (_, original) -> {
              if (isFrozen && freeze == Freeze.DISCOVERY_FAILS) throw new IOException("No quorum");
              if (freeze == Freeze.DISCOVERY_HANGS) waitUntilFreezeEnds();
              Object positions = original.call();
              if (freeze == Freeze.DISCOVERY_ANSWERS_LATE) waitUntilFreezeEnds();
              return positions;
            });
    return CopyingCluster.interceptMethod(
        Source.class,
        source,
        "openReader",
        (_, open) -> interceptReader((SourceReader<?>) open.call()));
  }

  private SourceReader<?> interceptReader(SourceReader<?> reader) {
    SourceReader<?> withoutRecords =
        CopyingCluster.interceptMethod(
            SourceReader.class,
            reader,
            "readRecords",
            (arguments, original) -> {
              if (!isProducerWaiting || !arguments[0].equals(1)) return original.call();
              return isFrozen && freeze == Freeze.READER_IS_FETCHING
                  ? ReadStatus.FETCHING
                  : ReadStatus.CAUGHT_UP;
            });
    return CopyingCluster.interceptMethod(
        SourceReader.class,
        withoutRecords,
        "findEndAge",
        (_, original) -> {
          if (isFrozen && freeze == Freeze.END_IS_IN_DOUBT) return Optional.empty();
          if (isFrozen && freeze == Freeze.END_IS_OLD)
            return Optional.of(Duration.ofNanos(run.loop.getNanos() - freezeNanos));
          return original.call();
        });
  }

  private void waitUntilFreezeEnds() {
    while (isFrozen) run.sleepFor(Duration.ofMillis(100));
  }

  private static final class WatermarkFunction implements KeyedFunction<Long, Long, Row> {
    @Override
    public void processRecord(Long time, KeyedContext<Long, Row> context) {
      context.emitRecord(new Row(time, context.getRecordWatermark()));
    }
  }
}
