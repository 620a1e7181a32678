package dev.weir.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.source.EventTime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TimerTest {
  private static final int RECORD_COUNT = 200;

  private record Firing(long timestamp, long watermark) {}

  private static JobHarness createHarness(KeyedFunction<Long, Long, Firing> function) {
    return createHarness(function, RECORD_COUNT);
  }

  /** Runs {@code function} on one key, with records that are their own times. */
  private static JobHarness createHarness(
      KeyedFunction<Long, Long, Firing> function, int recordCount) {
    TestInput<Long> input =
        TestInput.fromRecords(
            LongStream.range(0, recordCount).map(index -> index * 1000).boxed().toList());
    return JobHarness.forPipeline(
        connectors -> {
          Pipeline pipeline = new Pipeline(connectors.getSink());
          pipeline
              .readSource(
                  "input",
                  connectors.getSource(input),
                  EventTime.<Long>fromClock(time -> time, Duration.ZERO))
              .partitionByLongKey(_ -> 0, Codecs.LONG)
              .applyFunction("timers", _ -> function)
              .writeAppends("firings", Firing.class);
          return pipeline;
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void timerThatIsAlreadyDueSeesItsTimestampMinusOne(long seed) {
    KeyedFunction<Long, Long, Firing> function =
        new KeyedFunction<>() {
          @Override
          public void processRecord(Long time, KeyedContext<Long, Firing> context) {
            context.registerTimer(time - 1_000_000);
          }

          @Override
          public void processTimer(long timestamp, KeyedContext<Long, Firing> context) {
            context.emitRecord(new Firing(timestamp, context.getRecordWatermark()));
          }
        };

    List<Map<String, Object>> rows =
        createHarness(function).withFailures(seed).runJob().getRows("firings");

    assertThat(rows)
        .hasSize(RECORD_COUNT)
        .allSatisfy(
            row -> assertThat(row).containsEntry("watermark", (long) row.get("timestamp") - 1));
  }

  /** Each callback registers a timer, and each timer but the last requests another callback. */
  @Test
  void firesTimersThatTheLastCheckpointCallbacksRegister() {
    KeyedFunction<Long, Long, Firing> function =
        new KeyedFunction<>() {
          private long nextTimestamp = 1_000_000;

          @Override
          public void processRecord(Long time, KeyedContext<Long, Firing> context) {
            if (time == 0) context.registerTimer(nextTimestamp++);
          }

          @Override
          public void processTimer(long timestamp, KeyedContext<Long, Firing> context) {
            context.emitRecord(new Firing(timestamp, context.getRecordWatermark()));
            if (timestamp < 1_000_002) context.requestCheckpointCallback();
          }

          @Override
          public void processCheckpoint(KeyedContext<Long, Firing> context) {
            context.registerTimer(nextTimestamp++);
          }
        };

    assertThat(createHarness(function).runJob().getRows("firings"))
        .map(row -> row.get("timestamp"))
        .containsExactlyInAnyOrder(1_000_000L, 1_000_001L, 1_000_002L);
  }

  @Test
  void haltsIfTimersAndCallbacksKeepSchedulingEachOtherAfterTheInput() {
    KeyedFunction<Long, Long, Firing> function =
        new KeyedFunction<>() {
          @Override
          public void processRecord(Long time, KeyedContext<Long, Firing> context) {
            context.requestCheckpointCallback();
          }

          @Override
          public void processTimer(long timestamp, KeyedContext<Long, Firing> context) {
            context.requestCheckpointCallback();
          }

          @Override
          public void processCheckpoint(KeyedContext<Long, Firing> context) {
            context.registerTimer(0);
          }
        };

    assertThatThrownBy(() -> createHarness(function).runJob())
        .hasMessageContaining("processCheckpoint of the function timers has registered a timer");
  }

  /** Each timer before {@code endTimestamp} registers one for the next millisecond. */
  private static KeyedFunction<Long, Long, Firing> createPeriodicFunction(long endTimestamp) {
    return new KeyedFunction<>() {
      @Override
      public void processRecord(Long time, KeyedContext<Long, Firing> context) {
        if (time == 0) context.registerTimer(0);
      }

      @Override
      public void processTimer(long timestamp, KeyedContext<Long, Firing> context) {
        if (timestamp < endTimestamp) context.registerTimer(timestamp + 1);
        else context.emitRecord(new Firing(timestamp, context.getRecordWatermark()));
      }
    };
  }

  @Test
  void haltsIfTimersKeepRegisteringSuccessorsAfterTheInput() {
    assertThatThrownBy(() -> createHarness(createPeriodicFunction(3_000_000)).runJob())
        .hasMessageContaining("a timer of the function timers has registered 1000000 successors");
  }

  @ParameterizedTest
  @ValueSource(strings = {"final timer", "timeout", "same timestamp"})
  void haltsEndlessChainBesideOtherTimers(String variant) {
    KeyedFunction<Long, Long, Firing> function =
        new KeyedFunction<>() {
          @Override
          public void processRecord(Long time, KeyedContext<Long, Firing> context) {
            if (time == 0) context.registerTimer(1_000_000);
            if (variant.equals("final timer")) context.registerTimer(Long.MAX_VALUE);
          }

          @Override
          public void processTimer(long timestamp, KeyedContext<Long, Firing> context) {
            // The chain is finite, so that a missed halt fails the test instead of blocking it.
            if (timestamp % 2 != 0 || ++firingCount > 3_000_000) return;
            if (variant.equals("timeout")) context.registerTimer(timestamp + 1);
            context.registerTimer(variant.equals("same timestamp") ? timestamp : timestamp + 2);
          }

          private int firingCount;
        };

    assertThatThrownBy(() -> createHarness(function).runJob())
        .hasMessageContaining("a timer of the function timers has registered 1000000 successors");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -1})
  void haltsChainThatDoesNotAdvanceBeforeTheEndOfInput(long stepMillis) {
    KeyedFunction<Long, Long, Firing> function =
        new KeyedFunction<>() {
          private int firingCount;

          @Override
          public void processRecord(Long time, KeyedContext<Long, Firing> context) {
            if (time == 0) context.registerTimer(0);
          }

          @Override
          public void processTimer(long timestamp, KeyedContext<Long, Firing> context) {
            // The chain is finite, so that a missed halt fails the test instead of blocking it.
            if (++firingCount < 1_100_000) context.registerTimer(timestamp + stepMillis);
          }
        };

    assertThatThrownBy(() -> createHarness(function, 20_000).runJob())
        .hasMessageContaining("without an advance of time");
  }

  /** Each of 1,200,000 timers registers an earlier one, and its successor. */
  @Test
  void finishesLongChainThatAdvancesBeforeTheEndOfInput() {
    long endTimestamp = 2_400_000;
    KeyedFunction<Long, Long, Firing> function =
        new KeyedFunction<>() {
          @Override
          public void processRecord(Long time, KeyedContext<Long, Firing> context) {
            if (time == 3_000_000) context.registerTimer(0);
          }

          @Override
          public void processTimer(long timestamp, KeyedContext<Long, Firing> context) {
            if (timestamp == endTimestamp) {
              context.emitRecord(new Firing(timestamp, context.getRecordWatermark()));
            } else if (timestamp % 2 == 0) {
              context.registerTimer(timestamp - 1);
              context.registerTimer(timestamp + 2);
            }
          }
        };

    assertThat(createHarness(function, 20_000).runJob().getRows("firings")).hasSize(1);
  }

  @Test
  void chainUpToTimerOfRecordBeforeRecoveryDoesNotCountTowardTheLimit() {
    long endTimestamp = 2_500_000;
    KeyedFunction<Long, Long, Firing> periodic = createPeriodicFunction(endTimestamp);
    KeyedFunction<Long, Long, Firing> function =
        new KeyedFunction<>() {
          @Override
          public void processRecord(Long time, KeyedContext<Long, Firing> context) {
            if (time != 0) return;
            context.registerTimer(1_000_000);
            context.registerTimer(endTimestamp);
          }

          @Override
          public void processTimer(long timestamp, KeyedContext<Long, Firing> context) {
            periodic.processTimer(timestamp, context);
          }
        };

    JobResult result = createHarness(function).withFailures(1).runJob();

    assertThat(result.getRecoveryCount()).isPositive();
    assertThat(result.getRows("firings"))
        .map(row -> row.get("timestamp"))
        .containsExactly(endTimestamp);
  }

  @Test
  void successorsUpToTheLatestInputTimeDoNotCountTowardTheLimit() {
    assertThat(createHarness(createPeriodicFunction(1_150_000)).runJob().getRows("firings"))
        .containsExactly(Map.of("timestamp", 1_150_000L, "watermark", 1_149_999L));
  }
}
